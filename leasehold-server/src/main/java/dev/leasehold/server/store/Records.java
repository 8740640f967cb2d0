package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The records in a shard's {@link Storage}. The first byte of a key gives its kind.
 *
 * <pre>
 * 0                             the {@link Summary}, as of the last snapshot
 * 1 key 0                       a {@link ClaimRecord}, which only claims write
 * 1 key 1                       a {@link RowRecord}, from the last commit of the whole value
 * 1 key 2                       a {@link RowRecord} with margins, which counts if it is newer
 * 1 key 3                       the version that last erased the key; see {@link Archive}
 * 2 and higher                  what commits attach, in the layout of its {@link Kind}
 * </pre>
 */
final class Records {

  static final byte[] SUMMARY = {0};
  static final byte[] KEYS = {1};
  static final byte[] RECEIPTS = {2};
  static final byte[] NAMES = {3};

  /**
   * The end of the keys and receipts. Moves and backups carry those, and then what was attached.
   */
  static final byte[] END = NAMES;

  /** The start of the other attached records. */
  static final byte[] ATTACHED = {4};

  private static final byte CLAIM = 0;
  private static final byte ROW = 1;
  private static final byte PATCH = 2;
  private static final byte ERASURE = 3;

  /** Every commit encodes a key and a row, and a buffer for each would be most of its garbage. */
  private static final ThreadLocal<Buffer> SCRATCH =
      ThreadLocal.withInitial(() -> new Buffer(4096));

  private Records() {}

  static Buffer scratch() {
    return SCRATCH.get().clear();
  }

  static byte[] written(Buffer out) {
    return Arrays.copyOf(out.array(), out.writerIndex());
  }

  static byte[] claimKey(Key key) {
    Buffer out = scratch().writeByte(KEYS[0]);
    Encodings.putKey(out, key);
    return written(out.writeByte(CLAIM));
  }

  /** Returns the key of the row record that goes with a claim record. */
  static byte[] rowKey(byte[] claimKey) {
    return sibling(claimKey, ROW);
  }

  static byte[] patchKey(byte[] claimKey) {
    return sibling(claimKey, PATCH);
  }

  static byte[] erasureKey(byte[] claimKey) {
    return sibling(claimKey, ERASURE);
  }

  /** Returns the key of the claim record that goes with any record of a key, and is its first. */
  static byte[] firstOf(byte[] recordKey) {
    return sibling(recordKey, CLAIM);
  }

  /** Returns a bound above all the records of this record's key, and below the next key's. */
  static byte[] past(byte[] recordKey) {
    return sibling(recordKey, (byte) 0xFF);
  }

  private static byte[] sibling(byte[] claimKey, byte kind) {
    byte[] key = claimKey.clone();
    key[key.length - 1] = kind;
    return key;
  }

  static boolean isClaim(byte[] recordKey) {
    return isOfKind(recordKey, CLAIM);
  }

  static boolean isRow(byte[] recordKey) {
    return isOfKind(recordKey, ROW);
  }

  static boolean isPatch(byte[] recordKey) {
    return isOfKind(recordKey, PATCH);
  }

  static boolean isErasure(byte[] recordKey) {
    return isOfKind(recordKey, ERASURE);
  }

  /** Whether a move or a backup that has come to this key is past the keys and receipts. */
  static boolean hasReachedAttached(byte[] cursor) {
    return Arrays.compareUnsigned(cursor, ATTACHED) >= 0;
  }

  /** Returns where a move or a backup stops reading from this key. */
  static byte[] endFrom(byte[] cursor) {
    return hasReachedAttached(cursor) ? Kinds.END : END;
  }

  private static boolean isOfKind(byte[] recordKey, byte kind) {
    return recordKey[0] == KEYS[0] && recordKey[recordKey.length - 1] == kind;
  }

  /** Returns the latest date of a request that wrote a row or a patch, or else 0. */
  static long requestMillisOf(Storage.Entry record) {
    return isRow(record.key()) || isPatch(record.key())
        ? RowRecord.of(record.value()).row().newestRequestMillis()
        : 0;
  }

