package dev.leasehold.internal.member;

import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Daemons;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Logic;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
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

/**
 * Runs user code beside the engine: code on large values, whose decoding would hold up every other
 * call, and retries, whose first try may have hung the member that ran it. Each kind has a lane,
 * with one run at a time. A run that takes too long is left behind with its thread, and the next
 * gets a new one.
 */
public final class SideThread {
  private static final Logger LOG = Logs.of(SideThread.class);

  /** JSON of this size takes about a millisecond. */
  private static final int LARGE_BYTES = 128 << 10;

  /**
   * A run hangs once the engine has looked at it so many times. A pause of the whole process,
   * however long, delays only one look, so it makes no sound request fail.
   */
  private static final int LOOKS = 16;

  private static final long LOOK_NANOS = Tuning.HUNG_NANOS / LOOKS;

  private static final String NO_RETURN = " does not return";

  /**
   * One run of a request's code.
   *
   * @param failsIfHung whether it fails while an earlier run of the request hangs. Otherwise it
   *     waits for that one, which may only be slow
   * @param allowedNanos how long its code may take on large values, which is its call's time; or 0
   *     if they are small. No run fails before the earlier one has taken what either of them may
   * @param wanted whether the call still waits for it
   * @param then takes the effect, on the engine's thread
   */
  public record Run(
      Invocation invocation,
      boolean failsIfHung,
      long allowedNanos,
      List<Value> inputs,
      Supplier<Effect> code,
      BooleanSupplier wanted,
      Consumer<Effect> then) {}

  /** A run that has a thread, and for how long the engine has seen it there. */
  static final class Begun {
    final Run run;
    long seenNanos;

    Begun(Run run) {
      this.run = run;
    }

    boolean isOf(Key key, RequestId id) {
      return run.invocation.id().equals(id) && run.invocation.key().equals(key);
    }

    boolean hangs() {
      return seenNanos >= Tuning.HUNG_NANOS;
    }
  }

  private static final class Lane {
    /** The limits on calls and jobs bound these. */
    final Queue<Run> urgent = new ArrayDeque<>();

    final Queue<Run> others = new ArrayDeque<>();
    @Nullable Begun running;

    boolean runs(Invocation invocation) {
      return running != null && running.isOf(invocation.key(), invocation.id());
    }
  }

  private final Context context;
  private final Timer watch = Timer.of(unused -> look());
  private final Lane large = new Lane();
  private final Lane small = new Lane();
  private final LeftBehind leftBehind = new LeftBehind();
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

  /** Whether a run of this request has lasted so long that it may never return. */
  public boolean hangs(Invocation invocation) {
    Begun begun = leftBehind.of(invocation.key(), invocation.id());
    return begun != null && begun.hangs();
  }

  /** Whether a run of this request has been left behind, so that the next must queue here. */
  public boolean hasLeftBehind(Invocation invocation) {
    return leftBehind.of(invocation.key(), invocation.id()) != null;
  }

  public boolean hasLeftAnyBehind() {
    return !leftBehind.runs.isEmpty();
  }

  /** Whether a new request must not run, because earlier ones like it have not returned. */
  public boolean bars(Invocation invocation) {
    return leftBehind.bars(invocation) && !hasLeftBehind(invocation);
  }

  /**
   * A failure is the request's outcome for good, so a run that may only be slow causes none. Nor
   * does a put, which has no function of its caller's to blame.
   */
  private boolean mustWait(Run run) {
    if (large.runs(run.invocation) || small.runs(run.invocation)) {
      return true;
    }
    Begun earlier = leftBehind.of(run.invocation.key(), run.invocation.id());
    return earlier == null
        ? leftBehind.bars(run.invocation)
        : !run.failsIfHung
            || run.invocation.function().equals(Logic.PUT)
            || !earlier.hangs()
            || earlier.seenNanos < Math.max(run.allowedNanos, earlier.run.allowedNanos);
  }

  /**
   * Queues a run.
   *
   * @param isUrgent whether it goes before those that are not, since it holds keys that others have
   *     lent
   */
  public void run(Run run, boolean isUrgent) {
    Lane lane = run.allowedNanos > 0 ? large : small;
    (isUrgent ? lane.urgent : lane.others).add(run);
    startNext();
  }

  /** Takes on a run that has a thread already, and returns what the engine gives its effect to. */
  Consumer<Effect> adopt(Run run) {
    Begun begun = new Begun(run);
    leftBehind.runs.add(begun);
    lookLater();
    return effect -> ended(begun, effect);
  }

  private void startNext() {
    startNext(large);
    startNext(small);
  }

  private void startNext(Lane lane) {
    dropUnwanted(lane.urgent);
    dropUnwanted(lane.others);
    Run run = lane.running != null ? null : takeNext(lane);
    if (run != null) {
      Begun begun = new Begun(run);
      lane.running = begun;
      if (hangs(run.invocation)) {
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

  private @Nullable Run takeNext(Lane lane) {
    for (Queue<Run> waiting : List.of(lane.urgent, lane.others)) {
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
    if (begun == large.running) {
      large.running = null;
    } else if (begun == small.running) {
      small.running = null;
    } else {
      leftBehind.runs.remove(begun);
      countHung();
    }
    if (large.running == null && small.running == null && leftBehind.runs.isEmpty()) {
      context.timers.cancel(watch);
    }
    startNext();
    if (begun.run.wanted.getAsBoolean()) {
      begun.run.then.accept(effect);
    }
  }

  private void lookLater() {
    context.timers.setBy(watch, context.now() + LOOK_NANOS);
  }

  private void look() {
    leftBehind.runs.forEach(SideThread::lookAt);
    lookAt(large, Tuning.HUNG_NANOS);
    // The first look may come just after a run has begun.
    lookAt(small, LOOK_NANOS + Tuning.STUCK_FUNCTION_NANOS);
    countHung();
    lookLater();
    startNext();
  }

  private void lookAt(Lane lane, long patienceNanos) {
    Begun begun = lane.running;
    if (begun == null) {
      return;
    }
    lookAt(begun);
    if (begun.seenNanos >= patienceNanos) {
      leftBehind.runs.add(begun);
      lane.running = null;
    }
  }

  private static void lookAt(Begun begun) {
    boolean hung = begun.hangs();
    begun.seenNanos += LOOK_NANOS;
    if (begun.hangs() && !hung) {
      LOG.error("{}. Its thread is left behind", describe(begun.run));
    }
  }

  private void countHung() {
    exhausted = leftBehind.runs.stream().filter(Begun::hangs).count() >= LeftBehind.MOST_THREADS;
  }

  private static String describe(Run run) {
    return "The function " + run.invocation + NO_RETURN;
  }

  /** Whether a write that failed with this message did so because its earlier run hangs. */
  public static boolean tellsOfHang(String message) {
    return message.endsWith(NO_RETURN);
  }

  /** Whether so many runs hang that the process should be restarted. Any thread may ask. */
  public boolean isExhausted() {
    return exhausted;
  }
}
