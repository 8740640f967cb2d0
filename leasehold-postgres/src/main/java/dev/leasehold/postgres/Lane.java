package dev.leasehold.postgres;

import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.protocol.FairQueue;
import dev.leasehold.internal.protocol.QueueTime;
import dev.leasehold.store.Call;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;

/**
 * The waiting requests of one kind. What arrives while a batch is out makes the next batch, so
 * batches grow with the load. The queue holds no more than the callers have in flight.
 */
final class Lane<R extends Request> {
  /** A batch ends once it holds this much, and so does an answer. */
  static final long BATCH_BYTES = 2 << 20;

  /** What a row counts for beyond its content, which keeps a batch to about 2,000 rows. */
  static final int ROW_BYTES = 1024;

  /**
   * So many requests are worth a call at once, on another connection if need be. One server process
   * works through a batch row by row, so a larger one makes each of its requests wait longer.
   */
  static final int WORTH_A_CALL = 100;

  /** A batch takes up to this many rather than leave some to wait for a connection. */
  static final int FULL_CALL = 300;

  /** After a batch of so many requests or more, the gap is at its longest. */
  private static final int WELL_SHARED = 6;

  private static final long FULL_HEAP_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final Logger LOG = Logs.of(Lane.class);

  /**
   * Classes of error that one request's content can cause: a row twice, data, constraint, limit,
   * trigger.
   */
  private static final Set<String> CONTENT_ERRORS = Set.of("21", "22", "23", "54", "P0", "XX");

  final Kind kind;

  /** That of the request whose reply is running, or 0. Only the thread of replies uses it. */
  long queuedNanos;

  private final Work<R> work;
  private final Executor replies;
  private final Patience patience;
  private final List<R> unflushed = new ArrayList<>();
  private final FairQueue<R> queue = new FairQueue<>(Request::group);

  /** Requests that the server refused and that have no answer for that. They are retried later. */
  private final Set<R> setAside = new LinkedHashSet<>();

  private long retryAtNanos;
  private volatile long dueNanos = System.nanoTime();
  private volatile boolean filling;
  private volatile boolean closed;

  /** What a lane carries. */
  enum Kind {
    COMMITS(true, 1000),
    /** They take turns in the database, so more connections would only wait. */
    ERASURES(true, 1000),
    QUICK_READS(true, 400),
    LOADS(false, 3000),
    CHORES(false, 0);

    /** Whether a connection is kept free for it, whatever waits in the lanes that are not. */
    final boolean isUrgent;

    /**
     * The least time between the starts of its batches, while they are shared. Most of what a call
     * costs the database is the same however few rows it has.
     */
    final long gapNanos;

    Kind(boolean isUrgent, long gapMicros) {
      this.isUrgent = isUrgent;
      this.gapNanos = TimeUnit.MICROSECONDS.toNanos(gapMicros);
    }

    /**
     * Returns the gap after a batch. It grows with the batch, up to three times, since the busier a
     * lane is, the more calls a wait saves. A lone caller that waits for each answer would gain
     * nothing from one. A lane waits on a connection, so with only one it keeps the least gap.
     */
    long gapAfter(int requests, Room room) {
      int sharers = Math.min(requests, room.most > 1 ? WELL_SHARED : 2);
      return sharers > 1 ? gapNanos * sharers / 2 : 0;
    }

    boolean waitsForDisk() {
      return this != QUICK_READS;
    }
  }

  /** How many connections a lane can use now, and how many once all its batches are back. */
  record Room(int free, int most) {
    /**
     * Returns the next batch's share of a queue. What it leaves for connections that are busy waits
     * for a whole call more, so only a long queue counts on those.
     */
    int share(int waiting) {
      return Math.max(Math.min(FULL_CALL, divide(waiting, free)), divide(waiting, most));
    }

    private static int divide(int waiting, int connections) {
      return waiting / Math.max(1, Math.min(connections, waiting / WORTH_A_CALL));
    }
  }

  Lane(Work<R> work, Executor replies, Kind kind) {
    this.work = work;
    this.replies = replies;
    this.kind = kind;
    patience = new Patience(kind == Kind.COMMITS || kind == Kind.ERASURES);
  }

  /** Only one thread adds and flushes. */
  Call add(R request) {
    unflushed.add(request);
    return request;
  }

  /** Queues what has been added, and returns whether there was anything. */
  boolean flush() {
    if (unflushed.isEmpty()) {
      return false;
    }
    synchronized (this) {
      unflushed.forEach(queue::add);
    }
    unflushed.clear();
    return true;
  }

  void close() {
    closed = true;
  }

