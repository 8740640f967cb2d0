package dev.leasehold.internal.net;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One connection: its hello, its frames, and the watch on whether it is idle or dead. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which is seen.
final class Link extends ByteToMessageDecoder implements FrameReader.Listener {
  // Times are counted in sweeps, so that a pause of this process is not blamed on the other end.
  private static final int HELLO_SWEEPS = 5;
  private static final int PING_SWEEPS = 2;
  private static final int PONG_SWEEPS = 3;
  private static final int IDLE_SWEEPS = 60;
  private static final int UNANSWERED_NONE = -1;

  /** Whom this end dialled, or null if it accepted the connection. */
  final @Nullable Address dialled;

  private final Switchboard board;
  private final Channel channel;
  private final FrameReader frames;

  private @Nullable Hello hello;
  private @Nullable ByteBuf large;
  private long unsentBytes;
  private boolean closed;
  private boolean retiring;
  private boolean retired;
  private boolean otherRetired;
  private int idleSweeps;
  private int unansweredSweeps = UNANSWERED_NONE;
  private int pingedSweeps = UNANSWERED_NONE;

  Link(Switchboard board, Channel channel, Message.Reader reader, @Nullable Address dialled) {
    this.board = board;
    this.channel = channel;
    this.frames = new FrameReader(reader, this);
    this.dialled = dialled;
  }

  /** Returns the other end's hello, or null if the two have not accepted each other yet. */
  @Nullable Hello hello() {
    return hello;
  }

  Level level() {
    return hello == null ? Level.OLDEST : hello.level();
  }

  /** Returns the address that the actor knows the other end by, if it is known. */
  @Nullable Address peer() {
    return dialled != null || hello == null ? dialled : hello.sender();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (dialled != null) {
      greet("");
    }
  }

  private void greet(String refusal) {
    ByteBuf out = channel.alloc().directBuffer();
    board.hello(refusal).write(out);
    write(out);
    channel.flush();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    unansweredSweeps = UNANSWERED_NONE;
    pingedSweeps = UNANSWERED_NONE;
    try {
      if (hello == null && !closed) {
        readHello(in);
      }
      boolean more = hello != null;
      while (more && !closed) {
        more = frames.read(in);
      }
    } catch (RuntimeException e) {
      if (hello == null && dialled == null) {
        // The answer lets a dialler of another version, or one with TLS, name the cause.
        greet("the greeting was not understood");
      }
      fail(e);
    }
    if (closed) {
      in.skipBytes(in.readableBytes());
    }
  }

  private void readHello(ByteBuf in) {
    Hello other = Hello.read(in);
    if (other == null) {
      return;
    }
    String refusal = board.refusal(other, dialled != null);
    if (dialled == null) {
      greet(refusal);
    }
    if (refusal.isEmpty()) {
      hello = other;
      idleSweeps = 0;
      board.opened(this);
    } else {
      fail(new RefusedConnection(refusal));
    }
  }

  @Override
  public void message(Message message) {
    idleSweeps = 0;
    board.deliver(Objects.requireNonNull(peer()), message);
  }

  @Override
  public void signal(Frame kind) {
    switch (kind) {
      case PING -> {
        // An end that pings and never reads must not make the answers pile up.
        if (channel.isWritable()) {
          sendSignal(Frame.PONG);
        }
      }
      case RETIRE -> {
        otherRetired = true;
        retire();
      }
      case LEAVE -> fail(new IOException("the other end shut down"));
      default -> {}
    }
  }

  /** Writes all the small messages, and one piece of a large one if the socket has room. */
  void flush(Outbox outbox) {
    ByteBuf small = outbox.takeFrames();
    if (small != null) {
      write(small);
    }
    if (large == null) {
      large = outbox.takeLarge();
    }
    if (large != null && channel.isWritable()) {
      writePiece(large);
    }
    idleSweeps = 0;
    if (unansweredSweeps == UNANSWERED_NONE) {
      unansweredSweeps = 0;
    } else if (unansweredSweeps >= PING_SWEEPS && pingedSweeps == UNANSWERED_NONE) {
      // Only a link that is still in use is tested, so a lone reply costs no further traffic.
      pingedSweeps = 0;
      sendSignal(Frame.PING);
    }
    channel.flush();
  }

  private void writePiece(ByteBuf message) {
    int length = Math.min(message.readableBytes(), Outbox.PIECE_BYTES);
    boolean last = length == message.readableBytes();
    write(header(last ? Frame.LAST_PIECE : Frame.PIECE, length));
    write(message.readRetainedSlice(length));
    if (last) {
      message.release();
      large = null;
    }
  }

  /** Writes the rest of a large message at once, since another link is taking over. */
  void finishMessage() {
    while (large != null) {
      writePiece(large);
    }
    channel.flush();
  }

  boolean midMessage() {
    return large != null;
  }

  boolean hasRoom() {
    return channel.isWritable();
  }

  long unsentBytes() {
    return unsentBytes + (large == null ? 0 : large.readableBytes());
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      board.gotRoom(this);
    }
  }

  private void write(ByteBuf bytes) {
    int length = bytes.readableBytes();
    unsentBytes += length;
    channel.write(bytes).addListener(done -> unsentBytes -= length);
  }

  private ByteBuf header(Frame kind, int length) {
    return channel.alloc().directBuffer(Frame.HEADER_BYTES).writeInt(kind.header(length));
  }

  void sendSignal(Frame kind) {
    write(header(kind, 0));
    channel.flush();
  }

  /** Closes without loss: each end says that it writes no more, and reads until the other does. */
  void retire() {
    if (!retiring) {
      retiring = true;
      idleSweeps = 0;
      board.stopUsing(this);
      finishMessage();
      sendSignal(Frame.RETIRE);
    }
    if (otherRetired && !retired) {
      retired = true;
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }
  }

  void sweep() {
    idleSweeps++;
    if (unansweredSweeps != UNANSWERED_NONE) {
      unansweredSweeps++;
    }
    if (hello == null && idleSweeps > HELLO_SWEEPS) {
      fail(new IOException("no greeting came in time"));
    } else if (pingedSweeps != UNANSWERED_NONE && ++pingedSweeps > PONG_SWEEPS) {
      // Left to TCP, a link that was cut would stay silent for minutes after the network healed.
      fail(new IOException("the other end has gone silent"));
    } else if (idleSweeps > IDLE_SWEEPS) {
      if (retiring) {
        fail(new IOException("the other end did not finish closing"));
      } else {
        retire();
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    String hint = hello == null ? " before a greeting; do both ends use TLS, or neither?" : "";
    fail(new IOException("the connection was closed" + hint));
  }

  void fail(Throwable cause) {
    if (closed) {
      return;
    }
    closed = true;
    if (large != null) {
      large.release();
      large = null;
    }
    channel.close();
    board.closed(this, retired && unsentBytes == 0 ? null : cause);
  }

  @Override
  public String toString() {
    return dialled != null ? "to " + dialled : "from " + channel.remoteAddress();
  }
}
