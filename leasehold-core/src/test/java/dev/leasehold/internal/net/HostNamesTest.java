package dev.leasehold.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** It runs in a JVM of its own, since a JVM picks its source of host names once. */
class HostNamesTest {
  @Test
  @Timeout(180)
  @EnabledOnOs(value = OS.LINUX, disabledReason = "only Linux has 127.0.0.2 by default")
  void aNameIsLookedUpAgainAndEachOfItsAddressesIsTried(@TempDir Path folder) throws Exception {
    OwnJvm.assertPasses(
        HostNamesTest.class,
        folder,
        "-Djdk.net.hosts.file=" + folder.resolve("hosts"),
        "-Dsun.net.inetaddr.ttl=0");
  }

  public static void main(String[] args) throws Exception {
    Path hosts = Path.of(System.getProperty("jdk.net.hosts.file"));
    aHostThatMovesIsFound(hosts);
    serversThatSwapAddressesAreToldApart(hosts);
    Files.writeString(
        hosts, "127.0.0.2 many.invalid\n127.0.0.3 many.invalid\n127.0.0.4 many.invalid\n");
    try (Station last = new Station(Station.server().listen(new Address("127.0.0.4", 0)))) {
      Address name = new Address("many.invalid", last.address().port());
      deadAndMuteAddressesArePassedOver(name, last);
      anAddressThatRefusesTheCallerIsNotTriedForEver(name, last);
    }
  }

  private static void deadAndMuteAddressesArePassedOver(Address name, Station last)
      throws Exception {
    // Linux ignores a caller once a port's backlog is full, as a machine that is down would.
    try (ServerSocket mute = new ServerSocket(name.port(), 1, InetAddress.getByName("127.0.0.3"));
        Socket first = new Socket(mute.getInetAddress(), name.port());
        Socket second = new Socket(mute.getInetAddress(), name.port());
        Station caller = new Station(Station.server().aliases(List.of(name)))) {
      assertThat(List.of(first, second)).allMatch(Socket::isConnected);
      caller.send(name, new Note(1));
      assertThat(last.nextNumber()).isEqualTo(1);
      assertThat(caller.losses).isEmpty();
    }
  }

  private static void anAddressThatRefusesTheCallerIsNotTriedForEver(Address name, Station last)
      throws Exception {
    try (Station stranger =
            new Station(
                Station.server().clusterId("two").listen(new Address("127.0.0.2", name.port())));
        Station caller = new Station(Station.server().aliases(List.of(name)))) {
      do {
        caller.send(name, new Note(2));
      } while (last.arrivals.poll(20, TimeUnit.MILLISECONDS) == null);
      assertThat(stranger.arrivals).isEmpty();
    }
  }

  private static void serversThatSwapAddressesAreToldApart(Path hosts) throws Exception {
    Files.writeString(hosts, "127.0.0.3 a.invalid\n127.0.0.2 b.invalid\n");
    try (Station a = new Station(Station.server().listen(new Address("a.invalid", 0)));
        Station b =
            new Station(Station.server().listen(new Address("b.invalid", a.address().port())));
        Station caller = new Station(Station.server());
        Station newcomer = new Station(Station.server().aliases(List.of(a.address())))) {
      Files.writeString(hosts, "127.0.0.2 a.invalid\n127.0.0.3 b.invalid\n");
      caller.send(a.address(), new Note(1));
      assertThat(Station.next(caller.losses)).isEqualTo(a.address());
      assertThat(caller.node.lastProblem().orElseThrow()).contains(b.address() + " answered there");

      newcomer.send(a.address(), new Note(2));
      assertThat(b.nextNumber()).isEqualTo(2);
      newcomer.node.requireOwners(List.of(a.address()));
      assertThat(Station.next(newcomer.losses)).isEqualTo(a.address());

      Files.writeString(hosts, "127.0.0.3 a.invalid\n127.0.0.2 b.invalid\n");
      for (Station healed : List.of(caller, newcomer)) {
        healed.send(a.address(), new Note(3));
        assertThat(a.nextNumber()).isEqualTo(3);
      }
      assertThat(b.arrivals).isEmpty();
    }
  }

  private static void aHostThatMovesIsFound(Path hosts) throws Exception {
    Files.writeString(hosts, "127.0.0.1 game.invalid\n");
    try (Station caller = new Station(Station.server())) {
      Address name;
      try (Station before = new Station(Station.server().listen(new Address("game.invalid", 0)))) {
        name = before.address();
        caller.send(name, new Note(1));
        assertThat(before.nextNumber()).isEqualTo(1);
      }
      assertThat(Station.next(caller.losses)).isEqualTo(name);

      Files.writeString(hosts, "127.0.0.2 game.invalid\n");
      try (Station after = new Station(Station.server().listen(name))) {
        caller.send(name, new Note(2));
        assertThat(after.nextNumber()).isEqualTo(2);
      }
    }
  }
}
