package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/**
 * Loopback addresses for servers, each with its ten ports free. They lie below the ports of
 * outgoing connections, PostgreSQL's tests and the lab. The port after the ten stays open, so that
 * no other test takes them while their server is down.
 */
public final class TestPorts {
  private static final int FIRST_PORT = 1100;
  private static final int LAST_PORT = 5500;
  private static final int BLOCK = 11;
  private static final int TRIES = 10_000;
  private static final List<ServerSocket> RESERVATIONS = new CopyOnWriteArrayList<>();

  private TestPorts() {}

  public static List<Address> servers(int count) {
    return ThreadLocalRandom.current()
        .ints(TRIES, 0, (LAST_PORT - FIRST_PORT) / BLOCK)
        .map(block -> FIRST_PORT + block * BLOCK)
        .filter(TestPorts::reserve)
        .limit(count)
        .mapToObj(port -> new Address("127.0.0.1", port))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static boolean reserve(int first) {
    try {
      // The reservation comes first, so that no port is probed while its server is starting.
      RESERVATIONS.add(listen(first + BLOCK - 1));
      for (int port = first; port < first + BLOCK - 1; port++) {
        listen(port).close();
      }
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
