package dev.leasehold.internal.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import java.io.IOException;

/** One class as JSON. */
public final class JsonCodec<V> implements Codec<V> {
  private static final ClassValue<JsonCodec<?>> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected JsonCodec<?> computeValue(Class<?> type) {
          return new JsonCodec<>(type);
        }
      };

  private final Class<V> type;
  private final Shape shape;
  private final ObjectReader reader;
  private final ObjectWriter writer;

  private JsonCodec(Class<V> type) {
    JavaType resolved = Json.MAPPER.constructType(type);
    this.type = type;
    this.shape = Shape.of(resolved);
    this.reader = Json.MAPPER.readerFor(resolved);
    this.writer = Json.MAPPER.writerFor(resolved);
  }

  /** Returns the class's one codec. */
  @SuppressWarnings("unchecked") // Each codec is filed under its own class.
  public static <V> Codec<V> of(Class<V> type) {
    return (Codec<V>) BY_CLASS.get(type);
  }

  @Override
  public byte[] encode(V value) {
    try {
      return writer.writeValueAsBytes(value);
    } catch (IOException | IllegalArgumentException e) {
      throw failure("cannot be written as JSON", e);
    }
  }

  @Override
  public V decode(byte[] bytes) {
    V value;
    try {
      value = reader.readValue(bytes);
    } catch (IOException | IllegalArgumentException e) {
      throw failure("cannot be read from these bytes", e);
    }
    if (value == null) {
      throw new CodecException(type.getName() + " cannot be read from JSON's null", null);
    }
    return value;
  }

  @Override
  public byte[] encodeOver(V value, byte[] previous) {
    try (JsonParser in = reader.createParser(previous)) {
      in.nextToken();
      return shape.knowsAll(in)
          ? encode(value)
          : UnknownFields.carry(shape, previous, encode(decode(previous)), encode(value));
    } catch (IOException e) {
      throw failure("cannot replace bytes that are not JSON", e);
    }
  }

  private CodecException failure(String what, Exception cause) {
    return new CodecException(type.getName() + " " + what + ": " + cause.getMessage(), cause);
  }

  @Override
  public boolean keepsUnknownFields() {
    return true;
  }

  @Override
  public boolean isImmutable(V decoded) {
    return Immutability.holdsFor(decoded);
  }
}
