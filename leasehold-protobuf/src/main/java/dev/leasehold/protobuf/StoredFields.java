package dev.leasehold.protobuf;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import dev.leasehold.CodecException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that parsing has changed no known field. The parser silently cuts an {@code int64} down to
 * an {@code int32}, and keeps only the last element of a repeated field that it takes for a single
 * one.
 */
final class StoredFields {
  /** One value on the wire. A nested message is one too, beside those inside it. */
  private record Leaf(FieldDescriptor field, Object value) {}

  /** Stands for the value of a single field that holds its default. */
  private static final Object ONLY_DEFAULT = new Object();

  /** Stands for a map's entry with more than a key and a value, which a generated class drops. */
  private static final Object FULLER_ENTRY = new Object();

  private StoredFields() {}

  /**
   * Throws unless the second encoding has all that the first has in the known fields.
   *
   * @return the fields that are set to their default in the first, and unset in the second. Only a
   *     build in which they are optional stores that, and it means something by it. Also the maps
   *     whose entries have lost a further field
   */
  static List<FieldDescriptor> requireGivenBack(Descriptor type, byte[] stored, byte[] again)
      throws IOException {
    Map<Leaf, Integer> left = new LinkedHashMap<>();
    count(type, UnknownFieldSet.parseFrom(stored), 1, left);
    count(type, UnknownFieldSet.parseFrom(again), -1, left);
    List<FieldDescriptor> unset = new ArrayList<>();
    left.forEach(
        (leaf, count) -> {
          if (count > 0 && (leaf.value.equals(ONLY_DEFAULT) || leaf.value.equals(FULLER_ENTRY))) {
            unset.add(leaf.field);
          } else if (count > 0) {
            throw changed(leaf.field);
          }
        });
    return unset;
  }

  static CodecException changed(FieldDescriptor field) {
    return new CodecException(
        field.getFullName() + " is stored with a type that this build lacks", null);
  }

  private static void count(
      Descriptor type, UnknownFieldSet message, int each, Map<Leaf, Integer> counts)
      throws IOException {
    for (FieldDescriptor field : type.getFields()) {
      List<Object> values = valuesOf(field, message.getField(field.getNumber()));
      for (Object value : values) {
        Object leaf = value;
        if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
          UnknownFieldSet nested =
              value instanceof ByteString bytes
                  ? UnknownFieldSet.parseFrom(bytes)
                  : (UnknownFieldSet) value;
          count(field.getMessageType(), nested, each, counts);
          if (field.isMapField() && nested.asMap().keySet().stream().anyMatch(n -> n > 2)) {
            counts.merge(new Leaf(field, FULLER_ENTRY), each, Integer::sum);
          }
          leaf = true;
        }
        boolean onlyDefault =
            !field.isRepeated()
                && values.size() == 1
                && List.of(0, 0L, ByteString.EMPTY).contains(leaf);
        counts.merge(new Leaf(field, onlyDefault ? ONLY_DEFAULT : leaf), each, Integer::sum);
      }
    }
  }

  private static List<Object> valuesOf(FieldDescriptor field, UnknownFieldSet.Field stored)
      throws IOException {
    List<Object> values = new ArrayList<>(stored.getVarintList());
    values.addAll(stored.getFixed32List());
    values.addAll(stored.getFixed64List());
    values.addAll(stored.getGroupList());
    for (ByteString bytes : stored.getLengthDelimitedList()) {
      if (!field.isPackable()) {
        values.add(bytes);
        continue;
      }
      for (CodedInputStream packed = bytes.newCodedInput(); !packed.isAtEnd(); ) {
        switch (field.getLiteType().getWireType()) {
          case WireFormat.WIRETYPE_FIXED32 -> values.add(packed.readRawLittleEndian32());
          case WireFormat.WIRETYPE_FIXED64 -> values.add(packed.readRawLittleEndian64());
          default -> values.add(packed.readRawVarint64());
        }
      }
    }
    return values;
  }
}
