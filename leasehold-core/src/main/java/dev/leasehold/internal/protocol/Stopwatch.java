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

  public final long beganNanos;
  private long sinceNanos;
  private Phase phase;
  private int @Nullable [] micros;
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

  public void enter(Phase next, long nowNanos) {
    explain(awaited == null ? Spent.NONE : awaited.read(nowNanos), phase, nowNanos);
    awaited = null;
    phase = next;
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
    if (micros != null) {
      sinceNanos -= 1000L * micros[Phase.NO_ANSWER.ordinal()];
      micros[Phase.NO_ANSWER.ordinal()] = 0;
    }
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
      micros = micros != null ? micros : new int[Spent.PHASES.size()];
      told.share(nowNanos - sinceNanos, rest, micros);
      sinceNanos = nowNanos;
    }
  }

  /** Returns the phases so far, and goes on. Another thread may get them a step out of date. */
  public Spent read(long nowNanos) {
    int[] laps = micros;
    int[] all = laps == null ? new int[Spent.PHASES.size()] : laps.clone();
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
