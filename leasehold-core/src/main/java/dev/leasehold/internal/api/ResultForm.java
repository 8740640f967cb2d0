package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.Procedure;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.schema.VersionEntries;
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
 * @param declared the declared version of a result in JSON, or 0
 */
record ResultForm(short kind, short version, int form, int declared) {
  static ResultForm of(Procedure<?, ?> procedure) {
    Codec<?> codec = VersionedCodec.plainOf(procedure.result());
    int kind = codec.kind().hashCode();
    // What an application's codec means may lie in a setting that nothing shows.
    int form = KeptCall.isOwn(codec) ? procedure.version() : KeptCall.formAndFormatOf(codec);
    int declared = 0;
    if (procedure.result() instanceof VersionedCodec<?> versioned && codec instanceof JsonCodec) {
      declared = versioned.range.newest();
      form = Long.hashCode(VersionEntries.modelOf(versioned));
    }
    return new ResultForm(
        (short) (kind ^ kind >>> Short.SIZE), (short) procedure.version(), form, declared);
  }

  /**
   * Within one version of a procedure, a result's class may change only in ways that its decoding
   * checks. A result with a declared version has no legend, so its builds must agree.
   */
  boolean reads(ResultForm written) {
    boolean isChecked =
        version == written.version && (declared == 0 || declared != written.declared);
    return kind == written.kind && (isChecked || form == written.form);
  }

  void put(Buffer out) {
    out.writeInt(kind << Short.SIZE | Short.toUnsignedInt(version)).writeInt(form);
    if (declared != 0) {
      out.writeInt(declared);
    }
  }

  /** Returns null if too few bytes are left. */
  static @Nullable ResultForm get(Buffer in) {
    if (in.readableBytes() < 2 * Integer.BYTES) {
      return null;
    }
    int first = in.readInt();
    int form = in.readInt();
    int declared = in.readableBytes() < Integer.BYTES ? 0 : in.readInt();
    return new ResultForm((short) (first >>> Short.SIZE), (short) first, form, declared);
  }
}
