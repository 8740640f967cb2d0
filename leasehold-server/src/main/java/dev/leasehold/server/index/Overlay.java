package dev.leasehold.server.index;

import dev.leasehold.internal.index.EntryMaker;
import dev.leasehold.internal.index.SortedEntries;
import dev.leasehold.internal.index.SortedEntries.Change;
import dev.leasehold.store.IndexQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The entries of the keys that were written in some stretch of time, and their journals. */
final class Overlay {
  /** The sort key of a key that has no entry. No query reaches it. */
  static final byte[] NONE = {(byte) 0xFF};

  /** Oldest first. There are several only after a restart. */
  final List<Run> journals;

  private final SortedEntries entries;

  /** Changes are sorted in together, or else when the entries are next read. */
  private final List<Change> waiting = new ArrayList<>();

  Overlay(long seed, List<Run> journals) {
    this.entries = new SortedEntries(seed);
    this.journals = journals;
  }

  void put(byte[] name, byte @Nullable [] sortKey, long expiresMillis) {
    waiting.add(new Change(name, sortKey == null ? NONE : sortKey, expiresMillis));
    if (waiting.size() == SortedEntries.AT_ONCE) {
      sortIn();
    }
  }

  /** Brings the entries and the journal up to date. */
  void sortIn() {
    if (!waiting.isEmpty()) {
      entries.putAll(waiting, this::record);
      waiting.clear();
    }
  }

  private void record(Change change) {
    byte[] key = Objects.requireNonNull(change.sortKey());
    byte[] entry = EntryMaker.join(key, change.name());
    journals.get(0).append(entry, 0, entry.length, key.length, change.number());
  }

  SortedEntries entries() {
    sortIn();
    return entries;
  }

  boolean isEmpty() {
    return waiting.isEmpty() && entries.size() == 0;
  }

  long heapBytes() {
    return entries.heapBytes();
  }

  /** Takes up a block of a journal. */
  void replay(Block block) {
    for (int first = 0; first < block.count(); first += SortedEntries.AT_ONCE) {
      entries.putAll(
          IntStream.range(first, Math.min(block.count(), first + SortedEntries.AT_ONCE))
              .mapToObj(i -> new Change(block.name(i), block.sortKey(i), block.expiresMillis(i)))
              .toList(),
          change -> {});
    }
  }

  /** Reads a page of the entries whose names pass a test, or of all. */
  IndexQuery.Page page(IndexQuery query, @Nullable Predicate<byte[]> shown) {
    sortIn();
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
