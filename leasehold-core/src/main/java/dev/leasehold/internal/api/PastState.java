package dev.leasehold.internal.api;

import dev.leasehold.History;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A key at one point of its history. It holds bytes until it is asked, so that a value which this
 * build cannot decode spoils no page.
 *
 * @param end the writes from this id up came after it
 * @param name what the record of a restore calls it
 */
record PastState<V>(
    TableCalls<V> calls, Key key, Value stored, History.Id end, String name, Source source)
    implements History.State<V> {
  /** Makes one that has just been fetched. */
  PastState(TableCalls<V> calls, Key key, Value stored, History.Id end, String name) {
    this(calls, key, stored, end, name, calls.pastOf(key));
  }

  static <V> PastState<V> before(
      TableCalls<V> calls, Key key, Value stored, History.Id write, Source source) {
    return new PastState<>(calls, key, stored, write, "before " + write, source);
  }

  static <V> PastState<V> after(
      TableCalls<V> calls, Key key, Value stored, History.Id write, Source source) {
    History.Id end = new History.Id(write.version(), write.index() + 1);
    return new PastState<>(calls, key, stored, end, "after " + write, source);
  }

  @Override
  public @Nullable V value() {
    return calls.decode(key, stored, source);
  }

  @Override
  public byte @Nullable [] bytes() {
    byte[] bytes = stored.bare().bytes();
    return bytes == null ? null : bytes.clone();
  }

  @Override
  public Optional<Instant> expiresAt() {
    return stored.expires()
        ? Optional.of(Instant.ofEpochMilli(stored.expiresMillis()))
        : Optional.empty();
  }

  @Override
  public boolean precedes(History.Id id) {
    return id.compareTo(end) >= 0;
  }

  @Override
  public String toString() {
    return key + " " + name;
  }
}
