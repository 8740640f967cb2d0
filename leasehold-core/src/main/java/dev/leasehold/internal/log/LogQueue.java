package dev.leasehold.internal.log;

import dev.leasehold.internal.actor.Daemons;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Lines on their way to a log that may block, as a full pipe or a hung disk does. One thread writes
 * them in order, and ends when idle. What finds no room is dropped and counted.
 */
public final class LogQueue {
  static final int MOST_CHARACTERS = 1 << 20;

  /** Stands for the objects that a line holds besides its text. */
  private static final int LINE_OVERHEAD = 128;

  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LongConsumer reportDropped;
  private final ArrayDeque<Line> lines = new ArrayDeque<>();
  private long characters;
  private long dropped;
  private long reported;
  private boolean hasThread;
  private boolean writing;

  private record Line(int characters, Runnable write) {}

  /** Calls {@code reportDropped} with how many lines were lost, once the log has caught up. */
  public LogQueue(LongConsumer reportDropped) {
    this.reportDropped = reportDropped;
  }

  /** Has a line of that length written later. It never waits for the log, and never throws. */
  public synchronized void add(int length, Runnable write) {
    if (characters >= MOST_CHARACTERS) {
      dropped++;
      return;
    }
    Line line = new Line(length + LINE_OVERHEAD, write);
    lines.add(line);
    characters += line.characters;
    notifyAll();
    if (!hasThread) {
      try {
        Daemons.of("leasehold-log", this::writeAll).start();
        hasThread = true;
      } catch (OutOfMemoryError noThread) {
        // The line waits, and the next one tries again.
      }
    }
  }

  /** Returns how many lines were never written. */
  public synchronized long dropped() {
    return dropped;
  }

  /** Waits until all lines are written, but for a second at most. */
  public synchronized void flush() {
    long endNanos = System.nanoTime() + PATIENCE_NANOS;
    while (writing || hasWork()) {
      if (!waitUntil(endNanos)) {
        return;
      }
    }
  }

  private void writeAll() {
    for (Runnable write = next(); write != null; write = next()) {
      try {
        write.run();
      } catch (RuntimeException | Error broken) {
        countUnreportable();
      }
    }
  }

  /** A log that throws would do so at the report too, and so on for ever. */
  private synchronized void countUnreportable() {
    dropped++;
    reported++;
  }

  private synchronized @Nullable Runnable next() {
    writing = false;
    notifyAll();
    long endNanos = System.nanoTime() + PATIENCE_NANOS;
    while (!hasWork()) {
      if (!waitUntil(endNanos)) {
        hasThread = false;
        return null;
      }
    }
    writing = true;
    Line line = lines.poll();
    if (line != null) {
      characters -= line.characters;
      return line.write;
    }
    long lost = dropped - reported;
    reported = dropped;
    return () -> reportDropped.accept(lost);
  }

  private boolean hasWork() {
    return !lines.isEmpty() || dropped > reported;
  }

  /** Waits for a change, and returns false if the time was up or the thread is interrupted. */
  private boolean waitUntil(long endNanos) {
    long leftNanos = endNanos - System.nanoTime();
    try {
      TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
      return leftNanos > 0;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
