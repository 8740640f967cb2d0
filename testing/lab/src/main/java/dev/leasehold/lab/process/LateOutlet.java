package dev.leasehold.lab.process;

import dev.leasehold.internal.socket.Outlet;
import dev.leasehold.internal.socket.Poller;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Holds a socket's bytes for a fixed time, as a long cable would. Any thread may call. */
final class LateOutlet extends Outlet {
  private record Packet(long dueNanos, ByteBuffer bytes) {}

  private final SocketChannel channel;
  private final RoundTrip wire;
  private final Queue<Packet> held = new ArrayDeque<>(2);
  private boolean full;
  private long retryNanos = Long.MIN_VALUE;
  private @Nullable IOException failure;

  LateOutlet(SocketChannel channel, RoundTrip wire) {
    this.channel = channel;
    this.wire = wire;
  }

  static void install(RoundTrip wire) {
    Outlet.use(channel -> new LateOutlet(channel, wire));
  }

  @Override
  public synchronized int write(ByteBuffer bytes) throws IOException {
    if (full) {
      sendDue(wire.now());
    }
    if (failure != null) {
      throw failure;
    }
    if (full) {
      return 0;
    }
    int length = bytes.remaining();
    held.add(new Packet(wire.visitLater(this), ByteBuffer.allocate(length).put(bytes).flip()));
    return length;
  }

  /** Writes what is due. While the socket has no room for it, one more visit is always to come. */
  synchronized void visit(long dueNanos) {
    sendDue(dueNanos);
    if (full && dueNanos >= retryNanos) {
      retryNanos = wire.visitLater(this);
    }
  }

  private void sendDue(long nanos) {
    full = false;
    try {
      while (!full && !held.isEmpty() && held.element().dueNanos <= nanos) {
        ByteBuffer bytes = held.element().bytes;
        channel.write(bytes);
        full = bytes.hasRemaining();
        if (!full) {
          held.remove();
        }
      }
    } catch (IOException e) {
      failure = e;
      held.clear();
    }
  }

  /** The last bytes, such as a refusal, leave early. A real network would not lose them. */
  @Override
  public synchronized void close() {
    sendDue(Long.MAX_VALUE);
    Poller.close(channel);
  }
}
