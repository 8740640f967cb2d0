package dev.leasehold;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One page of a table's keys. It may be short, or even empty, before the end.
 *
 * @param next what to pass as {@code after} for the next page, in any process and at any later
 *     time; null after the last page
 */
public record Page<T>(List<T> items, @Nullable String next) {
  /** A key that {@link Table#scan} found. */
  public interface Item<V> {
    /** Returns the key. */
    String key();

    /**
     * Decodes the value.
     *
     * @throws CodecException if the stored bytes cannot be decoded; other items are not affected
     */
    V value();

    /** Returns when the key expires, or nothing if it is permanent. */
    default Optional<Instant> expiresAt() {
      return Optional.empty();
    }
  }
}
