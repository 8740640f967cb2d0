import dev.leasehold.internal.socket.*;
import java.io.*;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/** Runs a server whose sockets hold all that it sends, for as long as a file on its disk says. */
public final class SlowLink extends Outlet {
  private record Packet(long dueNanos, ByteBuffer bytes) {}

  private static final ScheduledExecutorService WIRE = Executors.newScheduledThreadPool(1);
  private static volatile long delayNanos;

  private final SocketChannel channel;
  private final Queue<Packet> held = new ArrayDeque<>();

  private SlowLink(SocketChannel channel) {
    this.channel = channel;
  }

  public static void main(String[] args) {
    Path data = Path.of(args[List.of(args).indexOf("--data") + 1]);
    File delay = data.resolveSibling("link-delay").toFile();
    WIRE.scheduleAtFixedRate(
        () -> delayNanos = delay.length() * 1_000_000, 0, 100, TimeUnit.MILLISECONDS);
    Outlet.use(SlowLink::new);
    dev.leasehold.server.Main.main(args);
  }

  static void delay(Path disk, int millis) throws IOException {
    Files.write(disk.resolve("link-delay"), new byte[millis]);
  }

  @Override
  public synchronized int write(ByteBuffer bytes) throws IOException {
    long nanos = delayNanos;
    if (nanos == 0 && held.isEmpty()) return channel.write(bytes);
    int length = bytes.remaining();
    held.add(new Packet(System.nanoTime() + nanos, ByteBuffer.allocate(length).put(bytes).flip()));
    WIRE.schedule(this::sendDue, nanos, TimeUnit.NANOSECONDS);
    return length;
  }

  private synchronized void sendDue() {
    try {
      for (; !held.isEmpty() && held.peek().dueNanos <= System.nanoTime(); held.remove()) {
        channel.write(held.peek().bytes);
        if (held.peek().bytes.hasRemaining()) {
          WIRE.schedule(this::sendDue, 1, TimeUnit.MILLISECONDS);
          return;
        }
      }
    } catch (IOException closed) {
      held.clear();
    }
  }

  @Override
  public void close() {
    Poller.close(channel);
  }
}
