package dev.leasehold.lab.fault;

import dev.leasehold.processes.Commands;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * Drops a process's packets in the kernel, by the ports of its sockets. The ports are looked up
 * again five times a second, so a new connection works for a moment, as on a flapping link.
 */
public final class Network {
  private static final Pattern SOCKET = Pattern.compile(":(\\d+) +\\S+ +users:.*?pid=(\\d+),");

  private Network() {}

  public static void requireOwnNamespace() throws SocketException {
    for (NetworkInterface device : Collections.list(NetworkInterface.getNetworkInterfaces())) {
      if (!device.isLoopback() && device.isUp()) {
        throw new IllegalArgumentException(
            "Dropping packets changes the loopback device, so it needs a network namespace of its own");
      }
    }
  }

  /**
   * Cuts the process with this id off for a time: in one direction or both, from all its peers or
   * from some.
   */
  public static synchronized void cut(long victim, long millis, RandomGenerator random)
      throws InterruptedException {
    List<String> directions =
        List.of(List.of("sport"), List.of("dport"), List.of("sport", "dport"))
            .get(random.nextInt(3));
    boolean partial = random.nextInt(3) == 0;
    // Packets that a filter picks go to a queue that holds none.
    tc(
        List.of(
            "qdisc add dev lo root handle 1: htb",
            "class add dev lo parent 1: classid 1:1 htb rate 1mbit quantum 1500",
            "qdisc add dev lo parent 1:1 pfifo limit 0"));
    try {
      Set<String> known = new HashSet<>();
      for (long start = System.nanoTime(); System.nanoTime() - start < millis * 1_000_000; ) {
        List<String> filters = new ArrayList<>();
        for (String port : ports(victim)) {
          if (known.add(port) && (!partial || random.nextBoolean())) {
            directions.forEach(direction -> filters.add(filter(direction, port)));
          }
        }
        tc(filters);
        Thread.sleep(200);
      }
    } finally {
      tc(List.of("qdisc del dev lo root"));
    }
  }

  private static String filter(String direction, String port) {
    return "filter add dev lo parent 1: protocol ip prio 1 u32 match ip %s %s 0xffff flowid 1:1"
        .formatted(direction, port);
  }

  private static List<String> ports(long victim) {
    return SOCKET
        .matcher(Commands.run(List.of("ss", "-Htanp")))
        .results()
        .filter(socket -> Long.parseLong(socket.group(2)) == victim)
        .map(socket -> socket.group(1))
        .toList();
  }

  private static void tc(List<String> commands) {
    Commands.run(List.of("sh", "-c", "echo \"$0\" | tc -batch -", String.join("\n", commands)));
  }
}
