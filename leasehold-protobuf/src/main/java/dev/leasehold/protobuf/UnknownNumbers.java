package dev.leasehold.protobuf;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.UnknownFields;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the fields and constants of a message that this build does not know, at every depth. */
final class UnknownNumbers {
  private UnknownNumbers() {}

  /**
   * Throws {@link CodecException} if the message holds an enum constant that this build lacks. A
   * closed enum's is among the unknown fields. An open enum's is in its own field, where a reserved
   * number may stay.
   */
  static void requireKnownConstants(Message message) {
    requireKnownFieldsParsed(message);
    message.getAllFields().forEach(UnknownNumbers::requireKnownConstants);
  }

  private static void requireKnownConstants(FieldDescriptor field, Object value) {
    if (value instanceof Message nested) {
      requireKnownConstants(nested);
    } else if (value instanceof List<?> list) {
      list.forEach(element -> requireKnownConstants(field, element));
    } else if (value instanceof EnumValueDescriptor constant
        && constant.getType().findValueByNumber(constant.getNumber()) == null
        && !constant.getType().isReservedNumber(constant.getNumber())) {
      throw StoredFields.changed(field);
    }
  }

  /** The parser puts what it cannot take for a known field among the unknown ones. */
  private static void requireKnownFieldsParsed(Message message) {
    for (int number : message.getUnknownFields().asMap().keySet()) {
      FieldDescriptor known = message.getDescriptorForType().findFieldByNumber(number);
      if (known != null) {
        throw StoredFields.changed(known);
      }
    }
  }

  /**
   * Drops the fields whose numbers are reserved.
   *
   * @throws CodecException if a known field is stored in a form that would read as its default
   */
  static Message screened(Message message) {
    requireKnownFieldsParsed(message);
    Descriptor type = message.getDescriptorForType();
    UnknownFieldSet.Builder kept = message.getUnknownFields().toBuilder();
    for (int number : message.getUnknownFields().asMap().keySet()) {
      if (type.isReservedNumber(number)) {
        kept.clearField(number);
      }
    }
    Message.Builder screened = message.toBuilder().setUnknownFields(kept.build());
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (value instanceof Message nested) {
                screened.setField(field, screened(nested));
              } else if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                screened.clearField(field);
                for (Object element : (List<?>) value) {
                  screened.addRepeatedField(field, screened((Message) element));
                }
              }
            });
    return screened.buildPartial();
  }

  /**
   * Returns what a message holds that this build does not know, or null if nothing.
   *
   * @param unset the fields whose stored default this build cannot tell from none
   */
  static @Nullable UnknownFields in(Message message, List<FieldDescriptor> unset) {
    List<Message> holders =
        all(message).filter(each -> !each.getUnknownFields().asMap().isEmpty()).toList();
    List<Descriptor> types =
        Stream.concat(
                holders.stream().map(Message::getDescriptorForType),
                unset.stream().map(FieldDescriptor::getContainingType))
            .distinct()
            .toList();
    if (types.isEmpty()) {
      return null;
    }
    String type = "a " + types.get(0).getFullName();
    return holders.isEmpty()
        ? new UnknownFields(
            types,
            type + " with optional presence of the fields [" + unset.get(0).getName() + "]",
            "declare their numbers reserved; otherwise declare them optional")
        : new UnknownFields(
            types,
            type + " with the fields " + holders.get(0).getUnknownFields().asMap().keySet(),
            "declare their numbers reserved");
  }

  /** Returns the messages in a value, at every depth. */
  static Stream<Message> all(Object value) {
    if (value instanceof Message message) {
      return Stream.concat(
          Stream.of(message),
          message.getAllFields().values().stream().flatMap(UnknownNumbers::all));
    }
    return value instanceof List<?> list
        ? list.stream().flatMap(UnknownNumbers::all)
        : Stream.empty();
  }
}