  synchronized int waiting() {
    if (!setAside.isEmpty() && System.nanoTime() - retryAtNanos >= 0) {
      setAside.forEach(queue::add);
      setAside.clear();
    }
    return queue.size();
  }

  /** Says that a connection has been set aside for the next batch, and will {@link #send} it. */
  void reserve() {
    filling = true;
  }

  /** Whether the last batch has left, and its gap has passed. */
  boolean isDue() {
    return !filling && System.nanoTime() - dueNanos >= 0;
  }

  synchronized void dropCancelled() {
    queue.removeIf(Request::isCancelled);
  }

  /** Moves the requests that are next into a batch, once it is time for them. */
  private void take(Room room, List<R> requests) {
    long earlyNanos = dueNanos - System.nanoTime();
    if (earlyNanos > 0 && waiting() < WORTH_A_CALL) {
      LockSupport.parkNanos(earlyNanos);
    }
    long bytes = 0;
    synchronized (this) {
      int share = room.share(queue.size());
      while (requests.size() < share && bytes < BATCH_BYTES && !queue.isEmpty()) {
        R next = queue.element();
        if (!next.isCancelled()) {
          requests.add(next);
          bytes += next.bytes();
        }
        queue.remove();
      }
    }
    dueNanos = System.nanoTime() + kind.gapAfter(requests.size(), room);
    filling = false;
  }

  /**
   * Sends a batch, gives out its answers, and puts back whatever has none. Of a long queue it takes
   * only one connection's share.
   */
  void send(Session session, Room room) throws SQLException {
    List<R> batch = new ArrayList<>();
    try {
      take(room, batch);
      if (!batch.isEmpty()) {
        long sentNanos = System.nanoTime();
        sendPatiently(session, batch);
        long tookNanos = System.nanoTime() - sentNanos;
        for (R request : batch) {
          request.queuedNanos = QueueTime.ofWait(sentNanos - request.madeNanos, tookNanos);
        }
      }
    } finally {
      while (!settle(batch) && !closed) {
        LockSupport.parkNanos(FULL_HEAP_PAUSE_NANOS);
      }
    }
  }

  /** Returns false if it must be called again, since nobody else would send these requests. */
  private boolean settle(List<R> batch) {
    try {
      List<R> answered = batch.stream().filter(Request::isAnswered).toList();
      if (!answered.isEmpty()) {
        replies.execute(() -> deliver(answered));
      }
      if (answered.size() < batch.size()) {
        putBack(batch);
      }
      return true;
    } catch (OutOfMemoryError e) {
      return false;
    }
  }

  private synchronized void putBack(List<R> batch) {
    while (!batch.isEmpty()) {
      R request = batch.get(batch.size() - 1);
      if (!request.isAnswered() && !request.isCancelled()) {
        putBack(request);
      }
      batch.remove(batch.size() - 1);
    }
  }

  private void putBack(R request) {
    if (!request.takeRefusal()) {
      queue.addFirst(request);
    } else if (setAside.add(request) && setAside.size() == 1) {
      retryAtNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
    }
  }

  private void deliver(List<R> answered) {
    for (int i = 0; i < answered.size() && !closed; i++) {
      queuedNanos = answered.get(i).queuedNanos;
      answered.get(i).deliver();
    }
    queuedNanos = 0;
  }

  private void sendPatiently(Session session, List<R> batch) throws SQLException {
    int seconds = patience.secondsFor(batch, System.nanoTime());
    Runnable ended = seconds > Link.PATIENCE_SECONDS ? session.allowLonger(seconds) : () -> {};
    try {
      sendOrSplit(session, batch);
    } catch (SQLException e) {
      patience.failed(batch, seconds, e, System.nanoTime());
      throw e;
    } finally {
      ended.run();
    }
  }

  /** Halves a batch that was refused for its content, until the request at fault is alone. */
  private void sendOrSplit(Session session, List<R> batch) throws SQLException {
    try {
      work.send(session, batch);
    } catch (SQLException e) {
      if (!CONTENT_ERRORS.contains(String.valueOf(e.getSQLState()).substring(0, 2))) {
        throw e;
      }
      if (batch.size() > 1) {
        sendOrSplit(session, batch.subList(0, batch.size() / 2));
        sendOrSplit(session, batch.subList(batch.size() / 2, batch.size()));
      } else {
        // A refusal is an answer too, so it must be that of the server which the cluster uses.
        session.heartbeat();
        LOG.warn("PostgreSQL refused {}: {}", batch.get(0), Link.reason(e));
        batch.get(0).refused();
      }
    }
  }

  /** What a lane sends. */
  @FunctionalInterface
  interface Work<R> {
    /** Answers at least one of the requests, or does a part of its work. */
    void send(Session session, List<R> batch) throws SQLException;
  }
}
