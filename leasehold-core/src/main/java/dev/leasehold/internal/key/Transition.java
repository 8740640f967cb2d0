package dev.leasehold.internal.key;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Every way in which a {@link KeyState} changes: the phase, tenure and hold that it needs, and
 * those that it leaves. A part that is not named may be any, and stays as it is.
 */
public enum Transition {
  /** An idle key gets a call. */
  WAKE(state(Phase.IDLE, Tenure.GRANTED, Hold.FREE), state(Phase.SERVING)),
  /** The directory is asked for a key, or asked again on other terms. */
  ACQUIRE(state(Phase.ACQUIRING), state()),
  GRANTED(state(Phase.ACQUIRING), state(Phase.CLAIMING, Tenure.GRANTED)),
  /** The key is vacant, or the directory is away, so it is written at an epoch that has ended. */
  STAND_IN(state(Phase.ACQUIRING), state(Phase.CLAIMING, Tenure.STANDING_IN)),
  /** The store has a higher epoch. */
  OUTBID(state(Phase.CLAIMING), state(Phase.ACQUIRING, Tenure.NONE)),
  LOADED(state(Phase.CLAIMING), state(Phase.SERVING)),

  RESERVE(state(Phase.SERVING, Hold.FREE), state(Hold.RESERVED)),
  END_RESERVATION(state(Phase.SERVING, Hold.RESERVED), state(Hold.FREE)),
  LEND(state(Phase.SERVING, Hold.FREE), state(Hold.LENT)),
  END_LOAN(state(Phase.SERVING, Hold.LENT), state(Hold.FREE)),
  COMPUTE(state(Phase.SERVING, Hold.FREE), state(Hold.COMPUTING)),
  END_COMPUTING(state(Phase.SERVING, Hold.COMPUTING), state(Hold.FREE)),
  SHARE(state(Phase.SERVING, Tenure.GRANTED, Hold.FREE), state(Hold.SHARED)),
  END_SHARING(state(Phase.SERVING, Hold.SHARED), state(Hold.FREE)),

  OPEN_BATCH(state(Phase.SERVING), state()),
  SEND_BATCH(state(Phase.SERVING), state()),
  BATCH_LANDED(state(Phase.SERVING), state()),

  /** The key is to go to an heir, after the calls that are queued. */
  BEQUEATH(state(), state()),
  /** Nothing is under way any more. */
  REST(state(Phase.SERVING, Tenure.GRANTED, Hold.FREE), state(Phase.IDLE)),
  /** The key is handed over, released or in doubt. If it comes back, it gets a new entry. */
  DROP(state(), state(Phase.GONE, Hold.FREE));

  /** How far this member has got with a key. */
  public enum Phase {
    ACQUIRING,
    CLAIMING,
    SERVING,
    /** Served, with nothing under way. Only the key's {@link Entry} is kept. */
    IDLE,
    GONE
  }

  /** What right this member has to its epoch. Only a granted key is shown or shared. */
  public enum Tenure {
    /** It has no epoch yet. */
    NONE,
    GRANTED,

    /**
     * The epoch was granted earlier, perhaps to another member, and nobody serves it any more. The
     * key takes writes until it is forgotten or this member's own grant comes.
     */
    STANDING_IN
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

  /** Some parts of a key's state. */
  record Parts(@Nullable Phase phase, @Nullable Tenure tenure, @Nullable Hold hold) {}

  @SuppressWarnings("ImmutableEnumChecker") // A record of enums is immutable.
  final Parts needs;

  @SuppressWarnings("ImmutableEnumChecker")
  final Parts leaves;

  Transition(Parts needs, Parts leaves) {
    this.needs = needs;
    this.leaves = leaves;
  }

  private static Parts state(Enum<?>... parts) {
    return new Parts(find(Phase.class, parts), find(Tenure.class, parts), find(Hold.class, parts));
  }

  private static <T> @Nullable T find(Class<T> kind, Enum<?>[] parts) {
    return Arrays.stream(parts).filter(kind::isInstance).map(kind::cast).findAny().orElse(null);
  }
}
