package dev.leasehold.internal.call;

import dev.leasehold.internal.member.Lag;
import dev.leasehold.internal.member.Tuning;

/**
 * Closes the loop for a member that is short of CPU: it may have a few calls under way, plus as
 * many as were answered in the last round. Where hundreds of members share the cores, each makes
 * far fewer calls than {@link Admission}'s least window, and together they are too many.
 *
 * <p>It begins when the engine is late and a call has outlasted a round that had few quick answers.
 * It lasts for as long as it holds calls, since an engine that has little to do is on time even on
 * a full machine. Each answer lets two more calls start, so it holds none for long once the cause
 * is gone.
 */
final class Credit {
  static final int UNLIMITED = Integer.MAX_VALUE;

  /** A call that waits costs no CPU, while a caller that is refused at once may retry at once. */
  static final int LONGEST_LINE = 512;

  private static final int LEAST = 2;

  /** A line that has stood for so long has calls that would start only to time out. */
  private static final int STALE_ROUNDS = 4;

  /** A shorter shortage is waited out. Rounds with no answer are an outage, and do not count. */
  private static final int SHEDDING_ROUNDS = 6;

  private final Lag lag;
  private boolean inForce;

  /** For how many rounds running it has held calls, and how many of those had answers. */
  private int heldRounds;

  private int answeredHeldRounds;
  private int lastAnswers;

  /** The calls that need no answer to show for them. A store that is only slow needs many. */
  private int advance = LEAST;

  /** The calls that take credit. None does that began before {@link #countsFromNanos}. */
  private int underWay;

  private long countsFromNanos;

  // This round.
  private long roundNanos;
  private int young;
  private int answers;
  private int slowAnswers;
  private boolean held;

  Credit(Lag lag) {
    this.lag = lag;
  }

  /** Returns how many more calls may start, or {@link #UNLIMITED}. */
  int left() {
    return inForce ? advance + Math.max(answers, lastAnswers) - underWay : UNLIMITED;
  }

  /** Returns whether another call may start, and notes it if not. */
  boolean allows() {
    boolean allows = left() > 0;
    held |= !allows;
    return allows;
  }

  /** Whether it has held calls for so long that their line must be kept short. */
  boolean sheds() {
    return answeredHeldRounds >= SHEDDING_ROUNDS;
  }

  /** Whether a call in line should give way to newer ones, which have more time left. */
  boolean hasWaitedTooLong(PendingCall call, long nowNanos) {
    return heldRounds >= STALE_ROUNDS
        && nowNanos - call.startNanos > (call.deadlineNanos - call.startNanos) / 3;
  }

  void take(PendingCall call) {
    call.hasCredit = true;
    underWay++;
    young++;
  }

  /** Hears that a call has ended, or waits for something that takes no CPU. */
  void giveBack(PendingCall call) {
    if (call.hasCredit && call.admittedNanos >= countsFromNanos) {
      underWay--;
      young -= call.admittedNanos >= roundNanos ? 1 : 0;
    }
    call.hasCredit = false;
  }

  void answered(long tookNanos) {
    answers++;
    slowAnswers += tookNanos > Tuning.ADMISSION_ROUND_NANOS ? 1 : 0;
  }

  void endRound(long nowNanos) {
    if (2 * slowAnswers < answers) {
      // Calls that most others have passed wait for an owner or a key, and not for CPU.
      underWay = young;
      countsFromNanos = roundNanos;
    }
    inForce = held || (lag.isStarved() && underWay > young);
    if (!inForce || lag.isStarved()) {
      advance = Math.max(LEAST, advance / 2);
    } else if (answers > 0) {
      advance += 1 + advance / 8;
    }
    heldRounds = held ? heldRounds + 1 : 0;
    answeredHeldRounds = held ? answeredHeldRounds + Math.min(1, answers) : 0;
    lastAnswers = nowNanos - roundNanos < 2 * Tuning.ADMISSION_ROUND_NANOS ? answers : 0;
    roundNanos = nowNanos;
    young = 0;
    answers = 0;
    slowAnswers = 0;
    held = false;
  }
}
