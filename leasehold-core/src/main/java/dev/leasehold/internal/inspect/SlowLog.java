package dev.leasehold.internal.inspect;

import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.inspect.InspectMessages.AskSlowCalls;
import dev.leasehold.internal.inspect.InspectMessages.SlowCalls;
import dev.leasehold.internal.protocol.Timing;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * A member's slow calls of the last minutes: the sums of all their phases, and the slowest few of
 * each period. So a flood of them pushes no older one out, and takes no more memory. Any thread may
 * call it.
 */
public final class SlowLog {
  public static final Duration KEPT = Duration.ofMinutes(5);

  static final int CALLS_IN_PERIOD = 8;

  private static final long PERIOD_NANOS = 10 * Timing.SECOND_NANOS;

  /** Past so many calls in a period, its sums are estimated from a sample of the rest. */
  static final int CALLS_COUNTED_SINGLY = 10_000;

  /** It is prime, so that the sample keeps step with no batch. */
  private static final int SAMPLE_EVERY = 17;

  private static final List<Phase> PHASES = List.of(Phase.values());
  private static final Comparator<SlowNote> QUICKEST_FIRST =
      Comparator.comparingLong(note -> note.spent().nanos());

  private static final class Period {
    final long endNanos;
    final long[] nanosByPhase = new long[PHASES.size()];
    final Queue<SlowNote> slowest = new PriorityQueue<>(QUICKEST_FIRST);
    long calls;
    long inFlood;

    Period(long endNanos) {
      this.endNanos = endNanos;
    }
  }

  private final Deque<Period> periods = new ArrayDeque<>();

  /**
   * Returns how many calls a slow one is to stand for. That is 0 for most of a flood, whose phases
   * then need not be worked out: an overloaded member has no time to spare.
   */
  public synchronized int weightOf(long callNanos, long nowNanos) {
    Period period = periods.peekLast();
    if (period == null
        || nowNanos >= period.endNanos
        || period.calls < CALLS_COUNTED_SINGLY
        || callNanos > period.slowest.element().spent().nanos()) {
      return 1;
    }
    return ++period.inFlood % SAMPLE_EVERY == 0 ? SAMPLE_EVERY : 0;
  }

  /** Takes a call that stands for {@linkplain #weightOf so many}. */
  public synchronized void add(SlowNote note, int weight, long nowNanos) {
    if (periods.isEmpty() || nowNanos >= periods.getLast().endNanos) {
      periods.removeIf(old -> old.endNanos < nowNanos - KEPT.toNanos());
      periods.add(new Period(nowNanos + PERIOD_NANOS));
    }
    Period period = periods.getLast();
    period.calls += weight;
    for (int i = 0; i < PHASES.size(); i++) {
      period.nanosByPhase[i] += weight * note.spent().nanos(PHASES.get(i));
    }
    if (period.slowest.size() < CALLS_IN_PERIOD) {
      period.slowest.add(note);
    } else if (QUICKEST_FIRST.compare(note, period.slowest.element()) > 0) {
      period.slowest.remove();
      period.slowest.add(note);
    }
  }

  /** Answers from the periods that reach into the time asked for. */
  public synchronized SlowCalls answer(AskSlowCalls question, long nowNanos) {
    long sinceNanos =
        nowNanos - TimeUnit.MILLISECONDS.toNanos(Math.min(question.millis(), KEPT.toMillis()));
    List<Period> asked = periods.stream().filter(period -> period.endNanos > sinceNanos).toList();
    return new SlowCalls(
        asked.stream().mapToLong(period -> period.calls).sum(),
        PHASES.stream()
            .map(
                phase ->
                    asked.stream()
                        .mapToLong(period -> period.nanosByPhase[phase.ordinal()] / 1000)
                        .sum())
            .toList(),
        asked.stream()
            .flatMap(period -> period.slowest.stream())
            .sorted(QUICKEST_FIRST.reversed())
            .limit(Math.max(0, question.limit()))
            .toList());
  }
}
