package dev.leasehold.protobuf;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import dev.leasehold.CodecException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Guards the fields of a message that this build does not know, at every depth. */
final class UnknownFields {
  /** What a message of one type holds that this build does not know. */
  private record Unknown(Descriptor type, UnknownFieldSet fields) {
    static Unknown of(Message message) {
      return new Unknown(message.getDescriptorForType(), message.getUnknownFields());
    }
  }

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
        throw StoredFields.changed(known);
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
    refuseDoubt(nested(stored).toList(), nested(next).toList(), List.of());
    Message kept = withOwnOf(stored, next);
    refuseNewChoices(all(stored).toList(), all(kept).toList());
    return kept;
  }

  private static Message withOwnOf(Message stored, Message next) {
    return hasOwn(next) || next.getDescriptorForType() != stored.getDescriptorForType()
        ? next
        : next.toBuilder().setUnknownFields(stored.getUnknownFields()).buildPartial();
  }

  /** Applies the check of {@link #carry} to all keys of a write at once, and to its result. */
  static void checkAcrossKeys(
      List<@Nullable Object> before, List<@Nullable Object> after, @Nullable Object result) {
    List<Message> inputs = new ArrayList<>();
    List<Message> outputs = new ArrayList<>();
    for (int i = 0; i < before.size(); i++) {
      Object next = after.get(i);
      if (before.get(i) instanceof Message stored) {
        all(stored).forEach(inputs::add);
        next = next instanceof Message message ? withOwnOf(stored, message) : next;
      }
      all(next).forEach(outputs::add);
    }
    refuseDoubt(inputs, outputs, all(result).filter(shown -> !hasOwn(shown)).toList());
    refuseNewChoices(inputs, outputs);
  }

  /**
   * An unknown field may be the case of a oneof that looks unset. It is written last, and so would
   * override a case that this build sets.
   */
  private static void refuseNewChoices(List<Message> inputs, List<Message> outputs) {
    Set<List<Object>> chosen = new HashSet<>();
    Set<Unknown> read = new HashSet<>();
    for (Message input : inputs) {
      read.add(Unknown.of(input));
      choices(input).forEach(chosen::add);
    }
    for (Message output : outputs) {
      if (read.contains(Unknown.of(output)) && !choices(output).allMatch(chosen::contains)) {
        throw doubt(output, "One may be a case of the oneof that it sets");
      }
    }
  }

  /** Returns the oneofs that are set beside unknown fields, each with those fields. */
  private static Stream<List<Object>> choices(Message message) {
    return message.getDescriptorForType().getOneofs().stream()
        .filter(oneof -> hasOwn(message) && message.hasOneof(oneof))
        .filter(oneof -> !oneof.getField(0).toProto().getProto3Optional())
        .map(oneof -> List.of(oneof, Unknown.of(message)));
  }

  /** Fails if a message with unknown fields is gone, and a new one of its type may be it. */
  private static void refuseDoubt(List<Message> inputs, List<Message> kept, List<Message> shown) {
    Map<Unknown, Integer> gone = new HashMap<>();
    Map<Message, Integer> plain = new HashMap<>();
    inputs.forEach(message -> count(message, 1, gone, plain));
    kept.forEach(message -> count(message, -1, gone, plain));
    shown.forEach(message -> plain.putIfAbsent(message, -1));
    Set<Descriptor> added = new HashSet<>();
    plain.forEach(
        (message, left) -> {
          if (left < 0) {
            added.add(message.getDescriptorForType());
          }
        });
    for (Message input : inputs) {
      if (gone.getOrDefault(Unknown.of(input), 0) > 0
          && added.contains(input.getDescriptorForType())) {
        throw doubt(input, "Change messages with toBuilder(), which keeps them");
      }
    }
  }

  private static CodecException doubt(Message input, String advice) {
    return new CodecException(
        "A newer build gave a stored "
            + input.getDescriptorForType().getFullName()
            + " the fields "
            + input.getUnknownFields().asMap().keySet()
            + ", and this write leaves no sure place for them. "
            + advice,
        null);
  }

  private static void count(
      Message message, int each, Map<Unknown, Integer> unknown, Map<Message, Integer> plain) {
    if (hasOwn(message)) {
      unknown.merge(Unknown.of(message), each, Integer::sum);
    } else {
      plain.merge(message, each, Integer::sum);
    }
  }

  private static Stream<Message> all(@Nullable Object value) {
    return value instanceof Message message
        ? Stream.concat(Stream.of(message), nested(message))
        : Stream.empty();
  }

  private static boolean hasOwn(Message message) {
    return !message.getUnknownFields().asMap().isEmpty();
  }

  private static Stream<Message> nested(Message message) {
    return message.getAllFields().values().stream()
        .flatMap(value -> value instanceof List<?> list ? list.stream() : Stream.of(value))
        .flatMap(UnknownFields::all);
  }
}
