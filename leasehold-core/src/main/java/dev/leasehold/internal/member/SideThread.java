package dev.leasehold.internal.member;

import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Daemons;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs user code beside the engine, one run at a time: code on large values, whose decoding would
 * hold up every other call, and retries, whose first try may have hung the member that ran it. A
 * run that hangs is left behind with its thread, and the next gets a new one.
 */
public final class SideThread {
  private static final Logger LOG = LoggerFactory.getLogger(SideThread.class);

  /** JSON of this size takes about a millisecond. */
  private static final int LARGE_BYTES = 128 << 10;

  /** Past this, no more are left behind, and the member reports that it is not live. */
  private static final int MOST_HUNG_THREADS = 8;

  /**
   * A run hangs once the engine has looked at it so many times. A pause of the whole process,
   * however long, delays only one look, so it makes no sound request fail.
   */
  private static final int LOOKS = 16;

  private static final long LOOK_NANOS = Tuning.HUNG_NANOS / LOOKS;

  /**
   * One run of a request's code.
   *
   * @param key the request's first key. An id names another request on each key
   * @param failsIfHung whether it fails while an earlier run of the request hangs. Otherwise it
   *     waits for that one, which may only be slow
   * @param allowedNanos how long its code may take, if that is longer than a hang: on large values,
   *     its call's time. No run fails before the earlier one has taken what either of them may
   * @param wanted whether the call still waits for it
   * @param then takes the effect, on the engine's thread
   */
  public record Run(
      Key key,
      RequestId id,
      boolean failsIfHung,
      long allowedNanos,
      List<Value> inputs,
      Supplier<Effect> code,
      BooleanSupplier wanted,
      Consumer<Effect> then) {}

  /** A run that has a thread, and for how long the engine has seen it there. */
  private static final class Begun {
    final Run run;
    long seenNanos;

    Begun(Run run) {
      this.run = run;
    }
  }

  private final Context context;
  private final Timer watch = Timer.of(unused -> look());

  /** The limits on calls and jobs bound these. */
  private final Queue<Run> urgent = new ArrayDeque<>();

  private final Queue<Run> others = new ArrayDeque<>();
  private final List<Begun> hung = new ArrayList<>();
  private @Nullable Begun running;
  private volatile boolean exhausted;

  public SideThread(Context context) {
    this.context = context;
  }

  /** Returns threads for one member, which exist only while they have work. */
  public static Executor newThreads() {
    return new ThreadPoolExecutor(
        0,
        Integer.MAX_VALUE,
        10,
        TimeUnit.SECONDS,
        new SynchronousQueue<>(),
        task -> Daemons.of("leasehold-side", task));
  }

  /** Whether code on so many bytes is too slow for the engine's thread. */
  public static boolean isLarge(long inputBytes) {
    return inputBytes >= LARGE_BYTES;
  }

  /** Whether this request's code has been left behind, and must not run again until it returns. */
  public boolean hangs(Key key, RequestId id) {
    return leftBehind(key, id) != null;
  }

  private @Nullable Begun leftBehind(Key key, RequestId id) {
    for (Begun begun : hung) {
      if (begun.run.id.equals(id) && begun.run.key.equals(key)) {
        return begun;
      }
    }
    return null;
  }

  /** A failure is the request's outcome for good, so a run that may only be slow causes none. */
  private boolean mustWait(Run run) {
    Begun earlier = leftBehind(run.key, run.id);
    return earlier != null
        && (!run.failsIfHung
            || earlier.seenNanos < Math.max(run.allowedNanos, earlier.run.allowedNanos));
  }

  /**
   * Queues a run.
   *
   * @param isUrgent whether it goes before those that are not, since it holds keys that others have
   *     lent
   */
  public void run(Run run, boolean isUrgent) {
    (isUrgent ? urgent : others).add(run);
    startNext();
  }

  private void startNext() {
    dropUnwanted(urgent);
    dropUnwanted(others);
    Run run = running != null || exhausted ? null : takeNext();
    if (run != null) {
      Begun begun = new Begun(run);
      running = begun;
      if (hangs(run.key, run.id)) {
        context.env.execute(() -> ended(begun, Effect.failed(describe(run), run.inputs)));
        return;
      }
      lookLater();
      context
          .settings
          .sideThreads()
          .execute(
              () -> {
                Effect effect = run.code.get();
                context.env.execute(() -> ended(begun, effect));
              });
    }
  }

  private @Nullable Run takeNext() {
    for (Queue<Run> waiting : List.of(urgent, others)) {
      for (Iterator<Run> runs = waiting.iterator(); runs.hasNext(); ) {
        Run run = runs.next();
        if (!run.wanted.getAsBoolean()) {
          runs.remove();
        } else if (!mustWait(run)) {
          runs.remove();
          return run;
        }
      }
    }
    return null;
  }

  private static void dropUnwanted(Queue<Run> waiting) {
    while (!waiting.isEmpty() && !waiting.element().wanted.getAsBoolean()) {
      waiting.remove();
    }
  }

  private void ended(Begun begun, Effect effect) {
    if (context.isAbandoned()) {
      return;
    }
    if (begun == running) {
      running = null;
    }
    hung.remove(begun);
    if (running == null && hung.isEmpty()) {
      context.timers.cancel(watch);
    }
    exhausted = hung.size() >= MOST_HUNG_THREADS;
    startNext();
    if (begun.run.wanted.getAsBoolean()) {
      begun.run.then.accept(effect);
    }
  }

  private void lookLater() {
    context.timers.setBy(watch, context.now() + LOOK_NANOS);
  }

  private void look() {
    hung.forEach(begun -> begun.seenNanos += LOOK_NANOS);
    if (running != null) {
      running.seenNanos += LOOK_NANOS;
      if (running.seenNanos >= Tuning.HUNG_NANOS) {
        LOG.error("{}. Its thread is left behind", describe(running.run));
        hung.add(running);
        exhausted = hung.size() >= MOST_HUNG_THREADS;
        running = null;
      }
    }
    lookLater();
    startNext();
  }

  private static String describe(Run run) {
    return "The function of request " + run.id + " on " + run.key + " does not return";
  }

  /** Whether so many runs hang that no more are started. Any thread may ask. */
  public boolean isExhausted() {
    return exhausted;
  }
}
