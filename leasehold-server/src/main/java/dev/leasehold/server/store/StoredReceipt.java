package dev.leasehold.server.store;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * The value of an archived receipt's record.
 *
 * @param version that of the row which archived it, so that an erasure can hide the older ones
 */
record StoredReceipt(Receipt receipt, long version) {
  /** Keeps only the time of the receipt's id, for a record whose key stands for the rest. */
  static StoredReceipt nameless(Receipt receipt, long version) {
    return new StoredReceipt(
        under(new RequestId("", 1, 0, receipt.id().issuedAtMillis()), receipt), version);
  }

  static StoredReceipt of(byte[] bytes) {
    Buffer in = new Buffer(bytes);
    Receipt head = Encodings.getReceipt(in);
    long version = in.isReadable() ? Wire.getNumber(in) : 0;
    return new StoredReceipt(Encodings.withReceiptTail(head, in), version);
  }

  byte[] toBytes() {
    Buffer out = Records.scratch();
    Encodings.putReceiptHead(out, receipt);
    Wire.putNumber(out, version);
    Encodings.putReceiptTail(out, receipt);
    return Records.written(out);
  }

  /** Returns what may be shown of it, given the value of the mark of its key's last erasure. */
  Receipt shown(byte @Nullable [] mark, long horizonMillis) {
    // The mark of an expired receipt may have been purged.
    boolean expired = receipt.id().issuedAtMillis() <= horizonMillis;
    return expired || (mark != null && version < Records.numberIn(mark))
        ? receipt.erased()
        : receipt;
  }

  /** Returns a receipt that was found for this id, with that id's name and its own time. */
  static Receipt named(RequestId asked, Receipt found) {
    String name = asked.generated() ? "" : asked.name();
    return under(
        new RequestId(name, asked.member(), asked.sequence(), found.id().issuedAtMillis()), found);
  }

  private static Receipt under(RequestId id, Receipt r) {
    return new Receipt(id, r.fingerprint(), r.outcome(), r.result(), r.proof(), r.call());
  }
}
