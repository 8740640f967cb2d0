package dev.leasehold.internal.actor;

import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * All that an {@link Actor} knows of the world. Only {@link #execute}, {@link #runOrExecute} and
 * {@link #takeTurn} may be called by other threads.
 */
public interface Env extends Executor {
  /** Returns the address that others know this actor by. */
  Address self();

  Clock clock();

  RandomGenerator random();

  /**
   * Sends a message at the end of this turn, if it can. It never blocks, and never calls the actor.
   */
  void send(Address to, Message message);

  /**
   * Returns what a peer can read, or {@link Level#OLDEST} while there is no connection to it. The
   * peer may restart as another release at any time, so this only helps to choose: {@link
   * Message#at} is what keeps a message from a peer that cannot read it.
   */
  default Level level(Address peer) {
    return Level.CURRENT;
  }

  /** From now on talks only to processes that have this level, and tells the others why. */
  default void requireLevel(Level level) {}

  /** Whether there is a connection to a peer. There is none to a process that has ended. */
  default boolean isConnected(Address peer) {
    return true;
  }

  /**
   * Says that a follower has just named its leader. If that one cannot be reached from here, the
   * shell may connect to it through the follower. The actor sees no difference.
   */
  default void offerDetour(Address leader, Address follower) {}

  /** Returns a sentence for each detour that is in use. Any thread may ask. */
  default List<String> detours() {
    return List.of();
  }

  /** Names a server that may have to be called, so that its host is looked up beforehand. */
  default void expect(Address server) {}

  /** Whether many bytes are still on their way to or from a peer. */
  default boolean isBackedUp(Address peer) {
    return false;
  }

  /**
   * Whether a request of this age, or its answer, may just be queued. Another copy would then only
   * make the queue longer. The age is limited, since a link may never be idle.
   */
  default boolean mayBeQueued(Address peer, long ageNanos) {
    return ageNanos < TimeUnit.SECONDS.toNanos(10) && isBackedUp(peer);
  }

  /**
   * Returns about how long what this turn is handling has waited for the actor's thread: for its
   * earlier work, and for a core.
   */
  default long queuedNanos() {
    return 0;
  }

  /** Runs a task in one of the actor's turns, in order, and never inside this call. */
  @Override
  void execute(Runnable task);

  /** Like {@link #execute}, but wakes nobody. The caller must know that a turn will come. */
  default void executeWithNextTurn(Runnable task) {
    execute(task);
  }

  /** Names the thread that is calling. Any thread may ask. */
  default long callingThread() {
    return Thread.currentThread().getId();
  }

  /**
   * Like {@link #execute}, but if the actor is idle the calling thread may take the turn itself,
   * before this returns. That saves waking the actor's thread. Tasks keep their order either way.
   */
  default void runOrExecute(Runnable task) {
    execute(task);
  }

  /**
   * Whether this turn is on a thread that called {@link #runOrExecute}. Such a turn must be short
   * and run no unknown code; {@link Actor#endTurn} leaves the rest to the next by returning now.
   */
  default boolean inline() {
    return false;
  }

  /**
   * Gives the present turn to another thread, because the one that has it is held up inside {@link
   * Actor#endTurn}. That one must throw {@link TurnTaken} if it ever comes back.
   *
   * @param claim runs first on the other thread, and returns false if the turn has gone on after
   *     all
   * @param first runs next, as part of the turn, and before anything else reaches the actor
   */
  default void takeTurn(BooleanSupplier claim, Runnable first) {
    throw new UnsupportedOperationException("This shell has only one thread");
  }
}
