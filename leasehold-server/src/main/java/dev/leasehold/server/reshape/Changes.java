package dev.leasehold.server.reshape;

import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;

/** The records that have changed during some of a copy: the newest of each. */
final class Changes {
  private final TreeMap<byte[], Item> items = new TreeMap<>(Arrays::compareUnsigned);
  private long bytes;

  void add(Item item) {
    Item older = items.put(item.key(), item);
    bytes += item.bytes() - (older == null ? 0 : older.bytes());
  }

  long bytes() {
    return bytes;
  }

  List<Item> inOrder() {
    return List.copyOf(items.values());
  }
}
