package dev.leasehold.server.inspect;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** Finds the address at which a cluster's members can reach a command. */
final class OwnAddress {
  private OwnAddress() {}

  static Address in(ClusterFile cluster) throws IOException {
    InetAddress own = choose(cluster.coordinators(), () -> members(cluster), OwnAddress::towards);
    return new Address(own.getHostAddress(), 0);
  }

  /**
   * A host's own name often stands for loopback, which serves only if everybody is on that host.
   *
   * @param route gives the address of this host that reaches another, if any does
   */
  static InetAddress choose(
      List<Address> coordinators,
      Supplier<List<Address>> members,
      Function<Address, Optional<InetAddress>> route)
      throws IOException {
    InetAddress own = null;
    for (Supplier<List<Address>> others :
        List.<Supplier<List<Address>>>of(() -> coordinators, members)) {
      for (Address other : others.get()) {
        own = route.apply(other).orElse(own);
        if (own != null && !own.isLoopbackAddress()) {
          return own;
        }
      }
    }
    if (own == null) {
      throw new IOException("No name of a coordinator resolves and has a route: " + coordinators);
    }
    return own;
  }

  private static List<Address> members(ClusterFile cluster) {
    try (Calls calls = new Calls(cluster)) {
      return new Inquiry(cluster, calls)
          .members().stream().map(member -> member.address()).toList();
    } catch (IOException silent) {
      // Joining waits longer for the coordinator, and names the cause if it fails.
      return List.of();
    }
  }

  /** Connecting a datagram socket sends nothing, and only picks the route. */
  private static Optional<InetAddress> towards(Address other) {
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.connect(new InetSocketAddress(other.machine(), other.port()));
      return Optional.of(socket.getLocalAddress());
    } catch (IOException unknownOrOutOfReach) {
      return Optional.empty();
    }
  }
}
