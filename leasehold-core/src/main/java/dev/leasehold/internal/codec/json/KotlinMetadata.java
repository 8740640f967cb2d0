package dev.leasehold.internal.codec.json;

import java.lang.annotation.Annotation;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads a property's declaration from the annotation that Kotlin's compiler puts on each class. Its
 * {@code d1} is a zero and two Protocol Buffers messages, with a character for each byte. The
 * second describes the class, and names things by their places in {@code d2}.
 */
final class KotlinMetadata {
  /**
   * One property.
   *
   * @param className that of its type, or null for a type variable or a built-in type such as Int
   */
  record Declaration(@Nullable String className, boolean isPublic) {}

  private static final int CLASS_PROPERTY = 10;
  private static final int PROPERTY_NAME = 2;
  private static final int PROPERTY_TYPE = 3;
  private static final int PROPERTY_FLAGS = 11;
  private static final int TYPE_CLASS_NAME = 6;

  private static final int VISIBILITY_MASK = 0b1110;
  private static final int PUBLIC = 0b0110;

  private KotlinMetadata() {}

  /** Returns null if the field is no property of a Kotlin class. */
  static @Nullable Declaration of(Field field) {
    for (Annotation each : field.getDeclaringClass().getDeclaredAnnotations()) {
      if (each.annotationType().getName().equals("kotlin.Metadata")) {
        try {
          return find(field.getName(), String.join("", texts(each, "d1")), texts(each, "d2"));
        } catch (ReflectiveOperationException | RuntimeException strippedByAShrinker) {
          return null;
        }
      }
    }
    return null;
  }

  private static String[] texts(Annotation metadata, String name)
      throws ReflectiveOperationException {
    return (String[]) metadata.annotationType().getMethod(name).invoke(metadata);
  }

  private static @Nullable Declaration find(String name, String data, String[] names) {
    ByteBuffer in = ByteBuffer.wrap(data.getBytes(StandardCharsets.ISO_8859_1));
    if (in.get() != 0) {
      return null;
    }
    var unused = Message.take(in, Message.varint(in));
    for (Message property : new Message(in).parts(CLASS_PROPERTY)) {
      if (names[property.number(PROPERTY_NAME, 0)].equals(name)) {
        int id = property.parts(PROPERTY_TYPE).get(0).number(TYPE_CLASS_NAME, -1);
        return new Declaration(
            id < 0 ? null : classNameIn(names[id]),
            (property.number(PROPERTY_FLAGS, PUBLIC) & VISIBILITY_MASK) == PUBLIC);
      }
    }
    return null;
  }

  private static @Nullable String classNameIn(String descriptor) {
    return descriptor.endsWith(";")
        ? descriptor.substring(1, descriptor.length() - 1).replace('/', '.')
        : null;
  }

  /** One message's numbers and nested messages, by their fields. */
  private static final class Message {
    private final Map<Integer, Integer> numbers = new HashMap<>();
    private final Map<Integer, List<ByteBuffer>> nested = new HashMap<>();

    Message(ByteBuffer in) {
      while (in.hasRemaining()) {
        int tag = varint(in);
        switch (tag & 7) {
          case 0 -> numbers.put(tag >>> 3, varint(in));
          case 1 -> in.getLong();
          case 2 ->
              nested
                  .computeIfAbsent(tag >>> 3, unused -> new ArrayList<>())
                  .add(take(in, varint(in)));
          default -> in.getInt();
        }
      }
    }

    int number(int field, int ifAbsent) {
      return numbers.getOrDefault(field, ifAbsent);
    }

    List<Message> parts(int field) {
      return nested.getOrDefault(field, List.of()).stream()
          .map(each -> new Message(each.duplicate()))
          .toList();
    }

    static ByteBuffer take(ByteBuffer in, int length) {
      ByteBuffer part = in.slice(in.position(), length);
      in.position(in.position() + length);
      return part;
    }

    static int varint(ByteBuffer in) {
      long number = 0;
      for (int shift = 0; ; shift += 7) {
        byte next = in.get();
        number |= (next & 0x7fL) << shift;
        if (next >= 0) {
          return (int) number;
        }
      }
    }
  }
}
