package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;

/**
 * The erasures whose arguments other keys' histories may still hold, on any shard. The {@link
 * ErasureFinisher} works them off.
 *
 * <pre>
 * 11 key     the last life of the key that has been erased
 * </pre>
 */
final class OwedErasures implements Kind {
  static final byte[] START = {11};

  static byte[] of(Key key) {
    return Wire.toBytes(out -> Encodings.putKey(out.writeBytes(START), key));
  }

  @Override
  public Keeper keeperFor(ShardState state) {
    return new ErasureFinisher(state);
  }

  @Override
  public Message.Reader steps() {
    return Messages.declaredIn(ErasureFinisher.class);
  }

  @Override
  public byte[] firstBytes() {
    return START;
  }

  @Override
  public Key keyOf(byte[] recordKey) {
    return Encodings.getKey(new Buffer(recordKey).skipBytes(1));
  }
}
