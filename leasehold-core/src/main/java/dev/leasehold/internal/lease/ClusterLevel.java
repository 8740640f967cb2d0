package dev.leasehold.internal.lease;

import dev.leasehold.internal.wire.Level;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * What every process of the cluster can read, as far as the coordinator has told this member. A new
 * format of anything that members store for each other waits for it. It never falls, and any thread
 * may ask.
 */
public final class ClusterLevel {
  private final CompletableFuture<Void> current = new CompletableFuture<>();
  private volatile Level level = Level.OLDEST;

  public Level get() {
    return level;
  }

  public boolean has(Level needed) {
    return level.has(needed);
  }

  /** Completes once it is this build's level. That is on the lease keeper's thread, so be brief. */
  public CompletionStage<Void> whenCurrent() {
    return current.minimalCompletionStage();
  }

  public void raiseTo(Level told) {
    if (!level.has(told)) {
      level = told;
      if (told == Level.CURRENT) {
        current.complete(null);
      }
    }
  }
}
