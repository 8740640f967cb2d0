package dev.leasehold.internal.inspect;

import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.store.Key;
import java.util.Comparator;

/**
 * What one key took in a second, as its owner counted.
 *
 * @param micros for which its functions ran at the owner, or had it reserved
 * @param bytes its value's size, once for each call that its owner's heap did not answer
 */
@Fixed
public record KeyRate(Key key, long local, long forwarded, long commits, long micros, long bytes) {
  /** What keys can be ranked by. */
  public enum Order {
    CALLS,
    TIME,
    BYTES;

    public long of(KeyRate rate) {
      return switch (this) {
        case CALLS -> rate.calls();
        case TIME -> rate.micros;
        case BYTES -> rate.bytes;
      };
    }

    public Comparator<KeyRate> hottestFirst() {
      return Comparator.comparingLong(this::of).reversed();
    }
  }

  public long calls() {
    return local + forwarded;
  }
}
