package dev.leasehold.server.store;

import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Key;
import dev.leasehold.store.Timer;
import dev.leasehold.store.TimerQuery;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads one page of timers, off the role's thread. */
final class TimerSearch {
  /** How many timers of other ranges, or hidden ones, a page may pass over. */
  private static final int MOST_PASSED = 20_000;

  /** The gaps that it has found. */
  final Map<byte[], byte[]> gaps = new TreeMap<>(Arrays::compareUnsigned);

  private final Storage.Sorted records;
  private final ErasedTimers erased;
  private final int limit;
  private final List<Timer> timers = new ArrayList<>();
  private long bytes;
  private int passed;

  /** The least key that is above every record that it has looked at. */
  private byte[] unseen = {};

  /** The key of the last such record, once another has been seen for which there is no room. */
  private byte @Nullable [] stoppedAfter;

  TimerSearch(Storage.Sorted records, ErasedTimers erased, int limit) {
    this.erased = erased;
    this.records = records;
    this.limit = limit;
  }

  TimerQuery.Page ofKey(TimerQuery.OfKey query) {
    byte[] prefix = TimerLayout.namesOf(query.key());
    byte[] end = TimerLayout.endOf(prefix);
    unseen = startOf(query, prefix, prefix);
    if (TimerGaps.isBelow(unseen, end)) {
      records.forEach(
          unseen,
          end,
          record -> takeNamed(query.key(), TimerLayout.nameIn(record.key(), prefix), record));
    }
    return page(prefix);
  }

  private boolean takeNamed(Key key, String name, Entry record) {
    if (!goesOnTo(record)) {
      return false;
    }
    if (erased.hides(key, record.value())) {
      passed++;
      return true;
    }
    byte[] queueKey = TimerLayout.Named.of(record.value()).queueKey(key, name);
    add(queueKey, Objects.requireNonNull(records.get(queueKey), "The storage has lost a timer"));
    return true;
  }

  /** Reads the stretches of a queue that lie between the known gaps. */
  TimerQuery.Page due(
      TimerQuery.Due query, LongPredicate isOwn, NavigableMap<byte[], byte[]> known) {
    byte[] prefix = TimerLayout.queueOf(query.failing());
    byte[] end = TimerLayout.queueFrom(query.failing(), Math.max(-1, query.untilMillis()) + 1);
    LongPredicate wanted =
        isOwn.and(position -> position >= query.fromPosition() && position < query.toPosition());
    unseen = startOf(query, prefix, TimerLayout.queueFrom(query.failing(), 0));
    for (byte[] from = unseen; stoppedAfter == null && TimerGaps.isBelow(from, end); ) {
      Map.Entry<byte[], byte[]> gap = known.floorEntry(from);
      if (gap != null && TimerGaps.isBelow(from, gap.getValue())) {
        from = gap.getValue();
      } else {
        byte[] nextGap = known.higherKey(from);
        byte[] to = nextGap != null && TimerGaps.isBelow(nextGap, end) ? nextGap : end;
        records.forEach(from, to, record -> takeQueued(record, wanted));
        from = to;
      }
    }
    if (stoppedAfter == null) {
      noteGapUpTo(end);
    }
    return page(prefix);
  }

  private boolean takeQueued(Entry record, LongPredicate wanted) {
    noteGapUpTo(record.key());
    if (!goesOnTo(record)) {
      return false;
    }
    Key key = TimerLayout.keyIn(record.key());
    if (wanted.test(key.position()) && !isHidden(key, record.key())) {
      add(record.key(), record.value());
    } else {
      passed++;
    }
    return true;
  }

  private boolean isHidden(Key key, byte[] queueKey) {
    return erased.versionOf(key) != 0
        && erased.hides(key, records.get(TimerLayout.nameKeyOf(queueKey)));
  }

  private void noteGapUpTo(byte[] key) {
    if (TimerGaps.isBelow(unseen, key)) {
      long millis = TimerLayout.dueMillisOf(key) - TimerLayout.dueMillisOf(unseen);
      if (Long.compareUnsigned(millis, TimerGaps.SHORTEST_MILLIS) >= 0) {
        gaps.put(unseen, key);
      }
    }
  }

  private boolean goesOnTo(Entry record) {
    if (timers.size() >= limit || bytes >= TimerQuery.PAGE_BYTES || passed >= MOST_PASSED) {
      stoppedAfter = Arrays.copyOf(unseen, unseen.length - 1);
      return false;
    }
    unseen = record.nextKey();
    return true;
  }

  private void add(byte[] queueKey, byte[] content) {
    Timer timer = TimerLayout.timerOf(queueKey, content);
    timers.add(timer);
    bytes += timer.bytes();
  }

  private TimerQuery.Page page(byte[] prefix) {
    return new TimerQuery.Page(
        timers,
        stoppedAfter == null
            ? null
            : Arrays.copyOfRange(stoppedAfter, prefix.length, stoppedAfter.length));
  }

  private static byte[] startOf(TimerQuery query, byte[] prefix, byte[] first) {
    byte[] after = query.after();
    byte[] start = after == null ? first : joined(prefix, Arrays.copyOf(after, after.length + 1));
    // A cursor of the caller's own making may be too short to hold a time.
    return Arrays.copyOf(start, Math.max(start.length, first.length));
  }

  private static byte[] joined(byte[] prefix, byte[] rest) {
    return ByteBuffer.allocate(prefix.length + rest.length).put(prefix).put(rest).array();
  }
}
