package dev.leasehold.internal.member;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.store.Key;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parts of the store that can fail alone. Any store but the bundled one is a single shard. */
public final class Shards {
  private @Nullable Supplier<RangeMap> source;
  private @Nullable RangeMap map;
  private int count = 1;

  /** Goes by the bundled store's map from now on. */
  public void follow(Supplier<RangeMap> newest) {
    source = newest;
  }

  /** Returns the number of the shard that is believed to have a key. */
  public int of(Key key) {
    return count() == 1 || map == null ? 0 : map.groupOf(key);
  }

  @SuppressWarnings("ReferenceEquality") // An equal map is only counted again.
  public int count() {
    RangeMap newest = source == null ? null : source.get();
    if (newest != null && newest != map) {
      map = newest;
      count = newest.owners().size();
    }
    return count;
  }
}
