package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.store.Commit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A leader's queue of reads of ranges: of scans, or of history. One batch at a time is read in the
 * background, so they cannot crowd it.
 */
final class RangeReads {
  private static final int MOST_WAITING = 1024;
  private static final int MOST_IN_BATCH = 16;

  /**
   * One request's part in the background.
   *
   * @param few the only records that it looks at, or null if it may look at many
   * @param reader its result runs on the role's thread again
   */
  record Work(Storage.@Nullable KeyFilter few, Function<Storage.Cursor, Runnable> reader) {}

  /** One request. */
  @FunctionalInterface
  interface Read {
    /**
     * Runs on the role's thread, at the moment that the cursor will show. No move is sealed then.
     * It returns null if it has answered the caller.
     */
    @Nullable Work begin();
  }

  private record Waiting(Caller caller, Read read) {}

  private final ShardState state;
  private final LockWaits lockWaits;
  private final Env env;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private final Set<Caller> callers = new HashSet<>();
  private boolean reading;

  RangeReads(ShardState state, LockWaits lockWaits, Env env) {
    this.state = state;
    this.lockWaits = lockWaits;
    this.env = env;
  }

  /**
   * Takes a request that came before this replica last made sure that it leads.
   *
   * @param matters the writes that it must see
   */
  void add(Caller caller, Predicate<Commit.Write> matters, Read read) {
    if (callers.size() >= MOST_WAITING || state.summary.loading) {
      caller.busy();
    } else if (callers.add(caller)) {
      // A prepared write may have been acknowledged already. One prepared from now on was not.
      Queue<Attempt> blockers = new ArrayDeque<>();
      state.summary.prepared.forEach(
          (attempt, part) -> {
            if (part.writes().stream().anyMatch(matters)) {
              blockers.add(attempt);
            }
          });
      queueAfter(blockers, new Waiting(caller, read));
    }
  }

  private void queueAfter(Queue<Attempt> blockers, Waiting next) {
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
    if (reading || waiting.isEmpty() || state.holdings.isSealed()) {
      return;
    }
    List<Caller> askers = new ArrayList<>();
    List<Work> batch = new ArrayList<>();
    while (batch.size() < MOST_IN_BATCH && !waiting.isEmpty()) {
      Waiting next = waiting.remove();
      Work work = next.read.begin();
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
    reading = true;
    Function<Storage.Cursor, List<Runnable>> reader =
        cursor -> batch.stream().map(work -> work.reader.apply(cursor)).toList();
    List<Storage.KeyFilter> filters =
        batch.stream().map(Work::few).filter(Objects::nonNull).toList();
    Tasks.then(
        filters.size() == batch.size()
            ? state.storage.readFew(Storage.KeyFilter.anyOf(filters), reader)
            : state.storage.read(reader),
        env,
        answers -> {
          reading = false;
          askers.forEach(callers::remove);
          answers.forEach(Runnable::run);
        });
  }
}
