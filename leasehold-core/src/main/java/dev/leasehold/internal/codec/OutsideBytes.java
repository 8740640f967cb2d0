package dev.leasehold.internal.codec;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import java.util.ArrayList;
import java.util.List;

/**
 * Decodes what a client or a file has sent. A process learns from stored bytes what other builds
 * write, and then writes differently itself, or not at all. It must learn nothing from these.
 */
public final class OutsideBytes {
  private static final ThreadLocal<Boolean> IS_READING = ThreadLocal.withInitial(() -> false);

  private OutsideBytes() {}

  /**
   * Returns the value, and what the bytes hold beyond it. A computed getter's name counts as
   * unknown, unless the getter gives the very same again.
   *
   * @throws CodecException if they cannot be read
   */
  public static <V> Schema.Reading<V> read(Codec<V> codec, byte[] bytes) {
    boolean outer = IS_READING.get();
    IS_READING.set(true);
    try {
      // A codec may wrap one that finds unknown fields, and not say so.
      List<UnknownFields> wrapped = new ArrayList<>(0);
      Schema.Reading<V> reading = OwnCodecs.collecting(wrapped, () -> OwnCodecs.read(codec, bytes));
      if (reading.value() == null) {
        throw new CodecException("The codec has decoded these bytes as null", null);
      }
      return wrapped.isEmpty() ? reading : new Schema.Reading<>(reading.value(), wrapped.get(0));
    } catch (CodecException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new CodecException(e.toString(), e);
    } finally {
      IS_READING.set(outer);
    }
  }

  /** Whether this thread is inside {@link #read}. */
  public static boolean areBeingRead() {
    return IS_READING.get();
  }
}
