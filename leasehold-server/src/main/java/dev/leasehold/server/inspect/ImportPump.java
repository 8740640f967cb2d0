package dev.leasehold.server.inspect;

import dev.leasehold.LeaseholdException;
import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.inspect.ImportLane.Line;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers an import's lines in chunks, and works on the lanes side by side, one chunk of each at a
 * time. More lanes run while the cluster answers quickly, and fewer when it does not.
 */
final class ImportPump implements AutoCloseable {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final long WAITING_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

  /** About what a line takes on the heap, besides its key and value. */
  private static final int LINE_BYTES = 100;

  private static final int FEWEST_RUNNING = 4;

  /** A slower chunk has queued somewhere, and the game's calls queue behind it. */
  private static final long QUICK_NANOS = 100 * Timing.MILLISECOND_NANOS;

  private static final long PATIENCE_NANOS = 50 * Timing.SECOND_NANOS;
  private static final long PAUSE_MILLIS = 20;

  private static final class Chunk {
    final List<Line> lines = new ArrayList<>();
    int bytes;
  }

  /** One lane's lines that are not done. */
  private static final class Backlog {
    final ImportLane lane;

    /** The first is being worked on, or is next. */
    final Queue<Chunk> full = new ArrayDeque<>();

    Chunk filling = new Chunk();

    Backlog(ImportLane lane) {
      this.lane = lane;
    }
  }

  private final List<Backlog> backlogs;
  private final BiConsumer<ImportLane, List<Line>> work;
  private final LongConsumer progress;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Queue<Backlog> ready = new ArrayDeque<>();
  private long waitingBytes;
  private long doneLines;
  private long reportedNanos = Clock.SYSTEM.nanos();
  private int running;
  private double mostRunning = FEWEST_RUNNING;
  private volatile @Nullable Throwable failure;

  /**
   * {@code work} may be repeated, with the same lines or fewer. {@code progress} hears each second
   * how many lines are done, on the thread that adds them or waits for them.
   */
  ImportPump(
      List<ImportLane> lanes, BiConsumer<ImportLane, List<Line>> work, LongConsumer progress) {
    this.progress = progress;
    backlogs = lanes.stream().map(Backlog::new).toList();
    this.work = work;
  }

  /** Takes the file's next line, and waits while too many are not done. */
  void add(Line line) throws IOException, InterruptedException {
    Backlog backlog = backlogs.get(ImportLane.of(line.key()));
    Chunk chunk = backlog.filling;
    chunk.lines.add(line);
    chunk.bytes += LINE_BYTES + line.key().length() + line.value().length;
    if (chunk.lines.size() == ImportLane.MOST_LINES || chunk.bytes >= CHUNK_BYTES) {
      hand(backlog);
      awaitAtMost(WAITING_BYTES);
    }
  }

  /** Waits until all lines are done. */
  void finish() throws IOException, InterruptedException {
    backlogs.stream().filter(backlog -> !backlog.filling.lines.isEmpty()).forEach(this::hand);
    awaitAtMost(0);
  }

  private synchronized void hand(Backlog backlog) {
    if (backlog.full.isEmpty()) {
      ready.add(backlog);
    }
    backlog.full.add(backlog.filling);
    waitingBytes += backlog.filling.bytes;
    backlog.filling = new Chunk();
    startReady();
  }

  private synchronized void awaitAtMost(long bytes) throws IOException, InterruptedException {
    for (reportIfDue(); failure == null && waitingBytes > bytes; reportIfDue()) {
      wait(1000);
    }
    Throwable cause = failure;
    if (cause != null) {
      throw new IOException(
          "The import has stopped: "
              + (cause instanceof LeaseholdException ? cause.getMessage() : cause)
              + ". Run it again to go on",
          cause);
    }
  }

  private void reportIfDue() {
    if (Clock.SYSTEM.nanos() - reportedNanos >= Timing.SECOND_NANOS) {
      reportedNanos = Clock.SYSTEM.nanos();
      progress.accept(doneLines);
    }
  }

  private void startReady() {
    for (; failure == null && running < mostRunning && !ready.isEmpty(); running++) {
      Backlog backlog = ready.remove();
      List<Line> lines = backlog.full.element().lines;
      threads.execute(() -> run(backlog, lines));
    }
  }

  private void run(Backlog backlog, List<Line> lines) {
    long startNanos = Clock.SYSTEM.nanos();
    try {
      persist(backlog.lane, lines);
      done(backlog, Clock.SYSTEM.nanos() - startNanos < QUICK_NANOS);
    } catch (InterruptedException | RuntimeException | Error e) {
      stop(e);
    }
  }

  /**
   * After a failure it takes fewer lines at once, since their keys may be busy, or their present
   * values too large for one transaction.
   */
  private void persist(ImportLane lane, List<Line> lines) throws InterruptedException {
    long advancedNanos = Clock.SYSTEM.nanos();
    int most = lines.size();
    for (int from = 0; from < lines.size(); ) {
      int to = Math.min(lines.size(), from + most);
      try {
        work.accept(lane, lines.subList(from, to));
        from = to;
        advancedNanos = Clock.SYSTEM.nanos();
      } catch (LeaseholdException e) {
        boolean passing = e instanceof NotAppliedException || e instanceof OutcomeUnknownException;
        if ((most == 1 && !passing) || Clock.SYSTEM.nanos() - advancedNanos > PATIENCE_NANOS) {
          throw e;
        }
        most = Math.max(1, most / 2);
        Thread.sleep(PAUSE_MILLIS);
      }
    }
  }

  private synchronized void done(Backlog backlog, boolean quick) {
    running--;
    Chunk chunk = backlog.full.remove();
    waitingBytes -= chunk.bytes;
    doneLines += chunk.lines.size();
    if (!backlog.full.isEmpty()) {
      ready.add(backlog);
    }
    double step = quick ? 1 / 8.0 : -1 / 8.0;
    mostRunning = Math.max(FEWEST_RUNNING, Math.min(backlogs.size(), mostRunning + step));
    startReady();
    notifyAll();
  }

  private synchronized void stop(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
    notifyAll();
  }

  @Override
  public void close() {
    stop(new IllegalStateException("The import has ended"));
    threads.shutdownNow();
  }
}
