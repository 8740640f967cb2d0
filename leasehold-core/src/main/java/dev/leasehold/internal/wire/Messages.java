package dev.leasehold.internal.wire;

/** How a whole message is written: its tag, then its fields. */
public final class Messages {
  private Messages() {}

  public static void put(Buffer out, Message message) {
    out.writeByte(message.tag());
    message.write(out);
  }

  public static Message get(Buffer in, Message.Reader reader) {
    int tag = in.readUnsignedByte();
    Message message = reader.read(tag, in);
    if (message == null) {
      throw new MalformedException("a message with the unknown tag " + tag);
    }
    return message;
  }
}
