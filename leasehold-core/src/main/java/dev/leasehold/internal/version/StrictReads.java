package dev.leasehold.internal.version;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.OwnCodecs;
import dev.leasehold.internal.codec.Schema;
import dev.leasehold.internal.codec.UnknownFields;
import dev.leasehold.internal.codec.json.JsonCodec;
import org.jspecify.annotations.Nullable;

/** Reads and compares values of one version. None of them is ever read in part. */
final class StrictReads {
  private StrictReads() {}

  /**
   * Decodes bytes, and throws {@link CodecException} if they hold more than the object does.
   *
   * @param checked an earlier reading has found that they do not
   */
  static <V> V read(Codec<V> codec, byte[] bytes, boolean checked) {
    Schema.Reading<V> reading =
        codec instanceof Schema<V> schema
            ? schema.read(bytes, checked)
            : OwnCodecs.read(codec, bytes);
    UnknownFields unknown = reading.unknown();
    if (unknown != null) {
      throw new CodecException(
          "It holds "
              + unknown.example()
              + ", for which its class has no place. Have a migration move that to a field which"
              + " the class has",
          null);
    }
    return reading.value();
  }

  /** Says where two values differ, or returns null. */
  static @Nullable String difference(Codec<?> codec, Object one, Object other) {
    String difference =
        Comparison.difference(
            one,
            other,
            codec instanceof JsonCodec<?> json ? json.keptFields : Comparison.ALL_FIELDS);
    return difference == null ? null : one.getClass().getName() + difference;
  }
}
