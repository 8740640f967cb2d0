package dev.leasehold.internal.api;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.store.Key;
import java.util.List;

/** Names for two copies of a key, far from it and from each other among the keys' positions. */
public final class FarKeys {
  private static final long THIRD = RangeMap.SPACE / 3;
  private static final long LEEWAY = RangeMap.SPACE / 64;

  private FarKeys() {}

  /** Returns two names in the key's table: the prefix and a number. Stored data depends on it. */
  public static List<String> from(Key key, String prefix) {
    return List.of(nameAt(key, prefix, THIRD), nameAt(key, prefix, 2 * THIRD));
  }

  private static String nameAt(Key key, String prefix, long distance) {
    long wanted = key.position() + distance;
    for (int number = 0; ; number++) {
      Key copy = new Key(key.table(), prefix + number);
      if (Math.floorMod(copy.position() - wanted, RangeMap.SPACE) < LEEWAY) {
        return copy.name();
      }
    }
  }
}
