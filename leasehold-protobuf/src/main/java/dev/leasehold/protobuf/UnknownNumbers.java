package dev.leasehold.protobuf;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.UnknownFields;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the fields and constants of a message that this build does not know, at every depth. */
final class UnknownNumbers {
  private UnknownNumbers() {}

  /**
   * Returns the constants of open enums that this build neither has nor reserves, or null if there
   * are none. They read as what they are, a number with no name.
   *
   * @throws CodecException if it lacks one of a closed enum, which would read as the default
   */
  static @Nullable UnknownFields constantsIn(Message message) {
    List<FieldDescriptor> fields = new ArrayList<>();
    for (Message each : all(message).toList()) {
      requireKnownFieldsParsed(each);
      each.getAllFields()
          .forEach(
              (field, value) -> {
                if (isUnknownConstant(value)) {
                  fields.add(field);
                }
              });
    }
    return fields.isEmpty()
        ? null
        : new UnknownFields(
            fields.stream().map(FieldDescriptor::getContainingType).distinct().toList(),
            "a constant in " + fields.get(0).getFullName(),
            "declare its number reserved");
  }

  private static boolean isUnknownConstant(Object value) {
    return value instanceof List<?> list
        ? list.stream().anyMatch(UnknownNumbers::isUnknownConstant)
        : value instanceof EnumValueDescriptor constant
            && constant.getType().findValueByNumber(constant.getNumber()) == null
            && !constant.getType().isReservedNumber(constant.getNumber());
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
