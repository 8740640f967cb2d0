package dev.leasehold.lab.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LateOutletTest {
  private static final long ONE_WAY = 1000;

  private final AtomicLong now = new AtomicLong();
  private final SocketChannel sender;
  private final SocketChannel receiver;
  private final LateOutlet outlet;

  LateOutletTest() throws IOException {
    try (ServerSocketChannel server = ServerSocketChannel.open()) {
      server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      sender = SocketChannel.open(server.getLocalAddress());
      receiver = server.accept();
    }
    sender.configureBlocking(false);
    outlet = new LateOutlet(sender, new RoundTrip(ONE_WAY, now::get));
  }

  @AfterEach
  void close() throws IOException {
    sender.close();
    receiver.close();
  }

  @Test
  void onlyTheBytesThatAreDueLeave() throws IOException {
    outlet.write(ByteBuffer.wrap(new byte[] {1, 2}));
    now.set(1);
    outlet.write(ByteBuffer.wrap(new byte[] {3}));
    outlet.visit(ONE_WAY);
    sender.close();

    assertThat(receiver.socket().getInputStream().readAllBytes()).containsExactly(1, 2);
  }

  @Test
  void closingLosesNothing() throws IOException {
    outlet.write(ByteBuffer.wrap(new byte[] {1, 2}));
    outlet.close();

    assertThat(receiver.socket().getInputStream().readAllBytes()).containsExactly(1, 2);
  }

  @Test
  @Timeout(60)
  void aFullSocketStopsTheWriterUntilTheOtherEndReads() throws IOException {
    ByteBuffer piece = ByteBuffer.allocate(1 << 16);
    while (outlet.write(piece.clear()) > 0) {
      outlet.visit(now.addAndGet(ONE_WAY));
    }
    receiver.configureBlocking(false);
    long read = 0;
    while (outlet.write(piece.clear()) == 0) {
      read += receiver.read(piece.clear());
    }

    assertThat(read).isPositive();
  }
}
