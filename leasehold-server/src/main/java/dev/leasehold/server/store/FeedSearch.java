package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.server.store.FeedLayout.Place;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one page of a feed. It is made on the role's thread, and run off it. */
final class FeedSearch {
  /** How many entries of other ranges, or of erased keys, a page may pass over in a period. */
  private static final int MOST_PASSED = 4000;

  private final FeedQuery query;
  private final long to;
  private final int part;
  private final HistorySetting setting;
  private final List<Long> periods;
  private final long drops;
  private final long newestMember;
  private final boolean mayHaveMarks;
  private final boolean missed;
  private final Place start;
  private final Place present;

  private final List<Found> found = new ArrayList<>();

  /** The page has all entries from its start up to here. */
  private Place end;

  private record Found(Place place, FeedQuery.Entry entry) {}

  /**
   * A reader's cursor.
   *
   * @param next the first place that it has not read
   * @param drops the feed's {@link TableHistory#drops} when it read. If nothing had ever been filed
   *     at its shard, a {@link #quietMark} stands for that 0.
   * @param newestMember the shard's {@link Arrivals#newestMember} then
   */
  private record Cursor(Place next, long drops, long newestMember) {
    private static final int VERSION = 1;
    private static final int BYTES = 1 + 3 * Long.BYTES + Integer.BYTES;

    /** Returns null if these bytes are not a cursor of this store's. */
    static @Nullable Cursor of(byte[] bytes) {
      if (bytes.length != BYTES || bytes[0] != VERSION || bytes[1] < 0) {
        return null;
      }
      Buffer in = new Buffer(bytes).skipBytes(1);
      return new Cursor(
          new Place(in.readLong(), Integer.toUnsignedLong(in.readInt())),
          in.readLong(),
          in.readLong());
    }

    byte[] toBytes() {
      ByteBuffer out = ByteBuffer.allocate(BYTES).put((byte) VERSION);
      return out.putLong(next.serial())
          .putInt((int) next.position())
          .putLong(drops)
          .putLong(newestMember)
          .array();
    }
  }

  /** Takes the end of the query's range, as far as this shard has it. */
  FeedSearch(FeedQuery query, long to, Summary summary, boolean mayHaveMarks) {
    HistoryTables tables = summary.history;
    TableHistory feed = tables.of(query.feed());
    this.query = query;
    this.to = to;
    this.part = Feeds.partOf(query.from());
    this.setting = feed.setting();
    this.newestMember = tables.arrivals().newestMember();
    boolean isQuiet = newestMember == 0 && feed.drops() == 0 && feed.periodsFrom(part, 0).isEmpty();
    // A backup could yet be loaded into a shard that is unused.
    boolean isMarked = isQuiet && summary.used() && summary.fence.isSet();
    this.drops = isMarked ? quietMark(summary) : feed.drops();
    this.mayHaveMarks = mayHaveMarks;
    this.present = new Place(tables.lastSerial() + 1, 0);
    this.end = present;
    byte[] after = query.after();
    Cursor cursor = after == null ? new Cursor(Place.FIRST, drops, newestMember) : Cursor.of(after);
    if (query.limit() == 0 || !setting.isOn()) {
      start = present;
      missed = false;
    } else if (cursor == null) {
      start = Place.FIRST;
      missed = true;
    } else if (cursor.next.compareTo(furthestFor(cursor, tables)) > 0) {
      // The shard has gone back to an older disk.
      start = furthestFor(cursor, tables);
      missed = true;
    } else {
      // A move that a release before 0.11.0 applied has left no beginning, but only the mark.
      boolean precedesArrivals =
          cursor.drops == quietMark(summary) && tables.arrivals().areAllKept(query.from(), to);
      Place least =
          precedesArrivals
              ? furthestFor(cursor, tables)
              : new Place(tables.arrivals().beginningOf(query.from(), to), 0);
      start = least.compareTo(cursor.next) > 0 ? least : cursor.next;
      missed = cursor.drops != drops && feed.hasDroppedFrom(part, start.serial());
    }
    this.periods = feed.periodsFrom(part, start.serial());
  }

  /**
   * Returns what tells that a cursor is older than all of its range's {@link Arrivals}. It names
   * the coordinator, since a restored cluster has entries that its arrivals lack. Being negative,
   * it equals no number of drops, so 0.9.0 treats it as it does 0.
   */
  private static long quietMark(Summary summary) {
    return summary.fence.get().coordinator() | Long.MIN_VALUE;
  }

  /** Returns the first place that a cursor cannot have passed in this shard's present history. */
  private Place furthestFor(Cursor cursor, HistoryTables tables) {
    long unseen = tables.arrivals().firstSerialAfter(cursor.newestMember, query.from(), to);
    return new Place(Math.min(present.serial(), unseen), 0);
  }

  /** Whether the page is known to be empty, so that {@link #page} needs no {@link #run}. */
  boolean isAtEnd() {
    return periods.isEmpty();
  }

  /** After a move, one period's serials may overlap the next one's, so each is looked at. */
  void run(Storage.Sorted records) {
    for (long period : periods) {
      Room room = new Room();
      records.forEach(
          FeedLayout.entriesFrom(setting, period, part, start),
          FeedLayout.entriesFrom(setting, period, part, end),
          record -> take(record, period, room, records));
    }
    found.sort(Comparator.comparing(Found::place));
  }

  private boolean take(Entry record, long period, Room room, Storage.Sorted records) {
    Place place = Place.of(record.key());
    if (room.isUsedUp()) {
      end = place;
      return false;
    }
    Key key = FeedLayout.keyIn(record.key());
    long version = FeedLayout.versionOf(record.key());
    if (place.position() < query.from()
        || place.position() >= to
        || isErased(key, version, records)) {
      room.passed++;
    } else {
      FeedQuery.Entry entry =
          new FeedQuery.Entry(key, version, FeedDeltas.bodyOf(record, setting, period, records));
      room.fill(entry);
      found.add(new Found(place, entry));
    }
    return true;
  }

  private boolean isErased(Key key, long version, Storage.Sorted records) {
    byte[] mark = mayHaveMarks ? records.get(ErasureMarks.of(key)) : null;
    return mark != null && version < Records.numberIn(mark);
  }

  FeedQuery.Page page() {
    List<FeedQuery.Entry> entries = new ArrayList<>();
    Room room = new Room();
    for (int i = 0; i < found.size() && found.get(i).place.compareTo(end) < 0; i++) {
      if (room.isUsedUp()) {
        end = found.get(i).place;
      } else {
        room.fill(found.get(i).entry);
        entries.add(found.get(i).entry);
      }
    }
    byte[] next = new Cursor(end, drops, newestMember).toBytes();
    byte[] first =
        entries.isEmpty() ? next : new Cursor(found.get(0).place, drops, newestMember).toBytes();
    return new FeedQuery.Page(setting, to, entries, first, next, !end.equals(present), missed);
  }

  /** What a page has used of its bounds. */
  private final class Room {
    int entries;
    long bytes;
    int passed;

    void fill(FeedQuery.Entry entry) {
      entries++;
      bytes += entry.key().name().length() + entry.body().length;
    }

    boolean isUsedUp() {
      return entries >= query.limit() || bytes >= FeedQuery.PAGE_BYTES || passed >= MOST_PASSED;
    }
  }
}
