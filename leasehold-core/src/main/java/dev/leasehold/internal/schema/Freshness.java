package dev.leasehold.internal.schema;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * How new a member's knowledge of one entry is. Its watch makes one read after another, so each
 * shows the entry as it was after the one before had ended.
 */
public final class Freshness {
  /** Completes once the entry has been learnt as it was at some time after {@code askedNanos}. */
  public record Wait(long askedNanos, CompletableFuture<@Nullable Void> learnt) {}

  private volatile Runnable reread = () -> {};
  private long lastAskedNanos = Long.MIN_VALUE;
  private @Nullable Long lastReadNanos;
  private @Nullable Long asOfNanos;

  /** It needs a read that has yet to begin. */
  private @Nullable Wait next;

  /** The read that ends next will do for it. */
  private @Nullable Wait current;

  /** Names what has the watch read the entry again. */
  public void onAsk(Runnable action) {
    reread = action;
  }

  /** Whether every change of the entry up to that time has been learnt. */
  public synchronized boolean covers(long nanos) {
    return asOfNanos != null && asOfNanos - nanos >= 0;
  }

  /** Has the entry read anew. While it cannot be had, all get the first one's wait. */
  public Wait refresh(long nowNanos) {
    Wait wait;
    synchronized (this) {
      lastAskedNanos = Math.max(lastAskedNanos, nowNanos);
      if (next != null) {
        return next;
      }
      wait = new Wait(nowNanos, new CompletableFuture<>());
      next = wait;
    }
    reread.run();
    return wait;
  }

  /** Hears that the watch has read the entry, and that this member has learnt it. */
  public void learnt(long nowNanos) {
    Wait ended;
    boolean again;
    synchronized (this) {
      asOfNanos = lastReadNanos;
      lastReadNanos = Math.max(nowNanos, lastAskedNanos);
      ended = current;
      current = next;
      next = null;
      again = current != null;
    }
    if (again) {
      reread.run();
    }
    if (ended != null) {
      ended.learnt.complete(null);
    }
  }
}
