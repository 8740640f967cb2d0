package dev.leasehold.protobuf;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import dev.leasehold.CodecException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Guards the fields of a message that this build does not know, at every depth. */
final class UnknownFields {
  /** What a message of one type holds that this build does not know. */
  private record Unknown(Descriptor type, UnknownFieldSet fields) {}

  private UnknownFields() {}

  /**
   * Drops the fields whose numbers are reserved.
   *
   * @throws CodecException if a known field is stored in a form that would read as its default
   */
  static Message screened(Message message) {
    Descriptor type = message.getDescriptorForType();
    UnknownFieldSet.Builder kept = message.getUnknownFields().toBuilder();
    for (int number : message.getUnknownFields().asMap().keySet()) {
      FieldDescriptor known = type.findFieldByNumber(number);
      if (known != null) {
        throw new CodecException(
            known.getFullName() + " is stored with a type or a constant that this build lacks",
            null);
      }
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

  static boolean anyIn(Message message) {
    return hasOwn(message) || nested(message).anyMatch(UnknownFields::hasOwn);
  }

  /**
   * Returns the message that replaces a stored one, with the stored one's own unknown fields.
   *
   * @throws CodecException if a nested message may have been rebuilt without its unknown fields
   */
  static Message carry(Message stored, Message next) {
    Map<Unknown, Integer> gone = new HashMap<>();
    Map<Message, Integer> plain = new HashMap<>();
    nested(stored).forEach(message -> count(message, 1, gone, plain));
    nested(next).forEach(message -> count(message, -1, gone, plain));
    Set<Descriptor> added = new HashSet<>();
    plain.forEach(
        (message, left) -> {
          if (left < 0) {
            added.add(message.getDescriptorForType());
          }
        });
    gone.forEach(
        (unknown, left) -> {
          if (left > 0 && added.contains(unknown.type)) {
            throw new CodecException(
                "A newer build gave a stored "
                    + unknown.type.getFullName()
                    + " the fields "
                    + unknown.fields.asMap().keySet()
                    + ", and this write leaves no sure place for them. Change messages with"
                    + " toBuilder(), which keeps them",
                null);
          }
        });
    return hasOwn(next)
        ? next
        : next.toBuilder().setUnknownFields(stored.getUnknownFields()).buildPartial();
  }

  private static void count(
      Message message, int each, Map<Unknown, Integer> unknown, Map<Message, Integer> plain) {
    if (hasOwn(message)) {
      Unknown key = new Unknown(message.getDescriptorForType(), message.getUnknownFields());
      unknown.merge(key, each, Integer::sum);
    } else {
      plain.merge(message, each, Integer::sum);
    }
  }

  private static boolean hasOwn(Message message) {
    return !message.getUnknownFields().asMap().isEmpty();
  }

  private static Stream<Message> nested(Message message) {
    return message.getAllFields().values().stream()
        .flatMap(value -> value instanceof List<?> list ? list.stream() : Stream.of(value))
        .filter(Message.class::isInstance)
        .map(Message.class::cast)
        .flatMap(child -> Stream.concat(Stream.of(child), nested(child)));
  }
}
