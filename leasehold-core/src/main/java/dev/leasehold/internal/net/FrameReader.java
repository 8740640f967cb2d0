package dev.leasehold.internal.net;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import java.util.ArrayList;
import java.util.List;

/** Turns one connection's bytes into messages. Its memory grows only with the bytes that arrive. */
final class FrameReader {
  interface Listener {
    void message(Message message);

    void signal(Frame kind);

    void whereabouts(Frame kind, Buffer body);
  }

  private final Message.Reader reader;
  private final Listener listener;
  private final List<byte[]> pieces = new ArrayList<>(0);
  private int pieceBytes;

  FrameReader(Message.Reader reader, Listener listener) {
    this.reader = reader;
    this.listener = listener;
  }

  /** Reads one frame, or reads nothing and returns false if only a part of one has arrived. */
  boolean read(Buffer in) {
    int arrivedBytes = in.readableBytes() - Frame.HEADER_BYTES;
    if (arrivedBytes < 0) {
      return false;
    }
    int header = in.getInt(in.readerIndex());
    Frame kind = Frame.kind(header);
    int length = Frame.length(header);
    if (kind == Frame.MESSAGE ? length > Message.MAX_BYTES : !fits(kind, length)) {
      throw new MalformedException("a " + kind + " frame of " + length + " bytes");
    }
    if (arrivedBytes < length) {
      return false;
    }
    in.skipBytes(Frame.HEADER_BYTES);
    if (kind == Frame.MESSAGE) {
      listener.message(decode(in, length));
    } else if (kind == Frame.PIECE || kind == Frame.LAST_PIECE) {
      addPiece(in.readBytes(length), kind == Frame.LAST_PIECE);
    } else if (kind == Frame.WHERE || kind == Frame.THERE) {
      listener.whereabouts(kind, in.readSlice(length));
    } else {
      listener.signal(kind);
    }
    return true;
  }

  /** Returns the size of the pieces that have come of a message that is not yet whole. */
  int pieceBytes() {
    return pieceBytes;
  }

  /** Drops those pieces. */
  void clear() {
    pieces.clear();
    pieceBytes = 0;
  }

  private boolean fits(Frame kind, int length) {
    return switch (kind) {
      case PIECE -> length == Outbox.PIECE_BYTES && length <= Message.MAX_BYTES - pieceBytes;
      case LAST_PIECE -> length <= Message.MAX_BYTES - pieceBytes;
      case WHERE, THERE -> length <= Whereabouts.MOST_FRAME_BYTES;
      default -> length == 0;
    };
  }

  private void addPiece(byte[] piece, boolean last) {
    pieces.add(piece);
    pieceBytes += piece.length;
    if (last) {
      Buffer whole = Buffer.joining(pieces);
      clear();
      listener.message(decode(whole, whole.readableBytes()));
    }
  }

  private Message decode(Buffer in, int length) {
    int arrived = in.writerIndex();
    // Hiding the later frames bounds the reader as a slice would, with no allocation.
    Message message = Messages.get(in.writerIndex(in.readerIndex() + length), reader);
    if (in.isReadable()) {
      throw new MalformedException(in.readableBytes() + " bytes after message " + message.tag());
    }
    in.writerIndex(arrived);
    return message;
  }
}
