package dev.leasehold.internal.api;

import dev.leasehold.internal.callback.CallbackPool;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The steps that lead to one future. Each runs once: on the callbacks' executor, or on a thread
 * that waits for that future, whichever comes first.
 */
final class Errands implements Executor, CallbackPool.Completion, AnswerFuture.Work {
  private final Executor callbacks;
  private final Queue<Runnable> steps = new ArrayDeque<>(1);
  private @Nullable CompletableFuture<Boolean> ready;
  private volatile boolean hasStage;

  Errands(Executor callbacks) {
    this.callbacks = callbacks;
  }

  @Override
  public void execute(Runnable step) {
    CompletableFuture<Boolean> signal;
    synchronized (this) {
      steps.add(step);
      signal = ready;
      ready = null;
    }
    if (signal != null) {
      signal.complete(true);
    }
    CallFuture.run(this, callbacks);
  }

  @Override
  public synchronized CompletableFuture<?> whenReady() {
    if (!steps.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    if (ready == null) {
      ready = new CompletableFuture<>();
    }
    return ready;
  }

  @Override
  public void run() {
    help();
  }

  @Override
  public void gotStage() {
    hasStage = true;
  }

  @Override
  public boolean isBare() {
    return !hasStage;
  }

  @Override
  public boolean help() {
    Runnable step;
    synchronized (this) {
      step = steps.poll();
    }
    if (step != null) {
      step.run();
    }
    return true;
  }
}
