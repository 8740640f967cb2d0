package dev.leasehold.internal.member;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parts of the store that can fail alone. Any store but the bundled one is a single shard. */
public final class Shards {
  private @Nullable Supplier<RangeMap> source;
  private volatile @Nullable RangeMap map;
  private int count = 1;

  /** Goes by the bundled store's map from now on. */
  public void follow(Supplier<RangeMap> newest) {
    source = newest;
  }

  public boolean areBundled() {
    return source != null;
  }

  /** Returns the number of the shard that is believed to have a key. */
  public int of(Key key) {
    count();
    return lastKnownOf(key);
  }

  /** As {@link #of}, by the map that the engine has last used. Any thread may ask. */
  public int lastKnownOf(Key key) {
    RangeMap known = map;
    return known == null || count == 1 ? 0 : known.groupOf(key);
  }

  /** Returns the shards that are believed to have the positions from one up to another. */
  public List<Integer> between(long from, long to) {
    count();
    RangeMap known = map;
    return known == null || count == 1 ? List.of(0) : known.owners(from, to);
  }

  /** Returns the number of the shard that is believed to have a position. */
  public int at(long position) {
    return between(position, position + 1).get(0);
  }

  /** Returns the first position after this one that is believed to be in another shard. */
  public long borderAfter(long position) {
    count();
    RangeMap known = map;
    List<RangeMap.Range> ranges = known == null ? List.of() : known.ranges();
    return ranges.stream()
        .mapToLong(RangeMap.Range::start)
        .filter(start -> start > position)
        .findFirst()
        .orElse(RangeMap.SPACE);
  }

  @SuppressWarnings("ReferenceEquality") // An equal map is only counted again.
  public int count() {
    RangeMap newest = source == null ? null : source.get();
    if (newest != null && newest != map) {
      count = newest.owners().size();
      map = newest;
    }
    return count;
  }
}
