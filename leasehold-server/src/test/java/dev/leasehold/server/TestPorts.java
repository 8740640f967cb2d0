package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** Loopback addresses for servers, each with its ten ports free. */
public final class TestPorts {
  private static final Set<Integer> GIVEN = ConcurrentHashMap.newKeySet();

  private TestPorts() {}

  public static List<Address> servers(int count) {
    List<Address> servers = new ArrayList<>();
    while (servers.size() < count) {
      // Below the range from which the system picks ports for outgoing connections.
      int port = 10 * ThreadLocalRandom.current().nextInt(1000, 3200);
      if (GIVEN.add(port) && isFree(port)) {
        servers.add(new Address("127.0.0.1", port));
      }
    }
    return servers;
  }

  private static boolean isFree(int first) {
    try {
      for (int port = first; port < first + 10; port++) {
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      }
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }
}
