package dev.leasehold.internal.socket;

import java.io.EOFException;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;

/**
 * Passes bytes both ways between two sockets, until either ends. It reads no more from one than the
 * other takes, so a slow reader holds its sender back as it would on one connection.
 */
public final class Splice {
  private static final int BUFFER_BYTES = 16 << 10;

  /** A busy splice then gives way to the rest of its node's turn. */
  private static final int MOST_READS_AT_ONCE = 16;

  private final End caller;
  private final End callee;

  /** A socket, and what has been read from it and not yet written to the other. */
  private static final class End {
    final SocketChannel channel;
    final SelectionKey key;
    final ByteBuffer unwritten = ByteBuffer.allocate(BUFFER_BYTES).flip();
    long bytesRead;

    End(Poller poller, SocketChannel channel, Poller.Handler handler) throws IOException {
      this.channel = channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      this.key = poller.register(channel, SelectionKey.OP_READ, handler);
    }

    void passTo(End other) throws IOException {
      for (int reads = 0; flushTo(other) && reads < MOST_READS_AT_ONCE; reads++) {
        int bytes = channel.read(unwritten.clear());
        unwritten.flip();
        if (bytes < 0) {
          throw new EOFException();
        } else if (bytes == 0) {
          return;
        }
        bytesRead += bytes;
      }
    }

    private boolean flushTo(End other) throws IOException {
      if (unwritten.hasRemaining()) {
        other.channel.write(unwritten);
      }
      return !unwritten.hasRemaining();
    }

    void watchFor(End other) {
      key.interestOps(
          (unwritten.hasRemaining() ? 0 : SelectionKey.OP_READ)
              | (other.unwritten.hasRemaining() ? SelectionKey.OP_WRITE : 0));
    }
  }

  /** Starts on the poller's own thread. If it throws, the caller closes both sockets. */
  public Splice(Poller poller, SocketChannel caller, SocketChannel callee) throws IOException {
    this.caller = new End(poller, caller, operations -> pass());
    this.callee = new End(poller, callee, operations -> pass());
  }

  private void pass() {
    try {
      callee.passTo(caller);
      caller.passTo(callee);
      caller.watchFor(callee);
      callee.watchFor(caller);
    } catch (IOException ended) {
      close();
    }
  }

  /** Returns how many bytes the callee has sent. */
  public long answeredBytes() {
    return callee.bytesRead;
  }

  public boolean isOpen() {
    return caller.channel.isOpen();
  }

  public void close() {
    Poller.close(caller.channel);
    Poller.close(callee.channel);
  }
}
