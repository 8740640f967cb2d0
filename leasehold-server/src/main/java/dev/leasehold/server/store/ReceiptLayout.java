package dev.leasehold.server.store;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.store.Key;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * The archived receipts' part of a shard's {@link Records}. A period is named by the last issue
 * time that it may hold.
 *
 * <pre>
 * 10 period key length name            under a caller's name of up to 12 bytes
 * 10 period key 13 digest              under a longer one: the first 12 bytes of its SHA-256
 * 10 period key 14 time member number  under one of the library's ids
 * </pre>
 *
 * A caller's name has no time in its key, so that one read of each period finds it under any time.
 * A digest need only differ from those of the same key's other names. This kind also has the
 * records of the {@link EarlierReceiptLayout}, and the values of both are {@link StoredReceipt}s.
 */
final class ReceiptLayout implements Kind {
  static final byte[] START = {10};
  static final byte[] END = {11};

  private static final int PERIOD_BYTES = 1 + Long.BYTES;
  private static final int DIGEST_BYTES = 12;
  private static final int DIGEST = DIGEST_BYTES + 1;
  private static final int GENERATED = DIGEST_BYTES + 2;

  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(OwnDigest::newDigest);

  @Override
  public Keeper keeperFor(ShardState state) {
    return new Archive(state);
  }

  @Override
  public Message.Reader steps() {
    return Messages.declaredIn(ReceiptPeriods.class);
  }

  @Override
  public byte[] firstBytes() {
    return new byte[] {START[0], Records.RECEIPTS[0], Records.NAMES[0]};
  }

  @Override
  public Key keyOf(byte[] recordKey) {
    return Encodings.getKey(new Buffer(recordKey).skipBytes(PERIOD_BYTES));
  }

  @Override
  public int periodLength(byte[] recordKey) {
    return holds(recordKey) ? PERIOD_BYTES : 0;
  }

  @Override
  public boolean isLookedUp() {
    return true;
  }

  static boolean holds(byte[] recordKey) {
    return recordKey[0] == START[0];
  }

  /** Returns the least key of any receipt in this period or a later one. */
  static byte[] from(long period) {
    return Records.written(Records.scratch().writeBytes(START).writeLong(period));
  }

  static long periodOf(byte[] recordKey) {
    return ByteBuffer.wrap(recordKey).getLong(1);
  }

  /** Returns what the keys of a key's receipts in a period start with. */
  static byte[] receiptsOf(long period, Key key) {
    return Records.written(start(period, key));
  }

  static byte[] receiptKey(long period, Key key, RequestId id) {
    Buffer out = start(period, key);
    if (id.generated()) {
      Encodings.putRequestId(out.writeByte(GENERATED), id);
      return Records.written(out);
    }
    byte[] name = id.name().getBytes(StandardCharsets.UTF_8);
    if (name.length <= DIGEST_BYTES) {
      out.writeByte(name.length).writeBytes(name);
    } else {
      out.writeByte(DIGEST).writeBytes(Arrays.copyOf(SHA_256.get().digest(name), DIGEST_BYTES));
    }
    return Records.written(out);
  }

  /** Returns the key that the same receipt would have in another period. */
  static byte[] inPeriod(long period, byte[] receiptKey) {
    return ByteBuffer.wrap(receiptKey.clone()).putLong(1, period).array();
  }

  private static Buffer start(long period, Key key) {
    Buffer out = Records.scratch().writeBytes(START).writeLong(period);
    Encodings.putKey(out, key);
    return out;
  }
}
