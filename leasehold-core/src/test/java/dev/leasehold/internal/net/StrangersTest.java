package dev.leasehold.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Callers that never greet cannot use up a process's files, or keep others out. */
@Timeout(120)
class StrangersTest {
  private static final int CALLERS = 1500;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void silentCallersMakeRoomForOthers(boolean sharedPort) throws Exception {
    NodeSettings settings = sharedPort ? Station.server().sharePort() : Station.server();
    // No sweep comes, so only the bound can close a connection.
    settings.sweepNanos = Long.MAX_VALUE / 4;
    List<SocketChannel> silent = new ArrayList<>();
    try (Station server = new Station(settings);
        Station member = new Station(Station.server())) {
      for (int i = 0; i < CALLERS; i++) {
        silent.add(
            SocketChannel.open(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), server.address().port())));
      }

      do {
        member.send(server.address(), new Note(7, new byte[0]));
        Thread.sleep(100);
      } while (server.arrivals.isEmpty());

      // The member's connection was accepted after all of theirs.
      assertThat(silent.stream().filter(StrangersTest::isOpen).count()).isLessThanOrEqualTo(1024);
    } finally {
      for (SocketChannel channel : silent) {
        channel.close();
      }
    }
  }

  /** An open bug of the known issues, which is expected to show. */
  @Test
  void callersThatHaveBegunToGreetKeepOthersWaiting() throws Exception {
    NodeSettings settings = Station.server();
    // With sweeps each would be closed after 5 s.
    settings.sweepNanos = Long.MAX_VALUE / 4;
    List<SocketChannel> slow = new ArrayList<>();
    try (Station server = new Station(settings);
        Station member = new Station(Station.server())) {
      for (int i = 0; i < CALLERS; i++) {
        slow.add(
            SocketChannel.open(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), server.address().port())));
        slow.get(i).write(ByteBuffer.wrap(new byte[] {'L'}));
      }

      member.send(server.address(), new Note(7, new byte[0]));
      Thread.sleep(2000);
      assertThat(server.arrivals)
          .as("This now holds, so take it off the known issues: a member gets in")
          .isEmpty();

      for (SocketChannel channel : slow) {
        channel.close();
      }
      do {
        member.send(server.address(), new Note(7, new byte[0]));
        Thread.sleep(100);
      } while (server.arrivals.isEmpty());
    } finally {
      for (SocketChannel channel : slow) {
        channel.close();
      }
    }
  }

  private static boolean isOpen(SocketChannel channel) {
    try {
      channel.configureBlocking(false);
      return channel.read(ByteBuffer.allocate(1)) == 0;
    } catch (IOException reset) {
      return false;
    }
  }
}
