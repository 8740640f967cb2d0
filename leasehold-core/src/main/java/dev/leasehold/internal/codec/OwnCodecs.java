package dev.leasehold.internal.codec;

import dev.leasehold.Codec;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the unknown fields of a value that an application's codec decodes. That codec may wrap a
 * {@link Schema}, whose {@code decode} cannot know whether the program will be shown the value. So
 * it reports here, and the caller decides.
 */
public final class OwnCodecs {
  private static final ThreadLocal<List<UnknownFields>> FOUND = new ThreadLocal<>();

  private OwnCodecs() {}

  /** Decodes a value, and notes nothing in {@link OutdatedTypes} if the codec keeps such fields. */
  public static <V> Schema.Reading<V> read(Codec<V> codec, byte[] bytes) {
    if (!codec.keepsUnknownFields()) {
      return asked(codec, codec.decode(bytes));
    }
    List<UnknownFields> outer = FOUND.get();
    List<UnknownFields> found = new ArrayList<>(0);
    FOUND.set(found);
    V value;
    try {
      value = codec.decode(bytes);
    } finally {
      FOUND.set(outer);
    }
    if (found.isEmpty()) {
      return asked(codec, value);
    }
    return new Schema.Reading<>(value, found.stream().reduce(UnknownFields::and).orElseThrow());
  }

  private static <V> Schema.Reading<V> asked(Codec<V> codec, V value) {
    return new Schema.Reading<>(
        value, value != null && codec.hasUnknownFields(value) ? UnknownFields.in(value) : null);
  }

  /** Hands unknown fields to the {@link #read} under way, and returns whether there is one. */
  static boolean take(UnknownFields unknown) {
    List<UnknownFields> found = FOUND.get();
    return found != null && found.add(unknown);
  }
}
