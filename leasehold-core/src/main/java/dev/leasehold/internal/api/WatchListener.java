package dev.leasehold.internal.api;

import dev.leasehold.internal.value.Value;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One {@code forEach} of a watch: it waits for a state, shows it, and waits for the next.
 *
 * <p>Any step between those can be lost while the heap is full, also inside a future or a
 * callbacks' thread, and then nothing is thrown to anybody. So each step is safe to repeat, and the
 * member {@linkplain #mend repeats} one that seems to be missing.
 */
final class WatchListener {
  final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final KeyWatch<?> watch;
  private final Consumer<Value> listener;
  private final Executor executor;
  private volatile @Nullable Round round;
  private volatile @Nullable Throwable failure;

  /** Whether a step has thrown, so that nothing follows it. */
  private final AtomicBoolean isBroken = new AtomicBoolean();

  /** One state. It is shown once, however often it is run. */
  private final class Round implements Runnable {
    final WatchWait<Value> wait = watch.newWait();
    final AtomicBoolean hasBegun = new AtomicBoolean();

    /** The executor gets it once, since copies would fill a queue that is only slow. */
    final AtomicBoolean isHandedOver = new AtomicBoolean();

    /** Whether the member has already found it with a state, and not handed over. */
    boolean wasSeenWaiting;

    void arrived() {
      try {
        if (wait.future().isCancelled()) {
          ended.complete(null);
        } else if (!isHandedOver.getAndSet(true)) {
          executor.execute(this);
        }
      } catch (RuntimeException refused) {
        fail(refused);
      } catch (OutOfMemoryError full) {
        isHandedOver.set(false);
      }
    }

    @Override
    public void run() {
      Value state = wait.given();
      if (state == null || !hasBegun.compareAndSet(false, true)) {
        return;
      }
      try {
        listener.accept(state);
      } catch (Throwable thrown) {
        fail(thrown);
        return;
      }
      goOn();
    }
  }

  WatchListener(KeyWatch<?> watch, Consumer<Value> listener, Executor executor) {
    this.watch = watch;
    this.listener = listener;
    this.executor = executor;
  }

  void begin() {
    goOn();
    var unused = ended.whenComplete((none, thrown) -> stop());
  }

  private void fail(Throwable thrown) {
    failure = thrown;
    goOn();
  }

  private void goOn() {
    try {
      Throwable thrown = failure;
      Round last = round;
      if (thrown != null) {
        ended.completeExceptionally(
            thrown instanceof CompletionException ? thrown : new CompletionException(thrown));
      } else if (!ended.isDone()) {
        await(last == null || last.hasBegun.get() ? new Round() : last);
      }
    } catch (OutOfMemoryError full) {
      isBroken.set(true);
    }
  }

  private void await(Round next) {
    boolean isRepeat = next.equals(round);
    round = next;
    var unused = next.wait.future().whenComplete((state, thrown) -> next.arrived());
    watch.start(next.wait, isRepeat);
    if (ended.isDone()) {
      stop();
    }
  }

  private void stop() {
    Round last = round;
    if (last != null) {
      last.wait.future().cancel(false);
    }
  }

  /** Whether a step may have been lost. One thread asks every few seconds. */
  boolean needsMending() {
    Round last = round;
    if (last == null || last.wait.given() == null || last.isHandedOver.get()) {
      return isBroken.get();
    }
    boolean isLate = last.wasSeenWaiting;
    last.wasSeenWaiting = true;
    return isLate || isBroken.get();
  }

  /** It may run the listener, if its executor has no thread of its own. */
  void mend() {
    Round last = round;
    if (isBroken.getAndSet(false)) {
      goOn();
    } else if (last != null && last.wait.given() != null) {
      last.arrived();
    }
  }
}
