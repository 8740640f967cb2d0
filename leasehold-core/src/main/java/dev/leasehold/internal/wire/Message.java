package dev.leasehold.internal.wire;

import org.jspecify.annotations.Nullable;

/**
 * Something that one actor sends another. It is immutable, arrays included.
 *
 * <p>Most are records with a {@link Tag}, and are written in their {@link Form}. Those that every
 * call sends, or that have several forms, override {@link #tag} and {@link #write} instead.
 *
 * <p>Each family of messages has its ranges of tags. A tag below 255 takes one byte, and any other
 * takes three. Logs store requests with their tags, so a released tag never changes.
 *
 * <ul>
 *   <li>Calls: 1-15, 224 and 300-399.
 *   <li>Members' peers: 16-47 and 400-499.
 *   <li>The coordinator: 48-79 and 500-599.
 *   <li>The store: 80-111, 176-223 and 600-799.
 *   <li>Replication: 112-143 and 800-899.
 *   <li>Operations: 144-175 and 900-999.
 * </ul>
 *
 * <p>The families share 225-254.
 */
public interface Message {
  /** The most bytes in one encoded message. */
  int MAX_BYTES = 64 << 20;

  /** Every tag is less than this. */
  int TAGS = 1000;

  /** Returns the number that tells this kind of message from all others. */
  default int tag() {
    return Messages.tagOf(this);
  }

  /** Writes the fields, without the tag. */
  default void write(Buffer out) {
    Messages.putFields(out, this);
  }

  /**
   * Returns what a peer of that level is sent in place of this message: the message itself, an
   * older form of it, or null for nothing, which looks like a loss. The shell asks once it knows
   * the connection, so no peer gets what it cannot read. A new form has a tag of its own, and a
   * message that holds others passes the question on.
   */
  default @Nullable Message at(Level level) {
    return this;
  }

  /** Whether later messages may pass this one if it is large. If not, they wait behind it. */
  default boolean mayBeOvertaken() {
    return true;
  }

  /** Reads the messages of some families. */
  @FunctionalInterface
  interface Reader {
    /** Reads the fields of a message, or returns null if the tag is not one of this reader's. */
    @Nullable Message read(int tag, Buffer in);

    /** Returns a reader of this one's families and the other's. */
    default Reader or(Reader other) {
      return new Families(this, other);
    }
  }
}
