package dev.leasehold.internal.api;

import dev.leasehold.Page;
import dev.leasehold.internal.value.ExpiryHeader;
import dev.leasehold.internal.value.Value;
import java.time.Instant;
import java.util.Optional;

/** Holds bytes until it is asked, so that one bad value spoils no page. */
final class ScannedItem<V> implements Page.Item<V> {
  private final String key;
  private final byte[] bytes;
  private final TableCalls<V> calls;

  ScannedItem(String key, byte[] bytes, TableCalls<V> calls) {
    this.key = key;
    this.bytes = bytes;
    this.calls = calls;
  }

  @Override
  public String key() {
    return key;
  }

  @Override
  public V value() {
    return calls.decode(key, Value.of(bytes));
  }

  @Override
  public Optional<Instant> expiresAt() {
    long millis = ExpiryHeader.millis(bytes);
    return millis == ExpiryHeader.NEVER
        ? Optional.empty()
        : Optional.of(Instant.ofEpochMilli(millis));
  }

  @Override
  public String toString() {
    return key;
  }
}
