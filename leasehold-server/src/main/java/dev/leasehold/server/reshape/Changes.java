package dev.leasehold.server.reshape;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The records that have changed during a copy and have not been sent since: the newest of each. */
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

  /** Removes and returns the first changes before the frontier, if there is one. */
  List<Item> take(byte @Nullable [] frontier, long mostBytes) {
    List<Item> taken = new ArrayList<>();
    Iterator<Item> all = (frontier == null ? items : items.headMap(frontier)).values().iterator();
    for (long left = mostBytes; left > 0 && all.hasNext(); all.remove()) {
      Item item = all.next();
      taken.add(item);
      left -= item.bytes();
      bytes -= item.bytes();
    }
    return taken;
  }

  void forgetFrom(byte[] frontier) {
    SortedMap<byte[], Item> rest = items.tailMap(frontier);
    bytes -= rest.values().stream().mapToLong(Item::bytes).sum();
    rest.clear();
  }
}
