package dev.leasehold.protobuf;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import dev.leasehold.CodecException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Says in a payload's own bytes how its writer encoded each field, since no entry does. The mark is
 * padding in a varint, so every parser reads the same message. This is a stored format.
 *
 * <p>The first field at each path has spare bytes in its tag: three for a text, bytes or a message,
 * two for a zigzag number or a fraction, and one for any other number. A packed list also has one
 * in its length for elements of 32 bits, and two for 64.
 */
final class EncodingMarks {
  private static final int LONGEST_VARINT = 5;

  private final Set<Integer> marked = new HashSet<>();
  private final Map<Integer, EncodingMarks> below = new HashMap<>();

  private EncodingMarks() {}

  /**
   * Returns a message's bytes with this build's marks.
   *
   * @throws CodecException if they have other marks
   */
  static byte[] addedTo(Descriptor type, byte[] bytes) throws IOException {
    return new EncodingMarks().copy(type, bytes);
  }

  private byte[] copy(Descriptor type, byte[] bytes) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream(bytes.length);
    CodedInputStream in = CodedInputStream.newInstance(bytes);
    while (!in.isAtEnd()) {
      int beforeTag = in.getTotalBytesRead();
      int tag = in.readTag();
      int afterTag = in.getTotalBytesRead();
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      boolean hasLength = WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
      int tagPadding = afterTag - beforeTag - sizeOf(tag);
      int length = hasLength ? in.readRawVarint32() : 0;
      int start = in.getTotalBytesRead();
      if (hasLength) {
        in.skipRawBytes(length);
      } else {
        in.skipField(tag);
      }
      byte[] content = Arrays.copyOfRange(bytes, start, in.getTotalBytesRead());
      if (field != null) {
        requireMark(field, tagPadding, hasLength ? start - afterTag - sizeOf(length) : -1);
      }
      if (field != null && hasLength && field.getType() == FieldDescriptor.Type.MESSAGE) {
        EncodingMarks inner = below.computeIfAbsent(tag, unused -> new EncodingMarks());
        content = inner.copy(field.getMessageType(), content);
      }
      FieldDescriptor first =
          field != null && hasRoom(field, tag, content.length) && marked.add(tag) ? field : null;
      put(out, tag, first == null ? 0 : tagPaddingOf(first));
      if (hasLength) {
        put(out, content.length, first == null ? 0 : lengthPaddingOf(first));
      }
      out.writeBytes(content);
    }
    return out.toByteArray();
  }

  private static boolean hasRoom(FieldDescriptor field, int tag, int length) {
    return sizeOf(tag) + tagPaddingOf(field) <= LONGEST_VARINT
        && sizeOf(length) + lengthPaddingOf(field) <= LONGEST_VARINT;
  }

  /** Takes -1 for the padding of a field that has no length. */
  private static void requireMark(FieldDescriptor field, int tagPadding, int lengthPadding) {
    if (tagPadding > 0
        && (tagPadding != tagPaddingOf(field)
            || (lengthPadding >= 0 && lengthPadding != lengthPaddingOf(field)))) {
      throw new CodecException(
          "This build would read %s in another sense than the one that wrote it, which had a type with another encoding. Undo that change, or give the field a new number"
              .formatted(field.getFullName()),
          null);
    }
  }

  private static int tagPaddingOf(FieldDescriptor field) {
    return switch (FieldEncodings.wordFor(field)) {
      case "varint", "fixed32", "fixed64" -> 1;
      case "zigzag", "float", "double" -> 2;
      case "bytes" -> 3;
      default -> 0;
    };
  }

  private static int lengthPaddingOf(FieldDescriptor field) {
    return switch (field.getLiteType().getWireType()) {
      case WireFormat.WIRETYPE_FIXED32 -> 1;
      case WireFormat.WIRETYPE_FIXED64 -> 2;
      default -> 0;
    };
  }

  private static int sizeOf(int varint) {
    return CodedOutputStream.computeUInt32SizeNoTag(varint);
  }

  private static void put(ByteArrayOutputStream out, int varint, int padding) {
    int rest = varint;
    for (int left = sizeOf(varint) + padding; left > 0; left--, rest >>>= 7) {
      out.write((rest & 0x7f) | (left > 1 ? 0x80 : 0));
    }
  }
}
