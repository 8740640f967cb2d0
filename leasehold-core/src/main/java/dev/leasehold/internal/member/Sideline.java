package dev.leasehold.internal.member;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.value.Effect;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs user code on large values beside the engine, one run at a time. Decoding and encoding
 * megabytes takes tens of milliseconds, for which every other call would wait.
 */
public final class Sideline {
  /** JSON of this size takes about a millisecond. */
  private static final int LARGE_BYTES = 128 << 10;

  private record Run(Supplier<Effect> code, BooleanSupplier wanted, Consumer<Effect> then) {}

  private static final class Worker extends FastThreadLocalThread {
    Worker(Runnable work) {
      super(work, "leasehold-sideline");
      setDaemon(true);
    }
  }

  private static final long IDLE = Long.MAX_VALUE;

  private final Env env;
  private final Executor thread;

  /** The first is running. The limits on calls and jobs bound the others. */
  private final Deque<Run> runs = new ArrayDeque<>();

  private volatile long busySinceNanos = IDLE;

  Sideline(Env env, Executor thread) {
    this.env = env;
    this.thread = thread;
  }

  /** Returns a thread for one member, which exists only while it has work. */
  public static Executor newThread() {
    return new ThreadPoolExecutor(
        0, 1, 10, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), Worker::new);
  }

  /** Whether the caller is code that a sideline runs, which must not block. */
  public static boolean isCurrentThread() {
    return Thread.currentThread() instanceof Worker;
  }

  public static boolean takes(long inputBytes) {
    return inputBytes >= LARGE_BYTES;
  }

  /** Runs the code, and then {@code then} on the engine's thread, while the call is wanted. */
  public void run(Supplier<Effect> code, BooleanSupplier wanted, Consumer<Effect> then) {
    runs.add(new Run(code, wanted, then));
    if (runs.size() == 1) {
      startNext();
    }
  }

  /** As {@link #run}, but before all that wait, for code that holds keys which others have lent. */
  public void runNext(Supplier<Effect> code, BooleanSupplier wanted, Consumer<Effect> then) {
    Run running = runs.poll();
    runs.addFirst(new Run(code, wanted, then));
    if (running == null) {
      startNext();
    } else {
      runs.addFirst(running);
    }
  }

  private void startNext() {
    while (!runs.isEmpty() && !runs.element().wanted.getAsBoolean()) {
      runs.remove();
    }
    Run run = runs.peek();
    busySinceNanos = run == null ? IDLE : env.clock().nanos();
    if (run != null) {
      thread.execute(
          () -> {
            Effect effect = run.code.get();
            env.execute(() -> ended(effect));
          });
    }
  }

  private void ended(Effect effect) {
    Run run = runs.remove();
    startNext();
    if (run.wanted.getAsBoolean()) {
      run.then.accept(effect);
    }
  }

  /** Returns when the present run began, or a time that never comes. Any thread may ask. */
  public long busySinceNanos() {
    return busySinceNanos;
  }
}
