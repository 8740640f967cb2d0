package dev.leasehold.protobuf;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Lists how a message's fields are encoded and their defaults, by their paths of numbers. The words
 * are stored.
 */
final class FieldEncodings {
  /** Beyond so many paths, a type is listed only where it first occurs. */
  private static final int MOST_PATHS_WITH_REPEATS = 1000;

  private record Place(Descriptor type, String path, List<Descriptor> above) {}

  private FieldEncodings() {}

  /** Returns those of a type whose name is stored, as in an {@code Any}. */
  static Map<String, String> ofNamed(Descriptor root) {
    Map<String, String> byPath = new HashMap<>();
    of(root).forEach((path, word) -> byPath.put("<" + root.getFullName() + ">" + path, word));
    return byPath;
  }

  static Map<String, String> of(Descriptor root) {
    Map<String, String> byPath = new HashMap<>();
    Set<Descriptor> listed = new HashSet<>();
    Queue<Place> places = new ArrayDeque<>(List.of(new Place(root, "", List.of())));
    while (!places.isEmpty()) {
      Place at = places.remove();
      if (listed.add(at.type)
          || (byPath.size() < MOST_PATHS_WITH_REPEATS && !at.above.contains(at.type))) {
        List<Descriptor> above = Stream.concat(at.above.stream(), Stream.of(at.type)).toList();
        for (FieldDescriptor field : at.type.getFields()) {
          String path = at.path + "." + field.getNumber();
          // A number of another wire type fails its read, unless it is in a packed list.
          byPath.put(
              path + " (wire type " + field.getLiteType().getWireType() + ")", wordFor(field));
          if (field.isPackable()) {
            byPath.put(path + "[]", wordFor(field));
            byPath.put(path + " (wire type 2)", "packed list");
          }
          if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
            places.add(new Place(field.getMessageType(), path, above));
          } else if (!field.isRepeated()) {
            byPath.put(path + " (default)", defaultOf(field));
          }
        }
      }
    }
    return byPath;
  }

  /** Returns the same word for one default in any of the types that a field may change between. */
  private static String defaultOf(FieldDescriptor field) {
    Object value = field.getDefaultValue();
    if (value instanceof EnumValueDescriptor constant) {
      return Integer.toString(constant.getNumber());
    } else if (value instanceof Boolean flag) {
      return flag ? "1" : "0";
    } else if (value instanceof Double || value instanceof Float) {
      double number = ((Number) value).doubleValue();
      return number == 0 ? "0" : Double.toHexString(number);
    } else if (value instanceof Number) {
      return value.toString();
    }
    ByteString bytes =
        value instanceof ByteString own ? own : ByteString.copyFromUtf8((String) value);
    return bytes.isEmpty() ? "0" : "0x" + HexFormat.of().formatHex(bytes.toByteArray());
  }

  /** Types share a word if Protocol Buffers lets a field change between them. */
  static String wordFor(FieldDescriptor field) {
    return switch (field.getType()) {
      case INT32, INT64, UINT32, UINT64, BOOL, ENUM -> "varint";
      case SINT32, SINT64 -> "zigzag";
      case FIXED32, SFIXED32 -> "fixed32";
      case FIXED64, SFIXED64 -> "fixed64";
      case FLOAT -> "float";
      case DOUBLE -> "double";
      case STRING, BYTES, MESSAGE -> "bytes";
      case GROUP -> "group";
    };
  }
}
