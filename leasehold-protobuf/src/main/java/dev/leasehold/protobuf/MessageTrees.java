package dev.leasehold.protobuf;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.UnknownFieldSet;
import dev.leasehold.internal.codec.FieldTrees;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shows the fields that a message's bytes name, as {@link FieldTrees} does.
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

  private static final Set<Object> DEFAULTS = Set.of(0, 0L, ByteString.EMPTY);

  Object of(Descriptor type, UnknownFieldSet wire) throws IOException {
    if (SETTLED.contains(type.getFile().getName())) {
      return Optional.of(wire);
    }
    Descriptor inside =
        packed != null && PackedTypes.isAny(type)
            ? packed.typeAt(joined(wire, Any.TYPE_URL_FIELD_NUMBER).toStringUtf8())
            : null;
    if (inside != null) {
      return of(inside, UnknownFieldSet.parseFrom(joined(wire, Any.VALUE_FIELD_NUMBER)));
    }
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put(FieldTrees.TYPE, type.getFullName());
    for (FieldDescriptor field : type.getFields()) {
      if (wire.hasField(field.getNumber()) || type.getOptions().getMapEntry()) {
        // To set one of several is to clear the others, so they count as one field.
        OneofDescriptor choice = field.getRealContainingOneof();
        fields.put(choice == null ? field.getName() : choice.getName(), contentOf(field, wire));
      }
    }
    return fields;
  }

  private Object contentOf(FieldDescriptor field, UnknownFieldSet wire) throws IOException {
    UnknownFieldSet.Field sent = wire.getField(field.getNumber());
    if (field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
      List<?> values =
          Stream.of(
                  sent.getVarintList(),
                  sent.getFixed32List(),
                  sent.getFixed64List(),
                  sent.getLengthDelimitedList())
              .flatMap(List::stream)
              .toList();
      boolean isUnset = !field.hasPresence() && !field.isRepeated() && DEFAULTS.containsAll(values);
      return isUnset ? "" : Optional.of(values);
    }
    List<UnknownFieldSet> messages = new ArrayList<>(sent.getGroupList());
    for (ByteString each : sent.getLengthDelimitedList()) {
      messages.add(UnknownFieldSet.parseFrom(each));
    }
    if (!field.isRepeated()) {
      UnknownFieldSet.Builder merged = UnknownFieldSet.newBuilder();
      messages.forEach(merged::mergeFrom);
      return of(field.getMessageType(), merged.build());
    }
    List<Object> elements = new ArrayList<>();
    for (UnknownFieldSet each : messages) {
      elements.add(of(field.getMessageType(), each));
    }
    return elements;
  }

  private static ByteString joined(UnknownFieldSet wire, int number) {
    return ByteString.copyFrom(wire.getField(number).getLengthDelimitedList());
  }
}
