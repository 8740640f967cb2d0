package dev.leasehold.internal.api;

import dev.leasehold.Page;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.value.ExpiryHeader;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.time.Instant;
import java.util.Optional;

/** Holds bytes until it is asked, so that one bad value spoils no page. */
final class ScannedItem<V> implements Page.Item<V> {
  private final String key;
  private final byte[] bytes;
  private final TableCalls<V> calls;
  private final Source source;

  ScannedItem(String key, byte[] bytes, TableCalls<V> calls) {
    this.key = key;
    this.bytes = bytes;
    this.calls = calls;
    source = calls.pastOf(new Key(calls.table.name, key));
  }

  @Override
  public String key() {
    return key;
  }

  @Override
  public V value() {
    return calls.decode(new Key(calls.table.name, key), Value.of(bytes), source);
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
