package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.FairQueue;
import dev.leasehold.store.Commit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A leader's queue of reads of ranges: of scans, history, feeds, timers or indexes. One batch at a
 * time is read in the background, so they cannot crowd it. Groups of requests, such as the scans of
 * each table, take turns.
 *
 * @param <W> one request's part in the background
 */
final class RangeReads<W> {
  private static final int MOST_WAITING = 1024;

  /** Beyond that, so many more may come from groups that have less than a batch waiting. */
  private static final int MOST_OF_SMALL_GROUPS = 1024;

  private static final int MOST_IN_BATCH = 16;

  /**
   * The part of a request that reads with a cursor.
   *
   * @param few the only records that it looks at, as {@link Storage#readFew} wants them
   * @param reader its result runs on the role's thread again
   */
  record Work(List<byte[]> few, Function<Storage.Cursor, Runnable> reader) {}

  /** The part of a request that reads an index. Its result runs on the role's thread again. */
  @FunctionalInterface
  interface SortedWork {
    Runnable read(Storage.Sorted records);
  }

  /** One request. */
  @FunctionalInterface
  interface Read<W> {
    /**
     * Runs on the role's thread, at the moment that the cursor will show. No move is sealed then.
     * It returns null if it has answered the caller.
     */
    @Nullable W begin();
  }

  private record Waiting<W>(Caller caller, String group, Read<W> read) {}

  private final ShardState state;
  private final LockWaits lockWaits;
  private final Env env;
  private final int mostInBatch;
  private final Function<List<W>, CompletableFuture<List<Runnable>>> background;
  private final FairQueue<Waiting<W>> waiting = new FairQueue<>(Waiting::group);
  private final Set<Caller> callers = new HashSet<>();
  private int mostBatches = 1;
  private int batches;

  RangeReads(
      ShardState state,
      LockWaits lockWaits,
      Env env,
      Function<List<W>, CompletableFuture<List<Runnable>>> background) {
    this(state, lockWaits, env, MOST_IN_BATCH, background);
  }

  RangeReads(
      ShardState state,
      LockWaits lockWaits,
      Env env,
      int mostInBatch,
      Function<List<W>, CompletableFuture<List<Runnable>>> background) {
    this.mostInBatch = mostInBatch;
    this.background = background;
    this.state = state;
    this.lockWaits = lockWaits;
    this.env = env;
  }

  static RangeReads<Work> withCursor(ShardState state, LockWaits lockWaits, Env env) {
    RangeReads<Work> reads =
        new RangeReads<>(state, lockWaits, env, batch -> read(state.storage, batch));
    // The next waits behind the one that is read, or the reader would idle for each turn here.
    reads.mostBatches = 2;
    return reads;
  }

  private static CompletableFuture<List<Runnable>> read(Storage storage, List<Work> batch) {
    return storage.readFew(
        batch.stream().flatMap(work -> work.few.stream()).toList(),
        cursor -> batch.stream().map(work -> work.reader.apply(cursor)).toList());
  }

  static RangeReads<SortedWork> in(
      Storage.Index index, ShardState state, LockWaits lockWaits, Env env) {
    return new RangeReads<>(
        state,
        lockWaits,
        env,
        batch ->
            state.storage.readSorted(
                index, records -> batch.stream().map(work -> work.read(records)).toList()));
  }

  /**
   * Takes a request that came before this replica last made sure that it leads.
   *
   * @param matters the prepared writes that it must see, or null for none. To wait for one for long
   *     is to abort it.
   */
  void add(Caller caller, @Nullable Predicate<Commit.Write> matters, Read<W> read) {
    add(caller, "", matters, read);
  }

  /** The same, for a request of a group that takes turns with others. */
  void add(Caller caller, String group, @Nullable Predicate<Commit.Write> matters, Read<W> read) {
    boolean small = waiting.sizeOf(group) < MOST_IN_BATCH;
    if (callers.size() >= MOST_WAITING + (small ? MOST_OF_SMALL_GROUPS : 0)
        || state.summary.loading) {
      caller.busy();
    } else if (callers.add(caller)) {
      // A prepared write may have been acknowledged already. One prepared from now on was not.
      Queue<Attempt> blockers = new ArrayDeque<>();
      if (matters != null) {
        blockers.addAll(state.attemptsWith(matters));
      }
      queueAfter(blockers, new Waiting<>(caller, group, read));
    }
  }

  private void queueAfter(Queue<Attempt> blockers, Waiting<W> next) {
    while (!blockers.isEmpty() && !state.summary.prepared.containsKey(blockers.peek())) {
      blockers.remove();
    }
    if (blockers.isEmpty()) {
      waiting.add(next);
    } else if (!lockWaits.park(blockers.remove(), () -> queueAfter(blockers, next))) {
      callers.remove(next.caller);
      next.caller.busy();
    }
  }

  void endTurn() {
    while (batches < mostBatches && !waiting.isEmpty() && !state.holdings.isSealed()) {
      beginBatch();
    }
  }

  private void beginBatch() {
    List<Caller> askers = new ArrayList<>();
    List<W> batch = new ArrayList<>();
    while (batch.size() < mostInBatch && !waiting.isEmpty()) {
      Waiting<W> next = waiting.remove();
      W work = next.read.begin();
      if (work == null) {
        callers.remove(next.caller);
      } else {
        askers.add(next.caller);
        batch.add(work);
      }
    }
    if (batch.isEmpty()) {
      return;
    }
    batches++;
    Tasks.then(
        background.apply(batch),
        env,
        answers -> {
          batches--;
          askers.forEach(callers::remove);
          answers.forEach(Runnable::run);
        });
  }
}
