package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.store.TimerQuery;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Finds the {@link TimerGaps} on a replica that nobody polls. Otherwise its first poll as leader
 * would step over every timer that has run since the last full merge, which can take many seconds.
 */
final class TimerScout {
  /** So many removed timers take a poll about 10 ms. */
  static final int MOST_UNSEEN = 50_000;

  private final ShardState state;
  private final TimerGaps gaps;
  private int unseen;
  private boolean searching;

  TimerScout(ShardState state, TimerGaps gaps) {
    this.state = state;
    this.gaps = gaps;
  }

  /** Hears that a timer has left its queue. */
  void removed() {
    unseen++;
  }

  /** Hears that any number may have. */
  void restored() {
    unseen = state.summary.hasTimers ? MOST_UNSEEN : 0;
  }

  void endTurn() {
    if (unseen < MOST_UNSEEN || searching) {
      return;
    }
    unseen = 0;
    searching = true;
    NavigableMap<byte[], byte[]> known = gaps.beginSearch();
    long untilMillis = state.summary.timeMillis;
    Tasks.then(
        state.storage.readSorted(
            Storage.Index.TIMERS, records -> search(records, untilMillis, known)),
        state.env,
        found -> {
          searching = false;
          gaps.endSearch(found);
        });
  }

  private static Map<byte[], byte[]> search(
      Storage.Sorted records, long untilMillis, NavigableMap<byte[], byte[]> known) {
    Map<byte[], byte[]> found = new TreeMap<>(known.comparator());
    for (boolean failing : new boolean[] {false, true}) {
      TimerSearch search = new TimerSearch(records, new ErasedTimers(), 1);
      TimerQuery.Due all =
          new TimerQuery.Due(failing, 0, RangeMap.SPACE, untilMillis, new byte[0], 1);
      search.due(all, position -> false, known);
      found.putAll(search.gaps);
    }
    return found;
  }
}
