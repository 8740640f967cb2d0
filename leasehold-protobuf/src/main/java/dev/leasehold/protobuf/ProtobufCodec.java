package dev.leasehold.protobuf;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One type of message in its binary form. A decoded message is shared by all readers.
 *
 * <p>A message carries the fields that this build does not know, also through {@code toBuilder()}.
 * A key's value keeps them when it is built anew. A write fails if it drops a nested message that
 * has some, and adds another of its type that has none to any key. Fields whose numbers are {@code
 * reserved} are dropped.
 */
public final class ProtobufCodec<M extends Message> implements Codec<M> {
  private final M prototype;
  private final Parser<M> parser;
  private final Parser<M> parserOfKnown;

  @SuppressWarnings("unchecked") // A message's parser makes messages of its class.
  private ProtobufCodec(M prototype) {
    this.prototype = prototype;
    parser = (Parser<M>) prototype.getParserForType();
    parserOfKnown = DiscardUnknownFieldsParser.wrap(parser);
  }

  /** Returns the codec for a message's type, such as {@code of(Player.getDefaultInstance())}. */
  public static <M extends Message> Codec<M> of(M prototype) {
    return new ProtobufCodec<>(prototype);
  }

  /** Map entries are sorted, so that equal messages have equal bytes in every process. */
  @Override
  public byte[] encode(M value) {
    byte[] bytes = new byte[value.getSerializedSize()];
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    out.useDeterministicSerialization();
    try {
      value.writeTo(out);
    } catch (IOException e) {
      throw new CodecException(name() + " cannot be written: " + e.getMessage(), e);
    }
    return bytes;
  }

  @Override
  public M decode(byte[] bytes) {
    M known = parse(parserOfKnown, bytes);
    return Arrays.equals(encode(known), bytes) ? known : withUnknown(bytes);
  }

  @SuppressWarnings("unchecked") // A builder makes messages of its own type.
  private M withUnknown(byte[] bytes) {
    M message = (M) UnknownFields.screened(parse(parser, bytes));
    try {
      StoredFields.requireGivenBack(message.getDescriptorForType(), bytes, encode(message));
    } catch (IOException e) {
      throw unreadable(e);
    }
    return message;
  }

  private M parse(Parser<M> with, byte[] bytes) {
    try {
      return with.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw unreadable(e);
    }
  }

  private CodecException unreadable(IOException cause) {
    return new CodecException(
        name() + " cannot be read from these bytes: " + cause.getMessage(), cause);
  }

  @Override
  @SuppressWarnings("unchecked") // A builder makes messages of its own type.
  public byte[] encodeOver(M value, byte[] previous) {
    return Arrays.equals(encode(parse(parserOfKnown, previous)), previous)
        ? encode(value)
        : encode((M) UnknownFields.carry(withUnknown(previous), value));
  }

  @Override
  public boolean keepsUnknownFields() {
    return true;
  }

  @Override
  public boolean hasUnknownFields(M decoded) {
    return UnknownFields.anyIn(decoded);
  }

  @Override
  public void checkUnknownFields(
      List<@Nullable Object> before, List<@Nullable Object> after, @Nullable Object result) {
    UnknownFields.checkAcrossKeys(before, after, result);
  }

  @Override
  public boolean isImmutable(M decoded) {
    return true;
  }

  private String name() {
    return prototype.getDescriptorForType().getFullName();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ProtobufCodec<?> codec
        && prototype.getClass() == codec.prototype.getClass()
        && prototype.getDescriptorForType().equals(codec.prototype.getDescriptorForType());
  }

  @Override
  public int hashCode() {
    return name().hashCode();
  }

  @Override
  public String toString() {
    return "Protocol Buffers of " + name();
  }
}
