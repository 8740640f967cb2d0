package dev.leasehold.internal.net;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The right to take an actor's turn. Unlike a lock, it can pass from one thread to another. */
final class TurnLock {
  private final Semaphore free = new Semaphore(1);
  private final AtomicReference<@Nullable Thread> holder = new AtomicReference<>();

  void lock() {
    free.acquireUninterruptibly();
    holder.lazySet(Thread.currentThread());
  }

  boolean tryLock() {
    boolean locked = free.tryAcquire();
    if (locked) {
      holder.lazySet(Thread.currentThread());
    }
    return locked;
  }

  /** Does nothing on a thread that has {@linkplain #disown disowned} the lock. */
  void unlock() {
    if (isHeldByCurrentThread()) {
      holder.lazySet(null);
      free.release();
    }
  }

  /** Makes this thread the holder, in place of one that will {@link #disown} the lock. */
  void takeOver() {
    holder.set(Thread.currentThread());
  }

  /** Stops holding the lock without freeing it, since another thread takes it over. */
  void disown() {
    holder.compareAndSet(Thread.currentThread(), null);
  }

  boolean isLocked() {
    return free.availablePermits() == 0;
  }

  boolean isHeldByCurrentThread() {
    return holder.get() == Thread.currentThread();
  }
}
