package dev.leasehold.server.store;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;

/** Which column family has which keys, at one moment. It never changes. */
final class FamilyMap {
  /** The family of every key that is in no other. */
  final ColumnFamilyHandle shared;

  private final NavigableMap<byte[], Family> byStart = new TreeMap<>(Arrays::compareUnsigned);

  FamilyMap(ColumnFamilyHandle shared, Collection<Family> families) {
    this.shared = shared;
    families.forEach(family -> byStart.put(family.range().from(), family));
  }

  /** Returns the periods' families, in the order of their keys. */
  Collection<Family> all() {
    return byStart.values();
  }

  /** Returns the family of a key's period, or null if the shared one has the key. */
  @Nullable Family ownOf(byte[] key) {
    Map.Entry<byte[], Family> below = byStart.floorEntry(key);
    return below != null && below.getValue().range().contains(key) ? below.getValue() : null;
  }

  ColumnFamilyHandle handleOf(byte[] key) {
    Family own = ownOf(key);
    return own == null ? shared : own.handle();
  }

  /** Returns the next key above this one at which the family changes, or null if there is none. */
  byte @Nullable [] endOfStretch(byte[] key) {
    Family own = ownOf(key);
    return own == null ? byStart.higherKey(key) : own.range().to();
  }

  List<Family> overlapping(Database.Range range) {
    return all().stream().filter(family -> family.range().overlaps(range)).toList();
  }
}
