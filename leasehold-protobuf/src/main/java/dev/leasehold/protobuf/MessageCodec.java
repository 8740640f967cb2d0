package dev.leasehold.protobuf;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.TextFormat;
import com.google.protobuf.UnknownFieldSet;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.FieldTrees;
import dev.leasehold.internal.codec.NumberedFields;
import dev.leasehold.internal.codec.OutsideBytes;
import dev.leasehold.internal.codec.Schema;
import dev.leasehold.internal.codec.Setting;
import dev.leasehold.internal.codec.UnknownFields;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** One type of message in its binary form. */
final class MessageCodec<M extends Message> implements Schema<M>, NumberedFields, FieldTrees {
  private final M prototype;
  private final Parser<M> parser;
  private final Parser<M> parserOfKnown;
  private final Set<Descriptor> types = new HashSet<>();
  private final boolean hasEnums;

  /** The types that an {@code Any} may hold, or null if the schema has no {@code Any}. */
  private final @Nullable PackedTypes packed;

  @SuppressWarnings("unchecked") // A message's parser makes messages of its class.
  MessageCodec(M prototype, List<? extends Message> packable) {
    this.prototype = prototype;
    parser = (Parser<M>) prototype.getParserForType();
    parserOfKnown = DiscardUnknownFieldsParser.wrap(parser);
    addTypes(prototype.getDescriptorForType());
    packable.forEach(each -> addTypes(each.getDescriptorForType()));
    packed = types.stream().anyMatch(PackedTypes::isAny) ? new PackedTypes(packable) : null;
    hasEnums =
        types.stream()
            .flatMap(type -> type.getFields().stream())
            .anyMatch(field -> field.getJavaType() == FieldDescriptor.JavaType.ENUM);
  }

  private void addTypes(Descriptor type) {
    if (types.add(type)) {
      type.getFields().stream()
          .filter(field -> field.getJavaType() == FieldDescriptor.JavaType.MESSAGE)
          .forEach(field -> addTypes(field.getMessageType()));
    }
  }

  @Override
  public Collection<?> types() {
    return types;
  }

  @Override
  public Map<String, List<String>> fieldsByType() {
    Map<String, List<String>> fields = new HashMap<>();
    for (Descriptor type : types) {
      fields.put(
          type.getFullName(),
          type.getFields().stream()
              .map(field -> field.getNumber() + (field.hasPresence() ? "?" : ""))
              .toList());
    }
    return fields;
  }

  @Override
  public Map<String, String> encodings() {
    Map<String, String> byPath = new HashMap<>(FieldEncodings.of(type()));
    if (packed != null) {
      packed.addEncodingsTo(byPath);
    }
    return byPath;
  }

  @Override
  public Object treeOf(byte[] bytes) {
    try {
      return new MessageTrees(packed).of(type(), UnknownFieldSet.parseFrom(bytes));
    } catch (IOException e) {
      throw unreadable(e);
    }
  }

  Descriptor type() {
    return prototype.getDescriptorForType();
  }

  @Override
  public byte[] withEncodings(byte[] bytes) {
    try {
      return EncodingMarks.addedTo(type(), bytes);
    } catch (IOException e) {
      throw unreadable(e);
    }
  }

  @Override
  public List<Setting> settings(byte[] bytes, Collection<String> fields) {
    // A message's name is not stored. One that this build lacks may be that of any of its messages.
    Set<String> inAny = new HashSet<>();
    for (String field : fields) {
      int dot = Math.max(0, field.lastIndexOf('.'));
      if (types.stream().noneMatch(type -> type.getFullName().equals(field.substring(0, dot)))) {
        inAny.add(field.substring(dot));
      }
    }
    return settings(
        bytes,
        (message, number) ->
            fields.contains(UnknownNumbers.nameOf(message, number))
                || inAny.contains("." + number));
  }

  private List<Setting> settings(byte[] bytes, BiPredicate<Message, Integer> isWanted) {
    List<Setting> settings = new ArrayList<>();
    List<Message> messages = new ArrayList<>(UnknownNumbers.all(parseAll(bytes)).toList());
    for (int i = 0; i < messages.size(); i++) {
      Message message = messages.get(i);
      boolean isClosed =
          packed != null
              && PackedTypes.isAny(message.getDescriptorForType())
              && !packed.open(message, messages);
      contentsOf(message)
          .forEach(
              (number, content) -> {
                if (isClosed || isWanted.test(message, number)) {
                  settings.add(new Setting(UnknownNumbers.nameOf(message, number), content));
                }
              });
    }
    return settings;
  }

