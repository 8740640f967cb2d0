package dev.leasehold.internal.member;

import dev.leasehold.internal.actor.TurnTaken;
import dev.leasehold.internal.value.Effect;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a user's function in the engine's turn, and takes the turn away from one that does not
 * return. The run then counts as one on the {@link SideThread}, and the engine goes on with another
 * thread, its lease and its keys.
 *
 * <p>Nothing that was on the old thread's stack is finished. So functions run only at the end of a
 * turn, where no socket is half read, and where all work is taken from queues one piece at a time.
 */
public final class TurnGuard {
  private static final class InTurn {
    final Supplier<SideThread.Run> moveAside;

    /** Takes the effect once the run has been moved aside. */
    Consumer<Effect> ended = effect -> {};

    InTurn(Supplier<SideThread.Run> moveAside) {
      this.moveAside = moveAside;
    }
  }

  private final Context context;
  private final SideThread sideThread;

  /** Whoever clears this has the turn. */
  private final AtomicReference<@Nullable InTurn> running = new AtomicReference<>();

  /** It is made beforehand, since a thread that has lost the turn must throw nothing else. */
  private final TurnTaken taken = new TurnTaken();

  /** Only the thread that watches uses it. */
  private long waryUntilNanos = Long.MIN_VALUE;

  public TurnGuard(Context context, SideThread sideThread) {
    this.context = context;
    this.sideThread = sideThread;
  }

  /**
   * Returns the code's effect, unless the turn is taken meanwhile.
   *
   * @param moveAside is called in that case, in place of all that would have followed. It leaves
   *     the engine as if the code had been given to the side thread, and describes that run
   */
  public Effect run(Supplier<Effect> code, Supplier<SideThread.Run> moveAside) {
    InTurn run = new InTurn(moveAside);
    running.lazySet(run);
    Effect effect = null;
    try {
      context.settings.observer().runsFunction();
      effect = code.get();
      return effect;
    } finally {
      if (!running.compareAndSet(run, null)) {
        leave(run, effect);
      }
    }
  }

  private void leave(InTurn run, @Nullable Effect effect) {
    try {
      if (effect != null) {
        context.env.execute(() -> run.ended.accept(effect));
      }
    } catch (OutOfMemoryError e) {
      // To the engine, the function has then never returned.
    }
    throw taken;
  }

  /**
   * Takes the turn from a function that has held it for too long. Another thread calls this, twice
   * a second and at the time that it returns. Functions often block together, on one lock or one
   * service. So that their waits do not add up, those that follow the first get far less time.
   */
  public long relieveIfStuck() {
    InTurn run = running.get();
    long nowNanos = context.env.clock().nanos();
    long patienceNanos =
        nowNanos < waryUntilNanos ? Tuning.NEXT_STUCK_FUNCTION_NANOS : Tuning.STUCK_FUNCTION_NANOS;
    if (run != null && nowNanos - context.stepDueNanos() >= patienceNanos) {
      waryUntilNanos = nowNanos + Tuning.WARY_NANOS;
      context.env.takeTurn(
          () -> running.compareAndSet(run, null),
          () -> run.ended = sideThread.adopt(run.moveAside.get()));
    }
    return nowNanos < waryUntilNanos
        ? nowNanos + Tuning.NEXT_STUCK_FUNCTION_NANOS / 2
        : Long.MAX_VALUE;
  }
}
