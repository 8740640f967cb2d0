package dev.leasehold.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** It runs in a JVM of its own, since a JVM picks its source of host names once. */
class MovedHostTest {
  @Test
  @Timeout(180)
  @EnabledOnOs(value = OS.LINUX, disabledReason = "only Linux has 127.0.0.2 by default")
  void aNameIsLookedUpAgainOnReconnecting(@TempDir Path folder) throws Exception {
    Path output = folder.resolve("output");
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.net.hosts.file=" + folder.resolve("hosts"),
                "-Dsun.net.inetaddr.ttl=0",
                "-cp",
                System.getProperty("java.class.path"),
                MovedHostTest.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      int status = jvm.waitFor();
      assertThat(status).as(Files.readString(output)).isZero();
    } finally {
      jvm.destroyForcibly();
    }
  }

  public static void main(String[] args) throws Exception {
    Path hosts = Path.of(System.getProperty("jdk.net.hosts.file"));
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
