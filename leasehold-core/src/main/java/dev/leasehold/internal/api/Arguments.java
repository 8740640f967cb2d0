package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.codec.json.LastingForm;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.protocol.Fingerprints;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * What tells a request from another under the same id.
 *
 * @param call the procedure's name, or one for a table's own call
 * @param codec of the values
 */
record Arguments(String call, List<Key> keys, Codec<?> codec, List<Value> values) {
  /** Returns a fingerprint by which equal arguments match, in every JVM and across a deploy. */
  long fingerprint() {
    return fingerprintIn(LastingForm.BY_NAME);
  }

  boolean hadOtherForms() {
    return codec instanceof JsonCodec;
  }

  /** Returns what earlier releases have stored for these arguments. */
  List<Long> earlierFingerprints() {
    return List.of(
        fingerprintIn(LastingForm.WITHOUT_DEFAULTS), fingerprintIn(LastingForm.WITHOUT_ZEROS));
  }

  private long fingerprintIn(LastingForm form) {
    List<Value> canonical = new ArrayList<>(values.size());
    List<Value> lasting = new ArrayList<>(values.size());
    for (Value value : values) {
      Value sorted = value.canonical(codec);
      canonical.add(sorted);
      lasting.add(Objects.requireNonNullElse(value.lasting(codec, form), sorted));
    }
    long encodedCrc = checksum(values);
    long canonicalCrc = canonical.equals(values) ? encodedCrc : checksum(canonical);
    long lastingCrc = lasting.equals(canonical) ? canonicalCrc : checksum(lasting);
    return Fingerprints.of(lastingCrc == canonicalCrc ? encodedCrc : lastingCrc, canonicalCrc);
  }

  private long checksum(List<Value> parts) {
    CRC32C crc = new CRC32C();
    crc.update(
        Wire.toBytes(
            out -> {
              Wire.putString(out, call);
              Wire.putList(out, keys, Encodings::putKey);
              Wire.putList(out, parts, Value::put);
            }));
    return crc.getValue();
  }
}
