package dev.leasehold.internal.wire;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads several families of messages. Only the first message with a tag is offered to each. */
final class Families implements Message.Reader {
  private final List<Message.Reader> readers = new ArrayList<>();

  /** Threads may race on it, since all of them would store the same reader. */
  private final Message.@Nullable Reader[] byTag = new Message.Reader[Message.TAGS];

  Families(Message.Reader first, Message.Reader second) {
    for (Message.Reader reader : List.of(first, second)) {
      readers.addAll(reader instanceof Families several ? several.readers : List.of(reader));
    }
  }

  @Override
  public @Nullable Message read(int tag, Buffer in) {
    Message.Reader known = byTag[tag];
    return known != null ? known.read(tag, in) : search(tag, in);
  }

  private @Nullable Message search(int tag, Buffer in) {
    for (Message.Reader reader : readers) {
      Message message = reader.read(tag, in);
      if (message != null) {
        byTag[tag] = reader;
        return message;
      }
    }
    return null;
  }
}