  /** Returns the key that a record moves with. */
  static Key keyOf(byte[] recordKey) {
    Kind kind = Kinds.of(recordKey);
    return kind == null
        ? Encodings.getKey(new Buffer(recordKey).skipBytes(1))
        : kind.keyOf(recordKey);
  }

  /** Returns the value of a record that holds only a number. */
  static byte[] numberValue(long number) {
    Buffer out = scratch();
    Wire.putNumber(out, number);
    return written(out);
  }

  static long numberIn(byte[] value) {
    return Wire.getNumber(new Buffer(value));
  }

  /**
   * A key's last claim.
   *
   * @param version the key's version, for as long as it has no row record
   * @param claimedMillis the shard's time at the claim
   */
  record ClaimRecord(long epoch, long version, long claimedMillis, long owner) {
    byte[] toBytes() {
      Buffer out = scratch();
      Wire.putNumber(out, epoch);
      Wire.putNumber(out, version);
      Wire.putNumber(out, claimedMillis);
      // Records from before 0.12.0 end here.
      if (owner != Store.Reading.UNKNOWN) {
        Encodings.putOwner(out, owner);
      }
      return written(out);
    }

    static ClaimRecord of(byte[] bytes) {
      Buffer in = new Buffer(bytes);
      return new ClaimRecord(
          Wire.getNumber(in),
          Wire.getNumber(in),
          Wire.getNumber(in),
          in.isReadable() ? Encodings.getOwner(in) : Store.Reading.UNKNOWN);
    }
  }

  /**
   * A key's row, and the commit that wrote it.
   *
   * @param margins what is cut off the row's value
   */
  record RowRecord(long member, long sequence, int showOldMillis, Row row, Margins margins) {

    private static final int NUMBERS_BEFORE_ROW = 3;
    private static final int NUMBERS_BEFORE_LEDGER = NUMBERS_BEFORE_ROW + 2;

    byte[] toBytes() {
      Buffer out = scratch();
      Wire.putNumber(out, member);
      Wire.putNumber(out, sequence);
      Wire.putNumber(out, showOldMillis);
      Encodings.putRow(out, row);
      if (margins.bytes() > 0) {
        Encodings.putMargins(out, margins);
      }
      return written(out);
    }

    static long versionOf(byte[] bytes) {
      Buffer in = new Buffer(bytes);
      for (int skipped = 0; skipped < NUMBERS_BEFORE_ROW; skipped++) {
        Wire.getNumber(in);
      }
      return Wire.getNumber(in);
    }

    static boolean hasValue(byte[] bytes) {
      Buffer in = new Buffer(bytes);
      for (int skipped = 0; skipped < NUMBERS_BEFORE_LEDGER; skipped++) {
        Wire.getNumber(in);
      }
      return in.skipBytes(Wire.getCount(in)).readBoolean();
    }

    static RowRecord of(byte[] bytes) {
      Buffer in = new Buffer(bytes);
      return new RowRecord(
          Wire.getNumber(in),
          Wire.getNumber(in),
          (int) Wire.getNumber(in),
          Encodings.getRow(in),
          in.isReadable() ? Encodings.getMargins(in) : Margins.NONE);
    }

    /** Returns the newer of a key's whole row and its patch, with all of its value. */
    static RowRecord newest(byte[] wholeBytes, byte @Nullable [] patchBytes) {
      RowRecord whole = of(wholeBytes);
      RowRecord patch = patchBytes == null ? null : of(patchBytes);
      if (patch == null || patch.row.version() < whole.row.version()) {
        return whole;
      }
      Row cut = patch.row;
      byte[] value =
          patch.margins.fill(
              Objects.requireNonNull(cut.value()), Objects.requireNonNull(whole.row.value()));
      Row row = new Row(cut.version(), cut.newestRequestMillis(), cut.ledger(), value);
      return new RowRecord(patch.member, patch.sequence, patch.showOldMillis, row, Margins.NONE);
    }
  }
}
