package dev.leasehold.internal.net;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.socket.Dial;
import dev.leasehold.internal.socket.Poller;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets one process's {@linkplain Address#named named} nodes be reached through another node's port.
 * A dialler of such a node first sends its name, and the port's owner hands the socket over. From
 * then on the connection is the named node's own, so sharing costs nothing for each message.
 */
final class SharedPort implements Poller.Handler {
  /** Comes before a name's length. Neither a greeting nor a TLS record starts with it. */
  private static final byte NAMED = 1;

  private static final int HEADER_BYTES = 2;
  private static final long PATIENCE_NANOS = 5 * Timing.SECOND_NANOS;

  /** The named nodes of this process, by the address that each listens on. */
  private static final Map<Address, Consumer<SocketChannel>> GUESTS = new ConcurrentHashMap<>();

  private final Address port;
  private final SocketChannel channel;
  private final Taker owner;

  /** Its limit rises step by step, so that no byte is taken that is not meant for it. */
  private final ByteBuffer read = ByteBuffer.allocate(HEADER_BYTES + Byte.MAX_VALUE).limit(1);

  private @Nullable SelectionKey key;
  private boolean passedOn;

  /** Takes a socket, and the bytes that have been read from it. */
  interface Taker {
    void take(SocketChannel channel, byte[] read);
  }

  private SharedPort(Address port, SocketChannel channel, Taker owner) {
    this.port = port;
    this.channel = channel;
    this.owner = owner;
  }

  /** Has sockets for this address passed to {@code guest}, on the thread of the port's owner. */
  static void join(Address named, Consumer<SocketChannel> guest) {
    if (GUESTS.putIfAbsent(named, guest) != null) {
      throw new UncheckedIOException(
          new IOException("Cannot listen on " + named + ": it is in use"));
    }
  }

  static void leave(Address named, Consumer<SocketChannel> guest) {
    GUESTS.remove(named, guest);
  }

  /** Returns an outcome that first says whom the new connection is for. */
  static Dial.Outcome introducing(String name, Dial.Outcome then) {
    return new Dial.Outcome() {
      @Override
      public void connected(SocketChannel channel) {
        try {
          introduce(channel, name);
          then.connected(channel);
        } catch (IOException e) {
          Poller.close(channel);
          failed(e);
        }
      }

      @Override
      public void failed(Throwable cause) {
        then.failed(cause);
      }
    };
  }

  /** An empty socket always has room for a name. */
  private static void introduce(SocketChannel channel, String name) throws IOException {
    byte[] bytes = name.getBytes(StandardCharsets.US_ASCII);
    channel.write(
        ByteBuffer.allocate(HEADER_BYTES + bytes.length)
            .put(NAMED)
            .put((byte) bytes.length)
            .put(bytes)
            .flip());
  }

  /** Passes an accepted socket to the node that it is for, once its first bytes tell. */
  static void sort(Poller poller, Address port, SocketChannel channel, Taker owner) {
    SharedPort sorter = new SharedPort(port, channel, owner);
    try {
      sorter.key = poller.register(channel, SelectionKey.OP_READ, sorter);
      poller.after(PATIENCE_NANOS, sorter::closeUnlessPassedOn);
    } catch (IOException e) {
      Poller.close(channel);
    }
  }

  @Override
  public void ready(int operations) {
    try {
      while (!passedOn && fill()) {
        if (read.get(0) != NAMED) {
          passedOn = true;
          owner.take(channel, new byte[] {read.get(0)});
        } else if (read.limit() == 1) {
          read.limit(HEADER_BYTES);
        } else if (read.limit() == HEADER_BYTES) {
          read.limit(HEADER_BYTES + Math.max(1, read.get(1)));
        } else {
          passToGuest(
              new String(
                  read.array(),
                  HEADER_BYTES,
                  read.limit() - HEADER_BYTES,
                  StandardCharsets.US_ASCII));
        }
      }
    } catch (IOException e) {
      Poller.close(channel);
    }
  }

  private boolean fill() throws IOException {
    if (channel.read(read) < 0) {
      throw new EOFException();
    }
    return !read.hasRemaining();
  }

  private void passToGuest(String name) {
    passedOn = true;
    Objects.requireNonNull(key).cancel();
    GUESTS.getOrDefault(port.named(name), Poller::close).accept(channel);
  }

  private void closeUnlessPassedOn() {
    if (!passedOn) {
      Poller.close(channel);
    }
  }
}
