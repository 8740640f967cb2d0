package dev.leasehold.internal.protocol;

import dev.leasehold.SlowCall.Phase;
import org.jspecify.annotations.Nullable;

/**
 * Splits a call's time into phases. It is in one phase at a time, so they add up to the whole. It
 * reads no clock, and a call that is quick makes it allocate nothing.
 */
public final class Stopwatch {
  /** A shorter lap goes on, as part of the next phase. */
  private static final long LEAST_LAP_NANOS = Spent.LEAST_NANOS / 2;

  private static final int MOST_LAPS = 8;

  /**
   * A lap that has ended, and those before it. Few calls are ever slow, so their laps are added up
   * only when somebody asks.
   */
  private record Lap(long nanos, Spent told, Phase rest, @Nullable Lap before, int count) {}

  public final long beganNanos;
  private long sinceNanos;
  private Phase phase;
  private @Nullable Lap last;
  private int valueBytes;

  /** Another call that the present phase waits for. */
  private @Nullable Stopwatch awaited;

  public Stopwatch(Phase phase, long nowNanos) {
    this.phase = phase;
    beganNanos = nowNanos;
    sinceNanos = nowNanos;
  }

  public Phase phase() {
    return phase;
  }

  /** It is short enough to be inlined, and most steps of a call need only its first test. */
  public void enter(Phase next, long nowNanos) {
    if (nowNanos - sinceNanos >= LEAST_LAP_NANOS || awaited != null) {
      endLap(nowNanos);
    }
    phase = next;
  }

  private void endLap(long nowNanos) {
    explain(awaited == null ? Spent.NONE : awaited.read(nowNanos), phase, nowNanos);
    awaited = null;
  }

  /** Gives the present lap another name, now that more is known. */
  public void rename(Phase truly) {
    phase = truly;
  }

  /** Has the present phase split as that other call's time is. */
  public void waitFor(Stopwatch other) {
    awaited = other;
  }

  /** Adds the time in which no answer came to the present lap, since that answer has come now. */
  public void reopenUnanswered() {
    int[] micros = sumOfLaps();
    sinceNanos -= 1000L * micros[Phase.NO_ANSWER.ordinal()];
    micros[Phase.NO_ANSWER.ordinal()] = 0;
    last = lapOf(micros);
  }

  /** Returns how much of the present lap an answer leaves unexplained. */
  public long untoldNanos(Spent told, long nowNanos) {
    return nowNanos - sinceNanos - told.nanos();
  }

  /**
   * Ends a lap, and splits it as an answer tells. What that leaves over belongs to {@code rest}.
   */
  public void explain(Spent told, Phase rest, long nowNanos) {
    valueBytes = Math.max(valueBytes, told.valueBytes);
    if (nowNanos - sinceNanos >= LEAST_LAP_NANOS) {
      Lap before = last != null && last.count == MOST_LAPS ? lapOf(sumOfLaps()) : last;
      last =
          new Lap(nowNanos - sinceNanos, told, rest, before, before == null ? 1 : before.count + 1);
      sinceNanos = nowNanos;
    }
  }

  private int[] sumOfLaps() {
    int[] micros = new int[Spent.PHASES.size()];
    for (Lap lap = last; lap != null; lap = lap.before) {
      lap.told.share(lap.nanos, lap.rest, micros);
    }
    return micros;
  }

  private Lap lapOf(int[] micros) {
    Spent sum = new Spent(micros, 0);
    return new Lap(sum.nanos(), sum, phase, null, 1);
  }

  /** Returns the phases so far, and goes on. Another thread may get them a step out of date. */
  public Spent read(long nowNanos) {
    int[] all = sumOfLaps();
    Stopwatch other = awaited;
    (other == null ? Spent.NONE : other.read(nowNanos)).share(nowNanos - sinceNanos, phase, all);
    return new Spent(all, valueBytes);
  }

  /** Returns what to tell the caller, which is nothing if the call was quick. */
  public Spent tell(int keysValueBytes, long nowNanos) {
    valueBytes = keysValueBytes;
    return nowNanos - beganNanos < Spent.LEAST_NANOS ? Spent.NONE : read(nowNanos);
  }
}
