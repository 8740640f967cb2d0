package dev.leasehold.server.store;

import dev.leasehold.internal.index.EntryMaker;
import dev.leasehold.server.index.LayeredIndex;
import dev.leasehold.store.Key;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The indexes of one table, which share the reading of each value. */
final class IndexedTable {
  private final List<LayeredIndex> indexes;
  private final EntryMaker maker;

  IndexedTable(List<LayeredIndex> indexes) {
    this.indexes = indexes;
    this.maker = new EntryMaker(indexes.stream().map(index -> index.definition).toList());
  }

  /** Hears a key's new value. */
  void put(Key key, byte @Nullable [] value) {
    byte[] name = key.name().getBytes(StandardCharsets.UTF_8);
    maker.read(value);
    for (int i = 0; i < indexes.size(); i++) {
      indexes.get(i).put(name, maker.sortKey(i), maker.expiresMillis());
    }
  }
}
