package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Key;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The marks of erasures. One hides its key's older records of other kinds, until {@link Erasures}
 * has dealt with those.
 *
 * <pre>
 * 5 key     the version that erased the key
 * </pre>
 */
final class ErasureMarks implements Kind {
  static final byte[] START = {5};

  static byte[] of(Key key) {
    return Wire.toBytes(out -> Encodings.putKey(out.writeBytes(START), key));
  }

  /** Returns the screen for records that each tell of one version of their key. */
  static Keeper.Screen screen(ToLongFunction<byte[]> versionOf) {
    return new Keeper.Screen() {
      @Override
      public byte[] markOf(byte[] recordKey) {
        return of(Records.keyOf(recordKey));
      }

      @Override
      public byte[] shown(Entry record, byte @Nullable [] mark) {
        return mark != null && versionOf.applyAsLong(record.key()) < Records.numberIn(mark)
            ? new byte[0]
            : record.value();
      }
    };
  }

  @Override
  public Keeper keeperFor(ShardState state) {
    return new Erasures(state);
  }

  @Override
  public Message.Reader steps() {
    return Messages.declaredIn(Erasures.class);
  }

  @Override
  public byte[] firstBytes() {
    return START;
  }

  @Override
  public Key keyOf(byte[] recordKey) {
    return Encodings.getKey(new Buffer(recordKey).skipBytes(1));
  }

  /** A feed's reader needs them at the same moment as the entries. */
  @Override
  public Storage.Index indexOf(byte[] recordKey) {
    return Storage.Index.FEEDS;
  }
}
