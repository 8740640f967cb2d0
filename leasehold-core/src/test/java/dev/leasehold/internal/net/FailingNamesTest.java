package dev.leasehold.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.socket.KnownHosts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each case runs in a JVM of its own, since a JVM picks its source of names and its cache once. */
@EnabledOnOs(value = OS.LINUX, disabledReason = "only Linux has 127.0.0.2 by default")
class FailingNamesTest {
  private static final String RIGHT_LINE = "127.0.0.2 s.invalid\n";

  @ParameterizedTest
  @CsvSource({"unknown, 0", "hanging, 0", "stale, -1", "stale in the DNS, 0"})
  @Timeout(60)
  void aServerIsReachedThoughItsNameIs(String fault, int cacheSeconds, @TempDir Path folder)
      throws Exception {
    run(fault, cacheSeconds, folder);
  }

  /** These are open bugs. No other server is there to be asked. */
  @ParameterizedTest
  @CsvSource({"never looked up, 0", "stale for a lone caller, -1"})
  @Timeout(60)
  void aServerIsNotReachedIfItsNameIs(String fault, int cacheSeconds, @TempDir Path folder)
      throws Exception {
    run(fault, cacheSeconds, folder);
  }

  private static void run(String fault, int cacheSeconds, Path folder) throws Exception {
    OwnJvm.assertPasses(
        FailingNamesTest.class,
        folder,
        "-Dfault=" + fault,
        "-Djdk.net.hosts.file=" + folder.resolve("hosts"),
        "-Dsun.net.inetaddr.ttl=" + cacheSeconds);
  }

  public static void main(String[] args) throws Exception {
    Path hosts = Path.of(System.getProperty("jdk.net.hosts.file"));
    String fault = System.getProperty("fault");
    boolean isStale = fault.startsWith("stale");
    Files.writeString(hosts, isStale ? "127.0.0.3 s.invalid\n" : RIGHT_LINE);
    // Linux dials every loopback address from the first.
    String real = fault.equals("stale in the DNS") ? "127.0.0.1" : "127.0.0.2";
    NodeSettings named =
        Station.server().listen(new Address(real, 0)).advertise(new Address("s.invalid", 0));
    try (Station server = new Station(named);
        Station caller = new Station(Station.server())) {
      if (fault.equals("never looked up")) {
        Files.delete(hosts);
        assertStillOutOfReach(caller, server);
        Files.writeString(hosts, RIGHT_LINE);
        sendUntilItArrives(caller, server);
        return;
      }
      caller.node.env().execute(() -> caller.node.env().expect(server.address()));
      while (KnownHosts.SHARED.of("s.invalid").isEmpty()) {
        Thread.sleep(10);
      }
      if (fault.equals("stale in the DNS")) {
        server.send(askAnotherServer(hosts, caller), new Note(0));
        sendUntilItArrives(caller, server);
        return;
      }
      Files.delete(hosts);
      if (isStale) {
        Files.writeString(hosts, RIGHT_LINE);
        if (fault.equals("stale")) {
          var unused = askAnotherServer(hosts, caller);
          sendUntilItArrives(caller, server);
        } else {
          assertStillOutOfReach(caller, server);
        }
        return;
      } else if (fault.equals("hanging")) {
        assertThat(new ProcessBuilder("mkfifo", hosts.toString()).start().waitFor()).isZero();
      }
      caller.send(server.address(), new Note(1));
      assertThat(server.nextNumber()).isEqualTo(1);
    }
  }

  /** Starts a server, which the caller then knows, and returns its address. */
  private static Address askAnotherServer(Path hosts, Station caller) throws Exception {
    Process other =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Djdk.net.hosts.file=" + hosts,
                "-cp",
                System.getProperty("java.class.path"),
                OtherServer.class.getName())
            .start();
    Address address = Address.parse(other.inputReader().readLine());
    caller.node.env().execute(() -> caller.node.env().expect(address));
    caller.send(address, new Note(0));
    return address;
  }

  private static void sendUntilItArrives(Station caller, Station server) throws Exception {
    do {
      caller.send(server.address(), new Note(1));
    } while (server.arrivals.poll(50, TimeUnit.MILLISECONDS) == null);
  }

  private static void assertStillOutOfReach(Station caller, Station server) throws Exception {
    for (int i = 0; i < 60; i++) {
      caller.send(server.address(), new Note(1));
      assertThat(server.arrivals.poll(50, TimeUnit.MILLISECONDS))
          .as("This now holds, so take it off the known issues: the server is reached")
          .isNull();
    }
  }

  /** Prints its address, and ends with its parent. */
  static final class OtherServer {
    public static void main(String[] args) throws Exception {
      try (Station station = new Station(Station.server())) {
        System.out.println(station.address());
        assertThat(System.in.read()).isNegative();
      }
    }
  }
}
