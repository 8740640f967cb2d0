package dev.leasehold.internal.history;

import dev.leasehold.History;
import dev.leasehold.Limits;
import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistoryQuery.Page;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers one question about a key's past, from pages of its records. The store finds records only
 * by their id, so a time is found by halving the key's versions.
 */
public final class KeyPast {
  private static final int PAGE_RECORDS = 256;

  /** A record, with the values on both sides of its write. */
  public record Write(HistoryRecord record, Value before, Value after) {}

  /** Some writes, the newest first. {@code next} is null if there is no older one. */
  public record Writes(
      List<Write> writes, long version, long sinceMillis, History.@Nullable Id next) {}

  /** A value that the key had. The writes from {@code end} up came after it. */
  public record Moment(Value value, History.Id end) {}

  private final Key key;
  private final Function<HistoryQuery, Page> store;
  private final long nowMillis;
  private long era;

  /** From when the history is whole, by all the pages that have come. */
  private long sinceMillis;

  public KeyPast(Key key, Function<HistoryQuery, Page> store, long nowMillis) {
    this.key = key;
    this.store = store;
    this.nowMillis = nowMillis;
  }

  /** Returns the newest writes, or those before an id. */
  public Writes list(History.@Nullable Id before, int limit) {
    Page newest = read(null, before == null ? limit : 1);
    Walk walk = before == null ? walk(newest) : walkFrom(before, newest);
    List<Write> writes = new ArrayList<>();
    History.Id last = null;
    for (long bytes = 0;
        writes.size() < limit && bytes < Limits.MAX_TRANSACTION_BYTES && walk.peek() != null; ) {
      Write write = walk.next();
      writes.add(write);
      last = write.record.id();
      bytes += write.before.size() + write.record.bytes();
    }
    return new Writes(writes, row(newest).version(), sinceMillis, walk.hasMore() ? last : null);
  }

  /** Returns what the last write up to a time left, even if that had expired by then. */
  public Moment at(long millis) {
    Page newest = read(null, PAGE_RECORDS);
    requireReaches(millis);
    List<HistoryRecord> records = newest.records();
    if (records.isEmpty() || records.get(0).timeMillis() <= millis) {
      return new Moment(
          Value.of(row(newest).value()), new History.Id(row(newest).version() + 1, 0));
    }
    HistoryRecord oldest = records.get(records.size() - 1);
    Walk walk = walk(newest);
    if (newest.more() && oldest.timeMillis() > millis) {
      History.Id last = endOfFirstCommitAfter(millis, oldest.id());
      // An erasure may have misled the search, so no page from before it is used again.
      walk = walkFrom(new History.Id(last.version(), last.index() + 1), read(null, 1));
    }
    Write later = null;
    for (HistoryRecord next = walk.peek();
        next != null && next.timeMillis() > millis;
        next = walk.peek()) {
      later = walk.next();
    }
    requireReaches(millis);
    if (later == null || walk.wasCutShort()) {
      return at(millis);
    }
    if (later.record.kind() == History.Kind.ERASE) {
      throw new IllegalArgumentException(
          "%s was erased at %s, with all of its history before that"
              .formatted(key, Instant.ofEpochMilli(later.record.timeMillis())));
    }
    return new Moment(later.before, later.record.id());
  }

  private void requireReaches(long millis) {
    if (millis < sinceMillis) {
      throw new IllegalArgumentException(
          "The history of %s reaches back to %s, not to %s"
              .formatted(key, Instant.ofEpochMilli(sinceMillis), Instant.ofEpochMilli(millis)));
    }
  }

  /** Returns a write after a time in the first commit that has one, given any such write. */
  private History.Id endOfFirstCommitAfter(long millis, History.Id known) {
    long low = 0;
    History.Id high = known;
    while (low < high.version()) {
      long middle = (low + high.version()) >>> 1;
      List<HistoryRecord> last = read(new History.Id(middle + 1, 0), 1).records();
      if (last.isEmpty() || last.get(0).timeMillis() <= millis) {
        low = middle + 1;
      } else {
        high = last.get(0).id();
      }
    }
    return high;
  }

  /** Starts ever further ahead of an id, until a whole value lies on the way to it. */
  private Walk walkFrom(History.Id before, Page newest) {
    for (long ahead = 1; ahead < row(newest).version() - before.version(); ahead *= 8) {
      Walk walk = walk(read(new History.Id(before.version() + ahead + 1, 0), PAGE_RECORDS));
      if (walk.skipTo(before) || walk.peek() == null) {
        return walk;
      }
    }
    Walk walk = walk(newest);
    walk.skipTo(before);
    return walk;
  }

  private Walk walk(Page first) {
    return new Walk(key, first, before -> read(before, PAGE_RECORDS));
  }

  private Page read(History.@Nullable Id before, int limit) {
    Page page = store.apply(new HistoryQuery(key, before, limit));
    HistorySetting setting = page.setting();
    if (!setting.isOn()) {
      throw new IllegalStateException("Table '" + key.table() + "' keeps no history");
    } else if (era != 0 && era != setting.era()) {
      throw new NotAppliedException("The history of " + key + " was discarded while it was read");
    }
    era = setting.era();
    long beganMillis =
        setting.sinceMillis() == HistorySetting.NOT_YET ? nowMillis : setting.sinceMillis();
    // The horizon is by the store's clock, which may be behind the one that dates the records.
    long keptMillis = Math.max(page.horizonMillis(), nowMillis - setting.keepMillis());
    sinceMillis = Math.max(sinceMillis, Math.max(beganMillis, keptMillis));
    return page;
  }

  private static Row row(Page newest) {
    return Objects.requireNonNull(newest.reading()).row();
  }
}
