package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.protocol.Fingerprints;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * What tells a request from another under the same id.
 *
 * @param call the procedure's name, or one for a table's own call
 * @param codec of the values
 */
record Arguments(String call, List<Key> keys, Codec<?> codec, List<Value> values) {
  /** Returns a fingerprint that equal arguments share in every JVM. */
  long fingerprint() {
    List<Value> canonical = values.stream().map(value -> value.canonical(codec)).toList();
    long encodedCrc = checksum(values);
    return Fingerprints.of(encodedCrc, canonical.equals(values) ? encodedCrc : checksum(canonical));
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
