package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.Procedure;
import dev.leasehold.internal.version.VersionedCodec;
import dev.leasehold.internal.wire.Buffer;
import org.jspecify.annotations.Nullable;

/**
 * How a procedure writes its result. A receipt keeps this, since a retry may come through another
 * version of the procedure.
 *
 * @param kind a digest of the codec's kind
 * @param version the low bits of the procedure's version
 * @param form equal for two codecs of that kind only if they write alike
 */
record ResultForm(short kind, short version, int form) {
  static ResultForm of(Procedure<?, ?> procedure) {
    Codec<?> codec = VersionedCodec.plainOf(procedure.result());
    int kind = codec.kind().hashCode();
    // What an application's codec means may lie in a setting that nothing shows.
    int form = KeptCall.isOwn(codec) ? procedure.version() : KeptCall.formAndFormatOf(codec);
    return new ResultForm((short) (kind ^ kind >>> Short.SIZE), (short) procedure.version(), form);
  }

  /** Within one version, a result's class may change only in ways that its decoding checks. */
  boolean reads(ResultForm written) {
    return kind == written.kind && (version == written.version || form == written.form);
  }

  void put(Buffer out) {
    out.writeInt(kind << Short.SIZE | Short.toUnsignedInt(version)).writeInt(form);
  }

  /** Returns null if too few bytes are left. */
  static @Nullable ResultForm get(Buffer in) {
    if (in.readableBytes() < 2 * Integer.BYTES) {
      return null;
    }
    int first = in.readInt();
    return new ResultForm((short) (first >>> Short.SIZE), (short) first, in.readInt());
  }
}
