package dev.leasehold.lab.floor;

import dev.leasehold.internal.socket.Outlet;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;

/** A connection that carries frames, each after its length. Any thread may write. */
final class Link {
  private static final int BUFFER_BYTES = 16 * 1024;

  private final SocketChannel channel;
  private final Outlet outlet;
  private final SelectionKey key;
  private final ByteBuffer in = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private ByteBuffer out = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private boolean blocked;

  Link(SocketChannel channel, Selector selector) throws IOException {
    this.channel = channel;
    outlet = Outlet.of(channel);
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    key = channel.register(selector, SelectionKey.OP_READ, this);
  }

  /** Adds what has been put into the frame, and returns whether nothing was waiting before it. */
  synchronized boolean append(ByteBuffer frame) {
    boolean wasEmpty = out.position() == 0;
    if (out.remaining() < Integer.BYTES + frame.position()) {
      out = ByteBuffer.allocateDirect(2 * out.capacity()).put(out.flip());
    }
    out.putInt(frame.position()).put(frame.slice(0, frame.position()));
    return wasEmpty;
  }

  synchronized void flush() {
    try {
      outlet.write(out.flip());
    } catch (IOException otherSideHasEnded) {
      out.clear();
      return;
    }
    if (blocked != out.hasRemaining()) {
      blocked = !blocked;
      key.interestOps(SelectionKey.OP_READ | (blocked ? SelectionKey.OP_WRITE : 0));
      key.selector().wakeup();
    }
    out.compact();
  }

  void read(Loop.Handler handler) throws IOException {
    if (channel.read(in) < 0) {
      throw new IOException("closed");
    }
    int limit = in.position();
    int at = 0;
    while (limit - at >= Integer.BYTES && limit - at - Integer.BYTES >= in.getInt(at)) {
      int end = at + Integer.BYTES + in.getInt(at);
      handler.receive(this, in.limit(end).position(at + Integer.BYTES));
      in.limit(limit);
      at = end;
    }
    in.limit(limit).position(at).compact();
  }
}
