package dev.leasehold.internal.codec;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.codec.json.ValueClassChecks;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes what a client or a file has sent. A process learns from stored bytes what other builds
 * write, and then writes differently itself, or not at all. It must learn nothing from these.
 */
public final class OutsideBytes {
  private enum Sender {
    FILE,
    CLIENT
  }

  private static final ThreadLocal<@Nullable Sender> SENDER = new ThreadLocal<>();

  private OutsideBytes() {}

  /**
   * Returns the value, and what the bytes hold beyond it. A computed getter's name counts as
   * unknown, unless the getter gives the very same again.
   *
   * @throws CodecException if they cannot be read
   */
  public static <V> Schema.Reading<V> read(Codec<V> codec, byte[] bytes) {
    return read(codec, bytes, Sender.FILE);
  }

  /**
   * The same for a client's bytes. A file may hold what an earlier build has stored, but a client
   * can make only the objects that the class's own code lets a caller make.
   */
  public static <V> Schema.Reading<V> readFromClient(Codec<V> codec, byte[] bytes) {
    Schema.Reading<V> reading = read(codec, bytes, Sender.CLIENT);
    if (codec instanceof JsonCodec<V> json) {
      ValueClassChecks.runOn(json, reading.value());
    }
    return reading;
  }

  private static <V> Schema.Reading<V> read(Codec<V> codec, byte[] bytes, Sender sender) {
    Sender outer = SENDER.get();
    SENDER.set(sender);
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
      SENDER.set(outer);
    }
  }

  /** Whether this thread is reading such bytes. */
  public static boolean areBeingRead() {
    return SENDER.get() != null;
  }

  /** Whether it is inside {@link #readFromClient}. */
  public static boolean areOfClient() {
    return SENDER.get() == Sender.CLIENT;
  }
}
