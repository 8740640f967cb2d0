package dev.leasehold.internal.socket;

import dev.leasehold.internal.wire.Buffer;
import java.io.EOFException;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.security.cert.X509Certificate;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** One connected socket, and the bytes that it has not yet taken or that are not yet understood. */
public final class Connection implements Poller.Handler {
  /** So that one busy sender cannot starve the others. */
  private static final int MOST_READS_AT_ONCE = 8;

  /** Hears what happens to a connection. */
  public interface Listener {
    /** It may be written to from now on. */
    void opened();

    /** Returns how many bytes may be read now. After 0, none is read until {@link #resume}. */
    int room();

    /** Reads what it can. What it leaves is offered again, with what arrives next. */
    void received(Buffer in);

    /** All that had to wait for room in the socket has been written. */
    void drained();

    /** The connection is of no more use, and must be closed. The other end's close is an EOF. */
    void failed(Throwable cause);
  }

  private final Poller poller;
  private final Buffers buffers;
  private final SocketChannel channel;
  private final Outlet outlet;
  private final Listener listener;
  private final ArrayDeque<Buffer> unsent = new ArrayDeque<>(2);
  private @Nullable SelectionKey key;
  private @Nullable Tls tls;
  private @Nullable Buffer unread;
  private long unsentBytes;
  private boolean awaitsRoom;
  private boolean paused;
  private volatile boolean closed;

  public Connection(Poller poller, SocketChannel channel, Listener listener) {
    this.poller = poller;
    this.buffers = poller.buffers;
    this.channel = channel;
    this.outlet = Outlet.of(channel);
    this.listener = listener;
  }

  /** Takes the bytes that were read from the socket before it was given here. More must follow. */
  public void unread(byte[] bytes) {
    if (bytes.length > 0) {
      unread = buffers.take().writeBytes(bytes);
    }
  }

  /** Starts to read, with TLS if there is a context. */
  public void start(Optional<SSLContext> context, boolean dialled) {
    start(context, dialled, Tls.MOST_BYTES_PER_KEY);
  }

  void start(Optional<SSLContext> context, boolean dialled, long bytesPerKey) {
    try {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      key = poller.register(channel, SelectionKey.OP_READ, this);
      if (context.isPresent()) {
        tls = new Tls(context.get(), dialled, this, poller, listener, bytesPerKey);
        tls.begin();
      } else {
        listener.opened();
      }
    } catch (IOException | RuntimeException | Error e) {
      listener.failed(e);
    }
  }

  @Override
  public void ready(int operations) {
    try {
      if ((operations & SelectionKey.OP_READ) != 0) {
        read();
      }
      if ((operations & SelectionKey.OP_WRITE) != 0 && !closed) {
        writeUnsent();
        if (!awaitsRoom) {
          listener.drained();
        }
      }
    } catch (IOException | RuntimeException | Error e) {
      // Bytes may have been lost in the middle of a message, so the rest must not be read.
      listener.failed(e);
    }
  }

  private void read() throws IOException {
    ByteBuffer transfer = buffers.transfer;
    boolean more = true;
    for (int i = 0; i < MOST_READS_AT_ONCE && more && !closed; i++) {
      int room = Math.min(listener.room(), Buffers.TRANSFER_BYTES);
      if (room == 0) {
        pause();
        return;
      }
      int length = channel.read(transfer.clear().limit(room));
      if (length < 0) {
        throw new EOFException();
      }
      more = length == room;
      Buffer in = unread != null ? unread : buffers.take();
      int at = in.extend(length);
      transfer.get(0, in.array(), at, length);
      unread = null;
      if (tls == null) {
        listener.received(in);
        unread = buffers.keepRest(in);
      } else {
        tls.received(in);
      }
    }
  }

  private void pause() {
    paused = true;
    unread = buffers.trim(unread);
    if (tls != null) {
      tls.trim();
    }
    watch();
  }

  /** Reads on, after the listener has had no room. */
  public void resume() {
    paused = false;
    if (!closed) {
      watch();
    }
  }

  private void watch() {
    poller.watch(
        Objects.requireNonNull(key),
        (paused ? 0 : SelectionKey.OP_READ) | (awaitsRoom ? SelectionKey.OP_WRITE : 0));
  }

  /** Takes over one of the {@link Buffers}, to be written by the next {@link #flush}. */
  public void add(Buffer bytes) {
    if (tls == null) {
      addRaw(bytes);
    } else if (!closed) {
      tls.encrypt(bytes);
    }
  }

  void addRaw(Buffer bytes) {
    if (!closed) {
      unsentBytes += bytes.readableBytes();
      unsent.add(bytes);
    }
  }

  /** Writes as much as the socket takes. The rest follows when it has room. */
  public void flush() {
    try {
      if (!awaitsRoom) {
        writeUnsent();
      }
    } catch (IOException e) {
      // The caller is in the middle of sending, so it hears of this afterwards.
      close();
      poller.execute(() -> listener.failed(e));
    }
  }

  private void writeUnsent() throws IOException {
    ByteBuffer transfer = buffers.transfer;
    boolean full = false;
    while (!unsent.isEmpty() && !full) {
      transfer.clear();
      for (Buffer bytes : unsent) {
        int length = Math.min(bytes.readableBytes(), transfer.remaining());
        transfer.put(bytes.array(), bytes.readerIndex(), length);
        if (!transfer.hasRemaining()) {
          break;
        }
      }
      forget(outlet.write(transfer.flip()));
      full = transfer.hasRemaining();
    }
    if (full != awaitsRoom) {
      awaitsRoom = full;
      watch();
    }
  }

  private void forget(int written) {
    unsentBytes -= written;
    int left = written;
    for (Buffer first = unsent.peek(); first != null; first = unsent.peek()) {
      if (first.readableBytes() > left) {
        first.skipBytes(left);
        return;
      }
      left -= first.readableBytes();
      buffers.give(unsent.remove());
    }
  }

  /** Returns the certificates that the other end has shown, or none without TLS. */
  public List<X509Certificate> peerCertificates() throws SSLPeerUnverifiedException {
    return tls == null ? List.of() : tls.peerCertificates();
  }

  /** Returns until when the handshake waited for a step of this end's, or the earliest time. */
  public long ownStepNanos(long nowNanos) {
    return tls == null ? Long.MIN_VALUE : tls.ownStepNanos(nowNanos);
  }

  public long unsentBytes() {
    return unsentBytes;
  }

  public boolean hasRoom() {
    return !awaitsRoom && !closed;
  }

  public boolean isClosed() {
    return closed;
  }

  public void close() {
    boolean wasOpen = !closed;
    closed = true;
    unsent.clear();
    outlet.close();
    if (wasOpen && tls != null) {
      tls.close();
    }
  }

  @Override
  public String toString() {
    return String.valueOf(channel.socket().getRemoteSocketAddress());
  }
}
