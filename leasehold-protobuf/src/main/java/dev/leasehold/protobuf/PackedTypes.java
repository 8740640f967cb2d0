package dev.leasehold.protobuf;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.leasehold.internal.codec.Schema.Reading;
import dev.leasehold.internal.codec.UnknownFields;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The types that an {@code Any} may hold. It checks their bytes, which a parser passes over. */
final class PackedTypes {
  private final Map<String, MessageCodec<?>> byName = new HashMap<>();

  PackedTypes(List<? extends Message> prototypes) {
    for (Message each : prototypes) {
      byName.put(each.getDescriptorForType().getFullName(), new MessageCodec<>(each, List.of()));
    }
  }

  static boolean isAny(Descriptor type) {
    return type.getFullName().equals("google.protobuf.Any");
  }

  /** Returns the listed type that an {@code Any} names by this URL, or null. */
  @Nullable Descriptor typeAt(String url) {
    MessageCodec<?> codec = byName.get(url.substring(url.lastIndexOf('/') + 1));
    return codec == null ? null : codec.type();
  }

  void addEncodingsTo(Map<String, String> byPath) {
    byName.values().forEach(codec -> byPath.putAll(FieldEncodings.ofNamed(codec.type())));
  }

  /** Returns what is unknown in a message and in all that is packed in it, or null if nothing. */
  @Nullable UnknownFields unknownIn(Reading<? extends Message> reading) {
    List<UnknownFields> found = new ArrayList<>();
    collect(reading, found);
    return found.stream().reduce(UnknownFields::and).orElse(null);
  }

  /**
   * Adds the messages that are packed in an {@code Any}, or returns false if its type is not
   * listed.
   */
  boolean open(Message any, List<Message> to) {
    MessageCodec<?> codec = byName.get(nameIn(any));
    if (codec != null) {
      UnknownNumbers.all(codec.parseAll(bytesIn(any))).forEach(to::add);
    }
    return codec != null;
  }

  /** Returns a message's bytes with the maps of all that is packed in it sorted, at any depth. */
  @SuppressWarnings("unchecked") // A builder makes messages of its own type.
  <M extends Message> byte[] sorted(MessageCodec<M> codec, byte[] bytes) {
    return codec.write((M) sorted(codec.parseAll(bytes)));
  }

  private Message sorted(Message message) {
    Descriptor type = message.getDescriptorForType();
    Message.Builder sorted = message.toBuilder();
    MessageCodec<?> codec = isAny(type) ? byName.get(nameIn(message)) : null;
    if (codec != null) {
      byte[] bytes = sorted(codec, bytesIn(message));
      sorted.setField(type.findFieldByNumber(Any.VALUE_FIELD_NUMBER), ByteString.copyFrom(bytes));
    }
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                sorted.setField(
                    field,
                    value instanceof List<?> all
                        ? all.stream().map(each -> sorted((Message) each)).toList()
                        : sorted((Message) value));
              }
            });
    return sorted.buildPartial();
  }

  private static String nameIn(Message any) {
    String url =
        (String)
            any.getField(any.getDescriptorForType().findFieldByNumber(Any.TYPE_URL_FIELD_NUMBER));
    return url.substring(url.lastIndexOf('/') + 1);
  }

  private static byte[] bytesIn(Message any) {
    return ((ByteString)
            any.getField(any.getDescriptorForType().findFieldByNumber(Any.VALUE_FIELD_NUMBER)))
        .toByteArray();
  }

  private void collect(Reading<? extends Message> reading, List<UnknownFields> found) {
    UnknownFields unknown = reading.unknown();
    if (unknown != null) {
      found.add(unknown);
    }
    UnknownNumbers.all(reading.value())
        .filter(message -> isAny(message.getDescriptorForType()))
        .forEach(any -> unpack(any, found));
  }

  private void unpack(Message any, List<UnknownFields> found) {
    Descriptor type = any.getDescriptorForType();
    String name = nameIn(any);
    MessageCodec<?> codec = byName.get(name);
    if (codec != null) {
      collect(codec.readOuter(bytesIn(any), false), found);
    } else if (!any.getAllFields().isEmpty()) {
      found.add(
          new UnknownFields(
              List.of(type),
              "an Any of the type '" + name + "' (not listed in ProtobufCodec.of)",
              "list that type all the same"));
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PackedTypes types && byName.equals(types.byName);
  }

  @Override
  public int hashCode() {
    return byName.hashCode();
  }
}
