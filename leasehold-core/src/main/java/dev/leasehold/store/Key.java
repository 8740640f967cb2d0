package dev.leasehold.store;

import org.jspecify.annotations.Nullable;

/** A key and the table that it is in. */
public record Key(String table, String name) implements Comparable<Key> {
  /**
   * Returns which of {@code count} shards or partitions has this key. Stored data depends on it.
   */
  public int slot(int count) {
    return (int) ((position() * count) >>> 32);
  }

  /**
   * Returns the key's place among 2<sup>32</sup>, by which it is given to a shard and a partition.
   */
  public long position() {
    return (hashCode() * 0x9E3779B97F4A7C15L) >>> 32;
  }

  @Override
  public int compareTo(Key other) {
    int byTable = table.compareTo(other.table);
    return byTable != 0 ? byTable : name.compareTo(other.name);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && name.equals(key.name) && table.equals(key.table);
  }

  @Override
  public int hashCode() {
    return table.hashCode() * 0x01000193 + name.hashCode();
  }

  @Override
  public String toString() {
    return table + "/" + name;
  }
}
