package dev.leasehold.protobuf;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Compares two messages whose builds may have different fields. */
final class MessageComparison {
  private MessageComparison() {}

  /** Whether they differ in a field that both have set. It looks into no {@code Any}. */
  static boolean contradict(Message one, Message other) {
    Map<FieldDescriptor, Object> others = other.getAllFields();
    return !PackedTypes.isAny(one.getDescriptorForType())
        && one.getAllFields().entrySet().stream()
            .filter(field -> others.containsKey(field.getKey()))
            .anyMatch(
                field -> inField(field.getKey(), field.getValue(), other.getField(field.getKey())));
  }

  private static boolean inField(FieldDescriptor field, Object one, Object other) {
    if (!(one instanceof List<?> parts && other instanceof List<?> otherParts)) {
      return inValue(one, other);
    }
    Map<Object, Object> others = byKey(field, otherParts);
    return parts.size() != otherParts.size()
        || byKey(field, parts).entrySet().stream()
            .anyMatch(
                part -> {
                  Object twin = others.get(part.getKey());
                  return twin == null || inValue(part.getValue(), twin);
                });
  }

  private static boolean inValue(Object one, Object other) {
    return one instanceof Message message
        ? contradict(message, (Message) other)
        : !one.equals(other);
  }

  /** Returns a map's entries by their keys, or a list's elements by their places. */
  private static Map<Object, Object> byKey(FieldDescriptor field, List<?> parts) {
    return IntStream.range(0, parts.size())
        .boxed()
        .collect(
            Collectors.toMap(
                at -> field.isMapField() ? keyOf((Message) parts.get(at)) : at,
                parts::get,
                (earlier, last) -> last));
  }

  private static Object keyOf(Message entry) {
    return entry.getField(entry.getDescriptorForType().findFieldByNumber(1));
  }
}
