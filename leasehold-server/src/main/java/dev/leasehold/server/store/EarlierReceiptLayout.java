package dev.leasehold.server.store;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import java.nio.ByteBuffer;

/**
 * How releases before 0.12.0 filed archived receipts. Those are read where they are until they
 * expire, and an old log, a move or a restore may still bring some.
 *
 * <pre>
 * 2 issue-time key request-id   a receipt; the expired ones form one range
 * 3 period key name             the issue time of a caller's id; see {@link NameIndex}
 * </pre>
 */
final class EarlierReceiptLayout {
  private EarlierReceiptLayout() {}

  static boolean isReceipt(byte[] recordKey) {
    return recordKey[0] == Records.RECEIPTS[0];
  }

  static byte[] receiptKey(Key key, RequestId id) {
    return Wire.toBytes(
        out -> {
          Encodings.putKey(out.writeBytes(receiptsFrom(id.issuedAtMillis())), key);
          Encodings.putRequestId(out, id);
        });
  }

  /** Returns the least key of any receipt that was issued at this time or later. */
  static byte[] receiptsFrom(long millis) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(Records.RECEIPTS).putLong(millis).array();
  }

  static byte[] nameKey(long periodEndMillis, Key key, String name) {
    Buffer out = Records.scratch().writeByte(Records.NAMES[0]).writeLong(periodEndMillis);
    Encodings.putKey(out, key);
    Wire.putString(out, name);
    return Records.written(out);
  }

  /** Returns the least key of any name whose period ends at this time or later. */
  static byte[] namesFrom(long millis) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(Records.NAMES).putLong(millis).array();
  }
}
