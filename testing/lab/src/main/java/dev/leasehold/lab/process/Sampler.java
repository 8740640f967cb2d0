package dev.leasehold.lab.process;

import dev.leasehold.internal.actor.Daemons;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Records this machine's {@link Activity}, from when it is made. */
public final class Sampler {
  private static final long LEAST_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A look reads two files for each thread, and may take no more than this part of a core. */
  private static final int GAP_IN_LOOKS = 20;

  private final Supplier<List<Threads.Owner>> owners;
  private final List<Activity.Interval> intervals = new ArrayList<>();
  private double seconds = now();
  private Cores cores = Cores.now();
  private Threads threads;
  private boolean finished;

  public Sampler(Supplier<List<Threads.Owner>> owners) {
    this.owners = owners;
    threads = new Threads(owners.get());
  }

  /** Returns the seconds since 1970. */
  public static double now() {
    return System.currentTimeMillis() / 1000.0;
  }

  /** Also looks about every second until the end, so that the phases of a run can be told apart. */
  public void keepLooking() {
    Daemons.of("sampler", this::lookUntilFinished).start();
  }

  private void lookUntilFinished() {
    ThreadMXBean own = ManagementFactory.getThreadMXBean();
    long gapNanos = LEAST_GAP_NANOS;
    for (boolean goOn = true; goOn; ) {
      LockSupport.parkNanos(gapNanos);
      long before = own.getCurrentThreadCpuTime();
      goOn = look();
      gapNanos = Math.max(LEAST_GAP_NANOS, GAP_IN_LOOKS * (own.getCurrentThreadCpuTime() - before));
    }
  }

  private synchronized boolean look() {
    if (!finished) {
      double until = now();
      Cores newCores = Cores.now();
      Threads newThreads = new Threads(owners.get());
      intervals.add(
          new Activity.Interval(
              seconds,
              until,
              newCores.plus(cores.times(-1)),
              newThreads.byThreadSince(threads),
              newThreads.byProcessSince(threads)));
      seconds = until;
      cores = newCores;
      threads = newThreads;
    }
    return !finished;
  }

  /** Looks for the last time. */
  public synchronized Activity finish(String kind) {
    finished = look();
    return new Activity(kind, List.copyOf(intervals));
  }
}
