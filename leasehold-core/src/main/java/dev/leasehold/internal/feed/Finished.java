package dev.leasehold.internal.feed;

import dev.leasehold.internal.history.FeedBody;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.FeedQuery;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The items beyond a cursor that a handler has finished. A store's cursor passes only whole pages,
 * and one page can take thousands of calls. An entry is known by a digest of what makes its items'
 * ids, since a page that is read again may have other bounds, or have lost an erased key.
 */
public final class Finished {
  static final Finished NOTHING = new Finished(new TreeMap<>());

  /** Stands for the number of an entry's items. */
  static final int ALL = Integer.MAX_VALUE;

  private final SortedMap<Long, Integer> itemsByEntry;

  private Finished(SortedMap<Long, Integer> itemsByEntry) {
    this.itemsByEntry = itemsByEntry;
  }

  boolean isEmpty() {
    return itemsByEntry.isEmpty();
  }

  /** Returns how many of an entry's first items are finished. */
  int itemsOf(FeedQuery.Entry entry) {
    return isEmpty() ? 0 : itemsByEntry.getOrDefault(digestOf(entry), 0);
  }

  /** Adds a page's first {@code whole} entries, and the first items of the next. */
  Finished with(List<FeedQuery.Entry> page, int whole, int items) {
    SortedMap<Long, Integer> more = new TreeMap<>(itemsByEntry);
    page.subList(0, whole).forEach(entry -> more.put(digestOf(entry), ALL));
    if (items > 0) {
      more.merge(digestOf(page.get(whole)), items, Math::max);
    }
    return new Finished(more);
  }

  /** Returns what is left for the cursor that follows a page. */
  Finished beyond(FeedQuery.Page page) {
    if (isEmpty() || !page.more()) {
      return NOTHING;
    }
    SortedMap<Long, Integer> rest = new TreeMap<>(itemsByEntry);
    page.entries().forEach(entry -> rest.remove(digestOf(entry)));
    return new Finished(rest);
  }

  private static long digestOf(FeedQuery.Entry entry) {
    byte[] name =
        Wire.toBytes(
            out -> {
              Encodings.putKey(out, entry.key());
              out.writeLong(entry.version()).writeLong(FeedBody.millisOf(entry));
            });
    UUID digest = UUID.nameUUIDFromBytes(name);
    return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
  }

  void put(Buffer out) {
    Wire.putNumber(out, itemsByEntry.size());
    itemsByEntry.forEach((digest, items) -> out.writeLong(digest).writeInt(items));
  }

  static Finished get(Buffer in) {
    SortedMap<Long, Integer> itemsByEntry = new TreeMap<>();
    for (long left = Wire.getNumber(in); left > 0; left--) {
      itemsByEntry.put(in.readLong(), in.readInt());
    }
    return new Finished(itemsByEntry);
  }
}
