package dev.leasehold.internal.key;

import org.jspecify.annotations.Nullable;

/**
 * Every way in which a {@link KeyState} changes, with the phase and the hold that it needs and
 * leaves. Null stands for any, or for no change.
 */
public enum Transition {
  /** An idle key gets a call. */
  WAKE(Phase.IDLE, Phase.SERVING, Hold.FREE, null),
  /** The directory is asked for a key, or asked again on other terms. */
  ACQUIRE(Phase.ACQUIRING, null, Hold.FREE, null),
  GRANTED(Phase.ACQUIRING, Phase.CLAIMING, Hold.FREE, null),
  /** The directory is away, so the key is claimed at the last epoch known, for writes alone. */
  STAND_IN(Phase.ACQUIRING, Phase.CLAIMING, Hold.FREE, null),
  /** The store has a higher epoch. */
  OUTBID(Phase.CLAIMING, Phase.ACQUIRING, Hold.FREE, null),
  CLAIMED(Phase.CLAIMING, Phase.SERVING, Hold.FREE, null),

  /** The row was read beside the grant. Nothing is shown or lent until a commit has claimed it. */
  PRESUMED(Phase.CLAIMING, Phase.SERVING, Hold.FREE, null),

  RESERVE(Phase.SERVING, null, Hold.FREE, Hold.RESERVED),
  END_RESERVATION(Phase.SERVING, null, Hold.RESERVED, Hold.FREE),
  LEND(Phase.SERVING, null, Hold.FREE, Hold.LENT),
  END_LOAN(Phase.SERVING, null, Hold.LENT, Hold.FREE),
  COMPUTE(Phase.SERVING, null, Hold.FREE, Hold.COMPUTING),
  END_COMPUTING(Phase.SERVING, null, Hold.COMPUTING, Hold.FREE),

  SHARE(Phase.SERVING, null, Hold.FREE, Hold.SHARED),
  END_SHARING(Phase.SERVING, null, Hold.SHARED, Hold.FREE),

  OPEN_BATCH(Phase.SERVING, null, null, null),
  SEND_BATCH(Phase.SERVING, null, null, null),
  BATCH_LANDED(Phase.SERVING, null, null, null),

  /** The key is to go to an heir, after the calls that are queued. */
  BEQUEATH(null, null, null, null),
  /** Nothing is under way any more. */
  REST(Phase.SERVING, Phase.IDLE, Hold.FREE, null),
  /** The key is handed over, released or in doubt. If it comes back, it gets a new entry. */
  DROP(null, Phase.GONE, null, Hold.FREE);

  /** How far this member has got with a key. */
  public enum Phase {
    ACQUIRING,
    CLAIMING,
    SERVING,
    /** Served, with nothing under way. Only the key's {@link Entry} is kept. */
    IDLE,
    GONE
  }

  /** What keeps a served key's queue from running. */
  public enum Hold {
    FREE,
    /** A caller is running a lambda on the newest value. */
    RESERVED,
    /** A transaction elsewhere has the key. Reads wait too. */
    LENT,
    /** A write's code is on the side thread. */
    COMPUTING,
    /** Other members may be showing copies. */
    SHARED
  }

  final @Nullable Phase fromPhase;
  final @Nullable Phase toPhase;
  final @Nullable Hold fromHold;
  final @Nullable Hold toHold;

  Transition(
      @Nullable Phase fromPhase,
      @Nullable Phase toPhase,
      @Nullable Hold fromHold,
      @Nullable Hold toHold) {
    this.fromPhase = fromPhase;
    this.toPhase = toPhase;
    this.fromHold = fromHold;
    this.toHold = toHold;
  }
}
