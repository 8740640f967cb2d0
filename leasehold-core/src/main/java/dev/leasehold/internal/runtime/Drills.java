package dev.leasehold.internal.runtime;

import dev.leasehold.Security;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Daemons;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.protocol.Timing;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.slf4j.Logger;

/**
 * Has a JVM that has run for a while {@linkplain WarmUp#drill rehearse} the loss of many keys'
 * owner a few times, while its machine has CPU to spare. The JVM optimizes only what has run
 * thousands of times. It would otherwise do that in a real failure, when every core is needed. See
 * journal/speed/survivors-compilers.md.
 */
final class Drills {
  private static final Logger LOG = Logs.of(Drills.class);

  /** Compiled code belongs to the JVM, so all of its members share this. */
  private static final AtomicInteger LEFT = new AtomicInteger(5);

  /** Until then a JVM compiles its ordinary work. */
  private static final long FIRST_MILLIS = 60_000;

  private static final long GAP_MILLIS = 4000;
  private static final long SPARE_HEAP_BYTES = 96 << 20;
  private static final long LONGEST_GAP_MILLIS = 120_000;

  /** A core is free if a thread that spins for this long loses under a quarter of the time. */
  private static final long SPIN_NANOS = 200 * Timing.MILLISECOND_NANOS;

  /** A step of that spinning which takes longer was interrupted. */
  private static final long STEP_NANOS = Timing.MILLISECOND_NANOS / 10;

  private final CountDownLatch stopped = new CountDownLatch(1);

  void start(Security security) {
    if (LEFT.get() > 0) {
      Daemons.of("leasehold-drills", () -> run(security)).start();
    }
  }

  /** Begins no further drill. */
  void stop() {
    stopped.countDown();
  }

  private void run(Security security) {
    try {
      long gapMillis = GAP_MILLIS;
      for (long millis = FIRST_MILLIS; LEFT.get() > 0 && rests(millis); millis = gapMillis) {
        if (!hasHeapToSpare() || !hasCpuToSpare(Clock.SYSTEM::nanos)) {
          gapMillis = Math.min(2 * gapMillis, LONGEST_GAP_MILLIS);
        } else if (LEFT.getAndDecrement() > 0) {
          WarmUp.drill(security);
          gapMillis = GAP_MILLIS;
        }
      }
    } catch (InterruptedException | RuntimeException e) {
      LOG.info("This member may be slow to take a dead one's keys, since a drill failed", e);
    }
  }

  /** Processes that started together must not all find the same core free. */
  private boolean rests(long millis) throws InterruptedException {
    long spread = ThreadLocalRandom.current().nextLong(millis);
    return !stopped.await(millis + spread, TimeUnit.MILLISECONDS);
  }

  private static boolean hasHeapToSpare() {
    Runtime jvm = Runtime.getRuntime();
    return jvm.maxMemory() - jvm.totalMemory() + jvm.freeMemory() > SPARE_HEAP_BYTES;
  }

  /** A thread that sleeps would not tell, since it gets a core at once even on a full machine. */
  static boolean hasCpuToSpare(LongSupplier clock) {
    long startNanos = clock.getAsLong();
    long lostNanos = 0;
    for (long last = startNanos; last - startNanos < SPIN_NANOS && lostNanos < SPIN_NANOS / 4; ) {
      long now = clock.getAsLong();
      lostNanos += now - last > STEP_NANOS ? now - last : 0;
      last = now;
    }
    return lostNanos < SPIN_NANOS / 4;
  }
}
