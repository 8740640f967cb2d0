package dev.leasehold.internal.due;

import dev.leasehold.internal.member.Tuning;
import dev.leasehold.store.Key;
import dev.leasehold.store.Timer;
import dev.leasehold.store.TimerQuery;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A second place in a queue of due timers, ahead of a pass that is amid some key's backlog. It
 * reads over that backlog once, which is far quicker than running it, and then stays at the queue's
 * end until the pass is over. See journal/features/shared-watches.md.
 */
final class LookAhead {
  static final int PAGE = 2048;

  /** A key has a backlog if it has over a quarter of a page that others follow. */
  private static final int SHARE_OF_A_BACKLOG = 4;

  private static final int LEAST_BACKLOG = 32;

  private final Set<Key> backlogged = new HashSet<>();

  /** Null while it is off. */
  private byte @Nullable [] after;

  private long dueNanos;

  boolean isOn() {
    return after != null;
  }

  byte @Nullable [] after() {
    return after;
  }

  /** Returns when it is to read again. */
  long dueNanos() {
    return dueNanos;
  }

  /** Hears of the pass's own page. */
  void passCameTo(TimerQuery.Page page) {
    if (page.next() == null) {
      after = null;
      backlogged.clear();
    } else if (after == null && noteBacklogs(page)) {
      after = page.next();
    }
  }

  /** Takes its next page, and returns the timers in it of keys that have no backlog. */
  List<Timer> othersIn(TimerQuery.Page page, long nowNanos) {
    if (page.next() == null) {
      dueNanos = nowNanos + Tuning.DUE_POLL_NANOS;
    } else {
      noteBacklogs(page);
      after = page.next();
    }
    return page.timers().stream().filter(timer -> !backlogged.contains(timer.key())).toList();
  }

  private boolean noteBacklogs(TimerQuery.Page page) {
    int most = Math.max(LEAST_BACKLOG, page.timers().size() / SHARE_OF_A_BACKLOG);
    Map<Key, Integer> counts = new HashMap<>();
    for (Timer timer : page.timers()) {
      if (counts.merge(timer.key(), 1, Integer::sum) > most) {
        backlogged.add(timer.key());
      }
    }
    return !backlogged.isEmpty();
  }
}
