package dev.leasehold.protobuf;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.Message;
import dev.leasehold.internal.codec.FieldTrees;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Shows a message's set fields as {@link FieldTrees} does.
 *
 * @param packed the types that an {@code Any} may hold
 */
record MessageTrees(@Nullable PackedTypes packed) {
  /** These files' messages stand for plain values, and never gain a field. */
  private static final Set<String> SETTLED =
      Set.of(
          "google/protobuf/duration.proto",
          "google/protobuf/field_mask.proto",
          "google/protobuf/struct.proto",
          "google/protobuf/timestamp.proto",
          "google/protobuf/wrappers.proto");

  Object of(Object value) {
    if (value instanceof List<?> elements) {
      return new ArrayList<>(elements.stream().map(this::of).toList());
    }
    return value instanceof Message message
            && !SETTLED.contains(message.getDescriptorForType().getFile().getName())
        ? fieldsOf(message)
        : Optional.of(value);
  }

  private Object fieldsOf(Message message) {
    Descriptor type = message.getDescriptorForType();
    List<Message> inside = new ArrayList<>();
    if (packed != null && PackedTypes.isAny(type) && packed.open(message, inside)) {
      return of(inside.get(0));
    }
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put(FieldTrees.TYPE, type.getFullName());
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              // To set one of several is to clear the others, so they count as one field.
              OneofDescriptor choice = field.getRealContainingOneof();
              fields.put(choice == null ? field.getName() : choice.getName(), of(value));
            });
    return fields;
  }
}
