package dev.leasehold.server.index;

import dev.leasehold.internal.index.EntryMaker;
import dev.leasehold.internal.index.SortedEntries;
import dev.leasehold.store.IndexQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The entries of the keys that were written in some stretch of time, and their journals. */
final class Overlay {
  /** The sort key of a key that has no entry. No query reaches it. */
  static final byte[] NONE = {(byte) 0xFF};

  final SortedEntries entries;

  /** Oldest first. There are several only after a restart. */
  final List<Run> journals;

  Overlay(long seed, List<Run> journals) {
    this.entries = new SortedEntries(seed);
    this.journals = journals;
  }

  void put(byte[] name, byte @Nullable [] sortKey, long expiresMillis) {
    byte[] key = sortKey == null ? NONE : sortKey;
    if (entries.put(name, key, expiresMillis)) {
      byte[] entry = EntryMaker.join(key, name);
      journals.get(0).append(entry, 0, entry.length, key.length, expiresMillis);
    }
  }

  /** Takes up a block of a journal. */
  void replay(Block block) {
    while (block.next()) {
      entries.put(block.name(), block.sortKey(), block.expiresMillis);
    }
  }

  /** Whether it has the last word on the key of a block's present entry. */
  boolean hides(Block block) {
    return entries.has(block.bytes, block.nameStart, block.end);
  }

  /** Reads a page of the entries whose names pass a test, or of all. */
  IndexQuery.Page page(IndexQuery query, @Nullable Predicate<byte[]> shown) {
    List<IndexQuery.Entry> found = new ArrayList<>();
    SortedEntries.Cursor at =
        query.backwards() ? entries.lower(query.to()) : entries.ceiling(query.from());
    byte[] last = null;
    for (int bytes = 0; at.hasEntry(); at.step(query.backwards() ? -1 : 1)) {
      byte[] entry = at.entry();
      if (!query.covers(entry)) {
        break;
      } else if (found.size() == query.limit() || bytes >= LayeredIndex.PAGE_BYTES) {
        return new IndexQuery.Page(IndexQuery.State.READY, found, last);
      }
      if (shown == null || shown.test(at.name())) {
        found.add(new IndexQuery.Entry(entry, at.number()));
      }
      last = entry;
      bytes += entry.length;
    }
    return new IndexQuery.Page(IndexQuery.State.READY, found, null);
  }
}
