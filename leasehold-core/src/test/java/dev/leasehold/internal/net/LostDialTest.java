package dev.leasehold.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.socket.Poller;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class LostDialTest {
  @Test
  void aDialThatNeverReportsIsMadeAgain() throws Exception {
    NodeSettings settings = Station.client();
    ActorLoop loop = new ActorLoop(settings);
    Poller poller = loop.poller;
    LinkTable table =
        new LinkTable(settings, new Address("caller", 0), loop, new Sockets(settings, poller));
    InetAddress host = InetAddress.getLoopbackAddress();
    try (ServerSocket server = new ServerSocket(0, 50, host)) {
      server.setSoTimeout(20_000);
      table.send(new Address(host.getHostAddress(), server.getLocalPort()), new Note(1));
      // Nobody serves the poller meanwhile, so the first dial has no outcome.
      for (int sweep = 0; sweep <= LinkTable.DIAL_SWEEPS + 1; sweep++) {
        table.flush(sweep * settings.sweepNanos);
      }
      // The first round finds the host, and the second connects.
      poller.handle(Clock.SYSTEM.nanos());
      poller.handle(Clock.SYSTEM.nanos());

      try (Socket first = server.accept();
          Socket second = server.accept()) {
        assertThat(second.getPort()).isNotEqualTo(first.getPort());
      }
    } finally {
      poller.close();
    }
  }
}
