package dev.leasehold.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.socket.Poller;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.Test;

class LostDialTest {
  @Test
  void aDialThatNeverReportsIsMadeAgain() throws Exception {
    assertThat(dialsAgainAfter(LinkTable.DIAL_SWEEPS + 1, 2, 20_000)).isTrue();
  }

  /** A sweep takes a second. */
  @Test
  void oneThatWaitsForNothingIsMadeAgainWithinALease() throws Exception {
    assertThat(dialsAgainAfter(3, 0, 20_000)).isTrue();
  }

  @Test
  void oneThatWaitsForItsHostIsNot() throws Exception {
    assertThat(dialsAgainAfter(5, 2, 500)).isFalse();
  }

  private static boolean dialsAgainAfter(int sweeps, int rounds, int patienceMillis)
      throws Exception {
    NodeSettings settings = Station.client();
    ActorLoop loop = new ActorLoop(settings);
    Poller poller = loop.poller;
    LinkTable table =
        new LinkTable(settings, new Address("caller", 0), loop, new Sockets(settings, poller));
    InetAddress host = InetAddress.getLoopbackAddress();
    try (ServerSocket server = new ServerSocket(0, 50, host)) {
      server.setSoTimeout(20_000);
      table.send(new Address(host.getHostAddress(), server.getLocalPort()), new Note(1));
      table.flush(0);
      for (int round = 0; round < rounds; round++) {
        poller.handle(Clock.SYSTEM.nanos());
      }
      // Nobody serves the poller meanwhile, so the first dial has no outcome.
      for (int sweep = 1; sweep <= sweeps; sweep++) {
        table.flush(sweep * settings.sweepNanos);
      }
      // The first round finds the host, and the second connects.
      poller.handle(Clock.SYSTEM.nanos());
      poller.handle(Clock.SYSTEM.nanos());

      try (Socket first = server.accept()) {
        server.setSoTimeout(patienceMillis);
        try (Socket second = server.accept()) {
          return second.getPort() != first.getPort();
        } catch (SocketTimeoutException none) {
          return false;
        }
      }
    } finally {
      poller.close();
    }
  }
}
