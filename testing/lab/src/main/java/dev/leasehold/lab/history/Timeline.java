package dev.leasehold.lab.history;

import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Puts the times of all processes on one scale, counted from the first process's start.
 *
 * <p>Processes on one host share the monotonic clock, so their readings compare exactly. Those on
 * several are compared by their wall clocks, and every end counts as later by the skew.
 */
final class Timeline {
  /** Two hosts are not booted this close together, and one host's clock is seldom set this far. */
  private static final long SAME_HOST_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final long skewNanos;
  private final long serverSkewNanos;
  private final long originNanos;
  private final long wallOffsetNanos;
  private final IdentityHashMap<Tape, Long> hostOffsets = new IdentityHashMap<>();

  Timeline(List<Tape> tapes, Clocks clocks) {
    Duration skew = clocks.skew();
    serverSkewNanos = clocks.serverSkew().toNanos();
    if (skew.isNegative()) {
      throw new IllegalArgumentException("The clock skew cannot be negative: " + skew);
    }
    skewNanos = skew.toNanos();
    var offsets = tapes.stream().mapToLong(Tape::wallOffsetNanos).summaryStatistics();
    if (skewNanos == 0 && offsets.getMax() - offsets.getMin() > SAME_HOST_NANOS) {
      throw new IllegalArgumentException(
          "The records come from several hosts, or the clock was set during the run: "
              + "give the most that two clocks differ as the skew");
    }
    // A reading of the offset can come out low but not high, so the highest is the best.
    wallOffsetNanos = skewNanos == 0 ? offsets.getMax() : 0;
    for (Tape tape : tapes) {
      hostOffsets.put(
          tape,
          tapes.stream()
                  .filter(other -> sameHost(tape, other))
                  .mapToLong(Tape::wallOffsetNanos)
                  .max()
                  .orElseThrow()
              + clocks.corrections().getOrDefault(tape.folder(), 0L));
    }
    originNanos = tapes.stream().mapToLong(t -> shared(t, t.createdNanos())).min().orElse(0);
  }

  /** The earliest that a call with this start can have taken effect. */
  long start(Tape tape, long nanos) {
    return shared(tape, nanos) - originNanos;
  }

  /** The latest that a call with this end can have taken effect. */
  long end(Tape tape, long nanos) {
    return start(tape, nanos) + skewNanos;
  }

  /** The latest that a server's wall clock can have shown this time. */
  long endOfWallMillis(long wallMillis) {
    return TimeUnit.MILLISECONDS.toNanos(wallMillis + 1)
        - wallOffsetNanos
        - originNanos
        + serverSkewNanos;
  }

  long start(Call call) {
    return start(call.tape(), call.tape().get(call.row(), Row.START));
  }

  long end(Call call) {
    return end(call.tape(), call.tape().get(call.row(), Row.END));
  }

  static String seconds(long nanos) {
    return String.format(Locale.ROOT, "%.6f s", nanos / 1e9);
  }

  /** Tells of a call in one line. */
  String describe(Call call) {
    String when =
        seconds(start(call)) + (call.isAnswered() ? " to " + seconds(end(call)) : " onwards");
    return when + ", " + call.tape().process() + ": " + request(call) + " -> " + answer(call);
  }

  private static String request(Call call) {
    if (call.isRead()) {
      return (call.outcome() == Row.Outcome.READ ? "read" : "final read") + " of key " + call.key();
    }
    String format =
        call.isTransfer()
            ? "write %d moves %d from key %d to key %d"
            : "write %d adds %d to key %d";
    return format.formatted(call.operation(), call.amount(), call.key(), call.toKey());
  }

  private static String answer(Call call) {
    State state = call.state(call.key());
    return switch (call.outcome()) {
      case READ, FINAL_READ -> state.equals(State.ABSENT) ? "absent" : state.toString();
      case APPLIED -> state + (call.isTransfer() ? " and " + call.state(call.toKey()) : "");
      case REFUSED -> "refused at " + state;
      case NOT_APPLIED -> "not applied";
      case UNKNOWN -> "outcome unknown";
    };
  }

  private long shared(Tape tape, long nanos) {
    return skewNanos == 0 ? nanos : nanos + Objects.requireNonNull(hostOffsets.get(tape));
  }

  private static boolean sameHost(Tape a, Tape b) {
    return Math.abs(a.wallOffsetNanos() - b.wallOffsetNanos()) <= SAME_HOST_NANOS
        && a.folder().equals(b.folder());
  }
}
