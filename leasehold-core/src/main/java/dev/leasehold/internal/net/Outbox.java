package dev.leasehold.internal.net;

import dev.leasehold.internal.socket.Buffers;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The encoded messages for one peer that no connection has been given yet. */
final class Outbox {
  /** A message over this size goes in pieces, between which smaller ones pass. */
  static final int PIECE_BYTES = 64 << 10;

  private final Buffers buffers;
  private final ArrayDeque<Buffer> large = new ArrayDeque<>(0);
  private @Nullable Buffer frames;
  private long largeBytes;

  /** The newest level that a waiting message was encoded for. */
  private Level encodedFor = Level.OLDEST;

  /** What was added while the peer's level was unknown. It goes after all else. */
  private final List<Unfitted> unfitted = new ArrayList<>(0);

  private long unfittedBytes;

  /** No peer would accept a message of this length. */
  static final class TooLarge extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    TooLarge(Message message, int length) {
      super("Message " + message.tag() + " has " + length + " bytes, over " + Message.MAX_BYTES);
    }
  }

  Outbox(Buffers buffers) {
    this.buffers = buffers;
  }

  /**
   * Adds a message, and returns its size. If it throws, the others are unharmed. The message is not
   * read again once this has returned.
   *
   * @param level what the peer can read, or null if there is no connection to tell
   */
  int add(Message message, @Nullable Level level) {
    if (level == null) {
      Unfitted waiting = new Unfitted(message);
      unfitted.add(waiting);
      unfittedBytes += waiting.bytes();
      return waiting.bytes();
    }
    return addReadable(message.at(level), level);
  }

  private int addReadable(@Nullable Message readable, Level level) {
    if (readable == null) {
      return 0;
    }
    if (!hasFitted() || level.has(encodedFor)) {
      encodedFor = level;
    }
    return encode(readable);
  }

  /** Leaves only what a peer of that level can read, and returns false if more than that went. */
  boolean fitTo(Level level) {
    boolean whole = level.has(encodedFor) || !hasFitted();
    List<Unfitted> waited = List.copyOf(unfitted);
    clearUnfitted();
    if (!whole) {
      clear();
    }
    waited.forEach(message -> addReadable(message.at(level), level));
    return whole;
  }

  /** Returns the length, unless no peer would accept a message of it. */
  static int checkedLength(Message message, int length) {
    if (length > Message.MAX_BYTES) {
      throw new TooLarge(message, length);
    }
    return length;
  }

  private int encode(Message message) {
    if (frames == null) {
      frames = buffers.take();
    }
    Buffer out = frames;
    int start = out.writerIndex();
    int end = start;
    try {
      Messages.put(out.writeInt(0), message);
      int length = checkedLength(message, out.writerIndex() - start - Frame.HEADER_BYTES);
      if (length > PIECE_BYTES && message.mayBeOvertaken()) {
        // The small frames before it are copied, and the large message stays where it is.
        frames = start == 0 ? null : buffers.take().writeBytes(out.array(), 0, start);
        end = out.writerIndex();
        large.add(out.readerIndex(start + Frame.HEADER_BYTES));
        largeBytes += length;
      } else {
        end = out.setInt(start, Frame.MESSAGE.header(length)).writerIndex();
      }
      return length;
    } finally {
      out.writerIndex(end);
    }
  }

  /** Hands over the frames of the small messages, if there are any. */
  @Nullable Buffer takeFrames() {
    Buffer taken = frames;
    frames = null;
    return taken;
  }

  /** Hands over the oldest large message, without a frame header, if there is one. */
  @Nullable Buffer takeLarge() {
    Buffer taken = large.poll();
    if (taken != null) {
      largeBytes -= taken.readableBytes();
    }
    return taken;
  }

  long bytes() {
    return unfittedBytes + largeBytes + (frames == null ? 0 : frames.readableBytes());
  }

  boolean isEmpty() {
    return unfitted.isEmpty() && !hasFitted();
  }

  private boolean hasFitted() {
    return largeBytes > 0 || (frames != null && frames.isReadable());
  }

  void clear() {
    frames = null;
    large.clear();
    largeBytes = 0;
    clearUnfitted();
  }

  private void clearUnfitted() {
    unfitted.clear();
    unfittedBytes = 0;
  }
}
