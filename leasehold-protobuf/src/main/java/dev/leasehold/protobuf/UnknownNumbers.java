package dev.leasehold.protobuf;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Setting;
import dev.leasehold.internal.codec.UnknownFields;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the fields and constants of a message that this build does not know, at every depth. */
final class UnknownNumbers {
  private UnknownNumbers() {}

  /**
   * Returns the constants that this build lacks, or null if there are none. One of an open enum
   * reads as a number with no name, and passes if it is reserved. One of a closed enum reads as not
   * set, so no copy keeps it.
   *
   * @throws CodecException if another known field is stored in a form that would read as its
   *     default
   */
  static @Nullable UnknownFields constantsIn(Message message) {
    List<FieldDescriptor> fields = new ArrayList<>();
    for (Message each : all(message).toList()) {
      fields.addAll(closedConstantsIn(each));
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
            "keep the constant in its enum, or in an open enum declare its number reserved, and it is lost");
  }

  private static boolean isUnknownConstant(Object value) {
    return value instanceof List<?> list
        ? list.stream().anyMatch(UnknownNumbers::isUnknownConstant)
        : value instanceof EnumValueDescriptor constant
            && constant.getType().findValueByNumber(constant.getNumber()) == null
            && !constant.getType().isReservedNumber(constant.getNumber());
  }

  /**
   * The parser puts what it cannot take for a known field among the unknown ones. Returns the
   * fields in which that is an enum's constant, and throws for any other.
   */
  private static List<FieldDescriptor> closedConstantsIn(Message message) {
    List<FieldDescriptor> fields = new ArrayList<>(0);
    message
        .getUnknownFields()
        .asMap()
        .forEach(
            (number, stored) -> {
              FieldDescriptor known = message.getDescriptorForType().findFieldByNumber(number);
              if (known != null && !holdsConstants(known, stored)) {
                throw StoredFields.changed(known);
              }
              if (known != null) {
                fields.add(known);
              }
            });
    return fields;
  }

  /** A generated class sets aside a map's whole entry. */
  private static boolean holdsConstants(FieldDescriptor field, UnknownFieldSet.Field stored) {
    boolean map = field.isMapField();
    FieldDescriptor value = map ? field.getMessageType().findFieldByName("value") : field;
    return value.getJavaType() == FieldDescriptor.JavaType.ENUM
        && (map ? stored.getVarintList() : stored.getLengthDelimitedList()).isEmpty()
        && stored.getFixed32List().isEmpty()
        && stored.getFixed64List().isEmpty()
        && stored.getGroupList().isEmpty();
  }

  /** Drops the fields whose numbers are reserved. */
  static Message screened(Message message) {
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
   * @param unset the fields whose stored default this build cannot tell from none, and the maps
   *     whose entries have further fields
   */
  static @Nullable UnknownFields in(Message message, List<FieldDescriptor> unset) {
    List<Message> holders = all(message).filter(each -> !unknownNumbersOf(each).isEmpty()).toList();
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
    if (holders.isEmpty() && unset.get(0).isMapField()) {
      return new UnknownFields(
          types,
          "further fields in the entries of " + unset.get(0).getFullName(),
          "declare the map as a repeated message that reserves their numbers, and what they hold is lost");
    }
    return holders.isEmpty()
        ? new UnknownFields(
            types,
            type + " with optional presence of the fields [" + unset.get(0).getName() + "]",
            "declare their numbers reserved, and what they hold is lost; otherwise declare them optional")
        : new UnknownFields(
            types,
            type + " with the fields " + unknownNumbersOf(holders.get(0)),
            "declare their numbers reserved, and what they hold is lost",
            unset.isEmpty() ? unseenIn(holders) : Set.of(Setting.UNNAMED));
  }

  /** A stored field is always set, so its content does not matter. */
  private static Set<Setting> unseenIn(List<Message> holders) {
    Set<Setting> unseen = new HashSet<>();
    for (Message holder : holders) {
      unknownNumbersOf(holder)
          .forEach(number -> unseen.add(new Setting(nameOf(holder, number), "")));
    }
    return unseen;
  }

  /** Names a field alike in the builds that have it and in those that lack it. */
  static String nameOf(Message holder, int number) {
    return holder.getDescriptorForType().getFullName() + "." + number;
  }

  private static List<Integer> unknownNumbersOf(Message message) {
    return message.getUnknownFields().asMap().keySet().stream()
        .filter(number -> message.getDescriptorForType().findFieldByNumber(number) == null)
        .toList();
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
