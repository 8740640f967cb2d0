package dev.leasehold.internal.wire;

import java.util.HashMap;
import java.util.Map;

/** How a whole message is written: its tag, then its fields. */
public final class Messages {
  /** In place of a tag, this byte says that the tag is in the next two. */
  private static final int WIDE = 255;

  private record Declared(int tag, Form form) {}

  private static final ClassValue<Declared> DECLARED =
      new ClassValue<>() {
        @Override
        protected Declared computeValue(Class<?> type) {
          try {
            return new Declared(type.getAnnotation(Tag.class).value(), Form.ofRecord(type));
          } catch (ReflectiveOperationException e) {
            throw unwrap(e);
          }
        }
      };

  private Messages() {}

  public static void put(Buffer out, Message message) {
    int tag = message.tag();
    if (tag < WIDE) {
      out.writeByte(tag);
    } else {
      out.writeByte(WIDE).writeShort(tag);
    }
    message.write(out);
  }

  public static Message get(Buffer in, Message.Reader reader) {
    int tag = in.readUnsignedByte();
    if (tag == WIDE) {
      tag = in.readUnsignedByte() << Byte.SIZE | in.readUnsignedByte();
    }
    Message message = tag < Message.TAGS ? reader.read(tag, in) : null;
    if (message == null) {
      throw new MalformedException("a message with the unknown tag " + tag);
    }
    return message;
  }

  /** Returns a reader of the records with a {@link Tag} that are declared in a class's file. */
  public static Message.Reader declaredIn(Class<?> family) {
    Map<Integer, Class<? extends Message>> types = new HashMap<>();
    for (Class<?> type : family.getNestMembers()) {
      Tag tag = type.getAnnotation(Tag.class);
      if (tag != null && types.put(tag.value(), type.asSubclass(Message.class)) != null) {
        throw new IllegalArgumentException(family + " uses the tag " + tag.value() + " twice");
      }
    }
    return (tag, in) -> types.containsKey(tag) ? getFields(in, types.get(tag)) : null;
  }

  /** Reads what {@link Message#write} wrote of a record that has a {@link Tag}. */
  public static <M extends Message> M getFields(Buffer in, Class<M> type) {
    try {
      return type.cast(DECLARED.get(type).form.get(in));
    } catch (ReflectiveOperationException e) {
      throw unwrap(e);
    }
  }

  static void putFields(Buffer out, Message message) {
    try {
      DECLARED.get(message.getClass()).form.put(out, message);
    } catch (ReflectiveOperationException e) {
      throw unwrap(e);
    }
  }

  static int tagOf(Message message) {
    return DECLARED.get(message.getClass()).tag;
  }

  private static RuntimeException unwrap(ReflectiveOperationException e) {
    if (e.getCause() instanceof Error error) {
      throw error;
    }
    return e.getCause() instanceof RuntimeException thrown ? thrown : new IllegalStateException(e);
  }

  /** Returns a message that was read under a tag, unless it would be written under another. */
  public static Message inForm(int tag, Message message) {
    if (message.tag() != tag) {
      throw new MalformedException("message " + tag + " without the fields that it is for");
    }
    return message;
  }
}
