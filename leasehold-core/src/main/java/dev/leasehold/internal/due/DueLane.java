package dev.leasehold.internal.due;

import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import dev.leasehold.store.Timer;
import dev.leasehold.store.TimerQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the due timers of one range of keys from one of the store's two queues, and keeps a limited
 * number of them under way. Each pass starts at the earliest, since a timer may be set for the
 * past, and one whose run was lost is still there. While a pass is amid one key's backlog, a {@link
 * LookAhead} finds the other keys' timers behind it.
 */
final class DueLane extends dev.leasehold.internal.member.Timer {
  private static final int PAGE = 256;

  /** How many runs it keeps under way, not counting those that wait for something, as a lease. */
  private static final int WINDOW = 128;

  /** Runs that start together make one long turn at each owner, for which other calls wait. */
  private static final long START_GAP_NANOS = 80_000;

  private static final long MOST_BYTES_UNDER_WAY = 8 << 20;

  /** About the heap that a run takes, besides its timer. */
  private static final int RUN_BYTES = 1024;

  /** The positions from {@code from} up to {@code to}, which lie in one sector and one shard. */
  record Range(int sector, long from, long to, boolean failing) {}

  record Id(Key key, String name, long token) {}

  final Range range;

  private final Context context;
  private final BiConsumer<Timer, Runnable> starter;
  private final Queue<Timer> unstarted = new ArrayDeque<>();

  /** What the look-ahead has found. These start first, and the backlog leaves them a window. */
  private final Queue<Timer> passing = new ArrayDeque<>();

  private final LookAhead ahead = new LookAhead();

  /** When each run that counts against the window began, the oldest first. */
  private final Map<Id, Long> young = new LinkedHashMap<>();

  /** What must not be started again. The page that is on its way may show those that have ended. */
  private final Set<Id> taken = new HashSet<>();

  private final List<Id> ended = new ArrayList<>();
  private long bytesUnderWay;
  private @Nullable Call reading;
  private long readNanos;
  private byte @Nullable [] after;
  private long untilMillis;
  private long nextPassNanos;
  private long nextStartNanos;
  private long lateMillis;
  private boolean stopped;

  /** {@code starter} runs a timer, and then the action, whatever has become of the run. */
  DueLane(Context context, Range range, BiConsumer<Timer, Runnable> starter) {
    this.context = context;
    this.range = range;
    this.starter = starter;
    context.timers.set(this, context.now());
  }

  /** Starts no more. */
  void stop() {
    stopped = true;
    context.timers.cancel(this);
    if (reading != null) {
      reading.cancel();
    }
  }

  /** Whether its read is overdue, though the shard answers others. */
  boolean isPassedOver() {
    return reading != null
        && context.now() - readNanos > Tuning.STUCK_STORE_NANOS
        && context.reach.heardSince(shard(), readNanos + Tuning.SLOW_SERVER_NANOS);
  }

  /** Says again that its read is out, since any other answer has settled the shard's account. */
  void remind() {
    if (reading != null) {
      context.reach.awaits(shard(), readNanos);
    }
  }

  private int shard() {
    return context.shards.at(range.from);
  }

  /** Returns how overdue the earliest timer of its last page was. */
  long lateMillis() {
    return lateMillis;
  }

  @Override
  protected void due(long nowNanos) {
    Iterator<Long> oldest = young.values().iterator();
    while (oldest.hasNext() && nowNanos - oldest.next() > Tuning.YOUNG_RUN_NANOS) {
      oldest.remove();
    }
    while (hasRoomToStart() && nextStartNanos <= nowNanos) {
      nextStartNanos =
          Math.max(nextStartNanos, nowNanos - Tuning.FIRST_PAUSE_NANOS) + START_GAP_NANOS;
      start((passing.isEmpty() ? unstarted : passing).remove(), nowNanos);
    }
    boolean wantsPage = reading == null && unstarted.size() <= WINDOW;
    if (wantsPage && (after != null || nowNanos >= nextPassNanos)) {
      read(nowNanos);
    } else if (wantsPage) {
      context.timers.setBy(this, nextPassNanos);
    }
    lookAheadIfDue(nowNanos);
    if (hasUnstarted()) {
      context.timers.setBy(
          this, hasRoomToStart() ? nextStartNanos : nowNanos + Tuning.DUE_POLL_NANOS);
    }
  }

  private boolean hasRoomToStart() {
    return hasUnstarted()
        && young.size() < (passing.isEmpty() ? WINDOW : 2 * WINDOW)
        && bytesUnderWay < MOST_BYTES_UNDER_WAY;
  }

  private boolean hasUnstarted() {
    return !unstarted.isEmpty() || !passing.isEmpty();
  }

  private void start(Timer timer, long nowNanos) {
    Id id = idOf(timer);
    long bytes = RUN_BYTES + timer.bytes();
    young.put(id, nowNanos);
    bytesUnderWay += bytes;
    starter.accept(
        timer,
        () -> {
          young.remove(id);
          ended.add(id);
          bytesUnderWay -= bytes;
          if (!stopped && hasUnstarted()) {
            context.timers.setBy(this, context.now());
          }
        });
  }

  private void read(long nowNanos) {
    if (after == null) {
      // All lanes begin their passes in one turn, so that they share a call to the store.
      long gapNanos = range.failing ? Tuning.FAILING_POLL_NANOS : Tuning.DUE_POLL_NANOS;
      nextPassNanos = (nowNanos / gapNanos + 1) * gapNanos;
      untilMillis = context.env.clock().expiryMillis();
    }
    read(untilMillis, after, PAGE, this::heard);
  }

  private void lookAheadIfDue(long nowNanos) {
    if (reading != null || !ahead.isOn() || passing.size() > WINDOW) {
      return;
    } else if (nowNanos < ahead.dueNanos()) {
      context.timers.setBy(this, ahead.dueNanos());
      return;
    }
    read(
        context.env.clock().expiryMillis(),
        ahead.after(),
        LookAhead.PAGE,
        page -> {
          take(ahead.othersIn(page, context.now()), passing);
          due(context.now());
        });
  }

  /** Only one read is out at a time, so that it shows no run that had ended before it. */
  private void read(
      long byMillis, byte @Nullable [] from, int limit, Consumer<TimerQuery.Page> then) {
    ended.forEach(taken::remove);
    ended.clear();
    readNanos = context.now();
    TimerQuery query =
        new TimerQuery.Due(range.failing, range.from, range.to, byMillis, from, limit);
    reading =
        context
            .store()
            .readTimers(
                query,
                page -> {
                  reading = null;
                  if (!stopped && !context.isAbandoned()) {
                    context.reach.heard(shard());
                    then.accept(page);
                  }
                });
    context.reach.awaits(shard(), readNanos);
  }

  private void take(List<Timer> timers, Queue<Timer> into) {
    for (Timer timer : timers) {
      if (taken.add(idOf(timer))) {
        into.add(timer);
      }
    }
  }

  private void heard(TimerQuery.Page page) {
    after = page.next();
    ahead.passCameTo(page);
    List<Timer> timers = page.timers();
    lateMillis =
        timers.isEmpty() ? 0 : context.env.clock().expiryMillis() - timers.get(0).dueMillis();
    take(timers, unstarted);
    context.timers.setBy(this, timers.isEmpty() && after == null ? nextPassNanos : context.now());
  }

  static Id idOf(Timer timer) {
    return new Id(timer.key(), timer.name(), timer.token());
  }
}
