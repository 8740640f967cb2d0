package dev.leasehold.internal.codec;

import dev.leasehold.Codec;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * A codec that knows which types its values are made of, and which of them a decoding cut short.
 * The methods of {@link Codec} keep the rule of {@link OutdatedTypes} by themselves, since an
 * application's codec may wrap this one.
 */
public interface Schema<V> extends Codec<V> {
  /** A decoded value, and what its bytes hold beyond it, if anything. */
  record Reading<V>(V value, @Nullable UnknownFields unknown) {}

  /**
   * Decodes a value.
   *
   * @param checked an earlier reading has found that these bytes hold nothing unknown
   */
  Reading<V> read(byte[] bytes, boolean checked);

  /** Returns the classes or message types that a value can hold, its own included. */
  Collection<?> types();

  /** Whether one of those types is nested in the values, where {@link Contents} cannot find it. */
  default boolean isHiddenInside(Object type) {
    return false;
  }

  /** Encodes a value, whatever this process has read. */
  byte[] write(V value);

  @Override
  default byte[] encode(V value) {
    OutdatedTypes.requireNoneIn(this);
    var unused = PartialReads.check(value, Comparison.ALL_FIELDS);
    return write(value);
  }

  @Override
  default V decode(byte[] bytes) {
    Reading<V> reading = read(bytes, false);
    UnknownFields unknown = reading.unknown();
    if (unknown != null && !OwnCodecs.take(unknown)) {
      OutdatedTypes.add(unknown);
    }
    return reading.value();
  }

  /** The object does not show it, so this is true of all once {@link #decode} has met one. */
  @Override
  default boolean hasUnknownFields(V decoded) {
    return OutdatedTypes.anyIn(this);
  }

  @Override
  default boolean keepsUnknownFields() {
    return true;
  }
}
