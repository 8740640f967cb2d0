package dev.leasehold.internal.peer;

import dev.leasehold.CodecException;
import dev.leasehold.RequestId;
import dev.leasehold.internal.codec.FieldRefusal;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.protocol.Fingerprints;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import org.jspecify.annotations.Nullable;

/**
 * What makes a write happen once.
 *
 * @param supplied the caller gave the id, so it may come again long after it was answered
 * @param fingerprint of the arguments if the id was supplied; see {@link Fingerprints}
 */
public record Stamp(RequestId id, boolean supplied, long fingerprint) {
  /**
   * Whether it repeats a call whose outcome was unknown: only then does a caller have the library's
   * id.
   */
  public boolean retriesUnknown() {
    return supplied && id.generated();
  }

  /**
   * Whether a write that threw this leaves no receipt. A value that one build cannot read or keep
   * may be fine for the next, or be repaired, and a caller's own id must still be good for the
   * order then. So must the library's, while the call may yet go to such a build.
   */
  public boolean outlives(@Nullable Throwable thrown) {
    return thrown instanceof CodecException
        && (!id.generated() || FieldRefusal.isTentative(thrown));
  }

  static void put(Buffer out, Stamp stamp) {
    Encodings.putRequestId(out, stamp.id);
    Wire.putNumber(out.writeBoolean(stamp.supplied), stamp.fingerprint);
  }

  static Stamp get(Buffer in) {
    return new Stamp(Encodings.getRequestId(in), in.readBoolean(), Wire.getNumber(in));
  }
}
