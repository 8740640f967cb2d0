package dev.leasehold.internal.socket;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.protocol.Timing;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;

/** Waits for one node's sockets, and runs their timers and what other threads hand back. */
public final class Poller implements Executor {
  private static final Logger LOG = Logs.of(Poller.class);

  public final Buffers buffers = new Buffers();

  private final Selector selector;
  private final Runnable wake;
  private final List<SelectionKey> ready = new ArrayList<>();
  private final Consumer<SelectionKey> collect = ready::add;
  private final Queue<Runnable> chores = new ConcurrentLinkedQueue<>();
  private final Queue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));

  /** What is done when a socket is ready. */
  public interface Handler {
    void ready(int operations);
  }

  private record Timer(long dueNanos, Runnable task) {}

  /** Takes what makes the node's thread come round soon, from any thread. */
  public Poller(Runnable wake) {
    this.wake = wake;
    try {
      selector = Selector.open();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public SelectionKey register(SelectableChannel channel, int operations, Handler handler)
      throws IOException {
    return channel.configureBlocking(false).register(selector, operations, handler);
  }

  /** Changes what a socket is watched for, which a thread that is waiting would not notice. */
  void watch(SelectionKey key, int operations) {
    key.interestOps(operations);
    wake.run();
  }

  public void after(long nanos, Runnable task) {
    timers.add(new Timer(Clock.SYSTEM.nanos() + nanos, task));
  }

  /** Returns when the next timer is due. */
  public long dueNanos() {
    Timer next = timers.peek();
    return next == null ? Long.MAX_VALUE : next.dueNanos;
  }

  /** Runs a task with the next {@link #handle}. Any thread may call. */
  @Override
  public void execute(Runnable chore) {
    chores.add(chore);
    wake.run();
  }

  public boolean hasChores() {
    return !chores.isEmpty();
  }

  /**
   * Waits for a socket or for {@link #interrupt}, and rounds the time up to a millisecond. Another
   * thread may use the connections meanwhile.
   */
  public void await(long nanos) throws IOException {
    if (nanos <= 0) {
      selector.selectNow(collect);
    } else {
      selector.select(collect, (nanos - 1) / Timing.MILLISECOND_NANOS + 1);
    }
  }

  /** Whether {@link #await} has found a socket that {@link #handle} has yet to serve. */
  public boolean hasReady() {
    return !ready.isEmpty();
  }

  /** Ends the present or the next {@link #await}. Any thread may call. */
  public void interrupt() {
    selector.wakeup();
  }

  /** Serves the sockets that {@link #await} found ready, then the chores and the timers. */
  public void handle(long nowNanos) {
    try {
      for (int i = 0; i < ready.size(); i++) {
        SelectionKey key = ready.get(i);
        if (key.isValid()) {
          ((Handler) key.attachment()).ready(key.readyOps());
        }
      }
    } finally {
      ready.clear();
    }
    for (Runnable chore = chores.poll(); chore != null; chore = chores.poll()) {
      chore.run();
    }
    while (dueNanos() <= nowNanos) {
      timers.remove().task.run();
    }
  }

  /** Closes every socket. */
  public void close() {
    selector.keys().forEach(key -> close(key.channel()));
    close(selector);
  }

  public static void close(Closeable socket) {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("Could not close {}", socket, e);
    }
  }
}
