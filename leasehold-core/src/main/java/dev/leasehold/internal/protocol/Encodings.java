package dev.leasehold.internal.protocol;

import dev.leasehold.RequestId;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.util.List;

/** How the store's types are written, on the wire and on disk alike. */
public final class Encodings {
  private static final List<Receipt.Outcome> OUTCOMES = List.of(Receipt.Outcome.values());

  /** Stands where a receipt's outcome would. */
  private static final int PROOF_FOLLOWS = 0x80;

  private static final int PROOF_AND_CALL_FOLLOW = 0x81;

  private Encodings() {}

  public static void putKey(Buffer out, Key key) {
    Wire.putString(out, key.table());
    Wire.putString(out, key.name());
  }

  public static Key getKey(Buffer in) {
    return new Key(Wire.getString(in), Wire.getString(in));
  }

  public static void putRequestId(Buffer out, RequestId id) {
    Wire.putNumber(out, id.issuedAtMillis());
    Wire.putNumber(out, id.member());
    if (id.generated()) {
      Wire.putNumber(out, id.sequence());
    } else {
      Wire.putString(out, id.name());
    }
  }

  public static RequestId getRequestId(Buffer in) {
    long issuedAtMillis = Wire.getNumber(in);
    long member = Wire.getNumber(in);
    return member != 0
        ? new RequestId("", member, Wire.getNumber(in), issuedAtMillis)
        : new RequestId(Wire.getString(in), 0, 0, issuedAtMillis);
  }

  public static void putReceipt(Buffer out, Receipt receipt) {
    putRequestId(out, receipt.id());
    Wire.putNumber(out, receipt.fingerprint());
    if (receipt.call() != null || receipt.proof() != 0) {
      out.writeByte(receipt.call() != null ? PROOF_AND_CALL_FOLLOW : PROOF_FOLLOWS);
      putReceiptTail(out, receipt);
    }
    out.writeByte(receipt.outcome().ordinal());
    Wire.putOptionalBytes(out, receipt.result());
  }

  public static Receipt getReceipt(Buffer in) {
    RequestId id = getRequestId(in);
    long fingerprint = Wire.getNumber(in);
    long proof = 0;
    int next = in.readUnsignedByte();
    if (next == PROOF_FOLLOWS || next == PROOF_AND_CALL_FOLLOW) {
      proof = in.readLong();
    } else {
      in.readerIndex(in.readerIndex() - 1);
    }
    byte[] call = next == PROOF_AND_CALL_FOLLOW ? Wire.getBytes(in) : null;
    return new Receipt(id, fingerprint, getOutcome(in), Wire.getOptionalBytes(in), proof, call);
  }

  /** Writes a receipt that ends its bytes, so that earlier releases ignore its tail. */
  public static void putStoredReceipt(Buffer out, Receipt receipt) {
    putReceiptHead(out, receipt);
    putReceiptTail(out, receipt);
  }

  public static Receipt getStoredReceipt(Buffer in) {
    return withReceiptTail(getReceipt(in), in);
  }

  /** Writes the parts of a receipt that every release reads. */
  public static void putReceiptHead(Buffer out, Receipt receipt) {
    putReceipt(out, receipt.withProof(0).withCall(null));
  }

  /** Writes its proof and its call, as far as it has them. */
  public static void putReceiptTail(Buffer out, Receipt receipt) {
    byte[] call = receipt.call();
    if (call != null) {
      Wire.putBytes(out.writeLong(receipt.proof()), call);
    } else if (receipt.proof() != 0) {
      out.writeLong(receipt.proof());
    }
  }

  public static Receipt withReceiptTail(Receipt head, Buffer in) {
    Receipt proven = in.isReadable() ? head.withProof(in.readLong()) : head;
    return in.isReadable() ? proven.withCall(Wire.getBytes(in)) : proven;
  }

  public static Receipt.Outcome getOutcome(Buffer in) {
    return Wire.getEnum(in, OUTCOMES);
  }

  public static void putMargins(Buffer out, Margins margins) {
    Wire.putNumber(out, margins.head());
    Wire.putNumber(out, margins.tail());
  }

  public static Margins getMargins(Buffer in) {
    return new Margins(Math.toIntExact(Wire.getNumber(in)), Math.toIntExact(Wire.getNumber(in)));
  }

  /** Writes a row's owner, which may be {@link Store.Reading#NOBODY}, in as few bytes as an id. */
  public static void putOwner(Buffer out, long owner) {
    Wire.putNumber(out, owner - Store.Reading.NOBODY);
  }

  public static long getOwner(Buffer in) {
    long owner = Wire.getNumber(in) + Store.Reading.NOBODY;
    if (owner < Store.Reading.NOBODY) {
      throw new MalformedException("an owner of " + owner);
    }
    return owner;
  }

  public static void putRow(Buffer out, Row row) {
    Wire.putNumber(out, row.version());
    Wire.putNumber(out, row.newestRequestMillis());
    Wire.putBytes(out, row.ledger());
    Wire.putOptionalBytes(out, row.value());
  }

  public static Row getRow(Buffer in) {
    return new Row(
        Wire.getNumber(in), Wire.getNumber(in), Wire.getBytes(in), Wire.getOptionalBytes(in));
  }
}
