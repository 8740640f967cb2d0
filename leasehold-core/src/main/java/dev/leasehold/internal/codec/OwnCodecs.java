package dev.leasehold.internal.codec;

import dev.leasehold.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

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
    List<UnknownFields> found = new ArrayList<>(0);
    V value = collecting(found, () -> codec.decode(bytes));
    if (found.isEmpty()) {
      return asked(codec, value);
    }
    return new Schema.Reading<>(value, found.stream().reduce(UnknownFields::and).orElseThrow());
  }

  /** Runs code whose decodings the program is not shown unasked, and collects what they lack. */
  public static <T> T collecting(List<UnknownFields> found, Supplier<T> code) {
    List<UnknownFields> outer = FOUND.get();
    FOUND.set(found);
    try {
      return code.get();
    } finally {
      FOUND.set(outer);
    }
  }

  private static <V> Schema.Reading<V> asked(Codec<V> codec, V value) {
    return new Schema.Reading<>(
        value, value != null && codec.hasUnknownFields(value) ? UnknownFields.in(value) : null);
  }

  /** Hands unknown fields to the {@link #read} under way, and returns whether there is one. */
  public static boolean take(UnknownFields unknown) {
    List<UnknownFields> found = FOUND.get();
    return found != null && found.add(unknown);
  }
}