  /** Returns each field that is set as a text, by its number. This build too may lack some. */
  private static Map<Integer, String> contentsOf(Message message) {
    TextFormat.Printer printer = TextFormat.printer();
    Map<Integer, String> contents = new HashMap<>();
    message
        .getAllFields()
        .forEach(
            (field, value) ->
                contents.put(field.getNumber(), printer.printFieldToString(field, value)));
    message
        .getUnknownFields()
        .asMap()
        .forEach(
            (number, field) ->
                contents.merge(
                    number,
                    printer.printToString(
                        UnknownFieldSet.newBuilder().addField(number, field).build()),
                    String::concat));
    return contents;
  }

  @Override
  public byte[] canonical(byte[] bytes) {
    return packed == null ? bytes : packed.sorted(this, bytes);
  }

  @Override
  public boolean areEqual(byte[] one, byte[] other) {
    return parseAll(canonical(one)).equals(parseAll(canonical(other)));
  }

  @Override
  public boolean contradict(byte[] one, byte[] other) {
    return MessageComparison.contradict(parseAll(one), parseAll(other));
  }

  Message parseAll(byte[] bytes) {
    return parse(parser, bytes);
  }

  /** Map entries are sorted, so that equal messages have equal bytes in every process. */
  @Override
  public byte[] write(M value) {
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
  public Reading<M> read(byte[] bytes, boolean checked) {
    Reading<M> reading = readOuter(bytes, checked);
    return checked || packed == null
        ? reading
        : new Reading<>(reading.value(), packed.unknownIn(reading));
  }

  /** Reads a message without looking into any {@code Any}. */
  Reading<M> readOuter(byte[] bytes, boolean checked) {
    M known = parse(parserOfKnown, bytes);
    if (checked) {
      return new Reading<>(known, null);
    }
    byte[] again = write(known);
    boolean same =
        Arrays.equals(again, bytes) || Arrays.equals(withEncodings(again), withEncodings(bytes));
    Reading<M> reading = same ? new Reading<>(known, null) : withUnknown(bytes);
    // Equal bytes do not prove a constant known: this parser keeps the number of one that is not.
    UnknownFields constants =
        hasEnums || !same ? UnknownNumbers.constantsIn(reading.value()) : null;
    if (constants == null) {
      return reading;
    }
    // Where there are both kinds, any type may be the one to hold something unknown.
    return new Reading<>(
        reading.value(),
        reading.unknown() == null
            ? constants
            : new UnknownFields(types, constants.example(), constants.removal()));
  }

  @SuppressWarnings("unchecked") // A builder makes messages of its own type.
  private Reading<M> withUnknown(byte[] bytes) {
    // What is stored in a reserved field has been given up, but a client still means it.
    boolean isOfClient = OutsideBytes.areOfClient();
    M message =
        isOfClient ? parse(parser, bytes) : (M) UnknownNumbers.screened(parse(parser, bytes));
    try {
      List<FieldDescriptor> unset =
          StoredFields.requireGivenBack(message.getDescriptorForType(), bytes, write(message));
      // A client's library may spell out any default, and means no presence by that.
      unset.removeIf(field -> isOfClient && !field.isMapField());
      return new Reading<>(message, UnknownNumbers.in(message, unset));
    } catch (IOException e) {
      throw unreadable(e);
    }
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
  public boolean isImmutable(M decoded) {
    return true;
  }

  private String name() {
    return prototype.getDescriptorForType().getFullName();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof MessageCodec<?> codec
        && prototype.getClass() == codec.prototype.getClass()
        && prototype.getDescriptorForType().equals(codec.prototype.getDescriptorForType())
        && Objects.equals(packed, codec.packed);
  }

  @Override
  public int hashCode() {
    return name().hashCode();
  }

  @Override
  public String kind() {
    return "protobuf";
  }

  @Override
  public String toString() {
    return "Protocol Buffers of " + name();
  }
}
