package dev.leasehold.internal.codec;

import dev.leasehold.Codec;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /** Returns the names of the fields that this build has for each type, by that type's name. */
  default Map<String, List<String>> fieldsByType() {
    return DeclaredTypes.fieldsOfClasses(this);
  }

  /** Returns how each field is encoded, by its path, unless the bytes show that themselves. */
  default Map<String, String> encodings() {
    return Map.of();
  }

  /**
   * Returns what a value has set in some fields, once for each object. A codec that cannot look for
   * them returns all of the value.
   */
  default List<Setting> settings(byte[] bytes, Collection<String> fields) {
    return List.of(new Setting("", HexFormat.of().formatHex(bytes)));
  }

  /** Encodes a value, whatever this process has read. */
  byte[] write(V value);

  @Override
  default byte[] encode(V value) {
    OutdatedTypes.requireNoneIn(this);
    return write(value);
  }

  @Override
  default V decode(byte[] bytes) {
    ShownArguments.Reader stored = ShownArguments.readerOf(bytes);
    if (stored != null) {
      return Objects.requireNonNull(stored.read(this));
    }
    Reading<V> reading = read(bytes, false);
    UnknownFields unknown = reading.unknown();
    if (unknown != null && !OwnCodecs.take(unknown)) {
      OutdatedTypes.decoded(unknown);
    }
    return reading.value();
  }

  /** The object does not show it, so this is true of all once {@link #decode} has met one. */
  @Override
  default boolean hasUnknownFields(V decoded) {
    return OutdatedTypes.anyDecodedIn(this);
  }

  @Override
  default boolean keepsUnknownFields() {
    return true;
  }
}
