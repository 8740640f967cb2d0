package dev.leasehold.lab.process;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Adds a round trip between the lab's processes: each holds all that it writes for half of one.
 *
 * <p>A thread of its own, named {@code wire}, writes the bytes when they are due. So the engine
 * takes no more turns than on a real network, and the delay is not rounded to a selector's whole
 * milliseconds. All bytes wait equally long, so a plain queue keeps them in order.
 */
public final class RoundTrip implements Runnable {
  /** The variable of the environment that tells a process the round trip, in nanoseconds. */
  static final String VARIABLE = "LEASEHOLD_LAB_ROUND_TRIP";

  private record Visit(long dueNanos, LateOutlet outlet) {}

  private final long oneWayNanos;
  private final LongSupplier clock;
  private final BlockingQueue<Visit> visits = new LinkedBlockingQueue<>();

  RoundTrip(long oneWayNanos, LongSupplier clock) {
    this.oneWayNanos = oneWayNanos;
    this.clock = clock;
  }

  /** Delays this process's connections, if the lab has asked for that. */
  public static void installIfAsked() {
    String nanos = System.getenv(VARIABLE);
    if (nanos != null) {
      RoundTrip wire = new RoundTrip(Long.parseLong(nanos) / 2, System::nanoTime);
      Thread thread = new Thread(wire, "wire");
      thread.setDaemon(true);
      thread.start();
      LateOutlet.install(wire);
    }
  }

  long now() {
    return clock.getAsLong();
  }

  /** Has the outlet send what is due after half a round trip, and returns when that is. */
  long visitLater(LateOutlet outlet) {
    long dueNanos = now() + oneWayNanos;
    visits.add(new Visit(dueNanos, outlet));
    return dueNanos;
  }

  @Override
  public void run() {
    try {
      while (true) {
        Visit next = visits.take();
        for (long left; (left = next.dueNanos - now()) > 0; ) {
          LockSupport.parkNanos(left);
        }
        next.outlet.visit(next.dueNanos);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
