package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real server whose standard error is a pipe that nobody reads. */
class UnreadLogTest {
  @Test
  @Timeout(120)
  void itElectsItselfCountsWhatItDropsAndStops(@TempDir Path folder) throws Exception {
    List<Address> ports = TestPorts.servers(2);
    String config = "--config=" + folder.resolve("cluster.properties");
    assertThat(Main.commandLine().execute("init", config, "--coordinators=" + ports.get(0)))
        .isZero();
    Process server =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                UnreadLogTest.class.getName(),
                "server",
                config,
                "--listen=" + ports.get(0),
                "--http=" + ports.get(1),
                "--data=" + folder.resolve("data"))
            .start();
    try {
      while (!server.inputReader().ready()) {
        Thread.sleep(10);
      }
      assertThat(server.inputReader().readLine()).startsWith("ready");
      try (InputStream metrics =
          URI.create("http://" + ports.get(1) + "/metrics").toURL().openStream()) {
        assertThat(new String(metrics.readAllBytes(), StandardCharsets.UTF_8))
            .containsPattern("leasehold_log_dropped_lines_total [1-9]");
      }
      // Process.destroy would close the pipe, and so free whoever waits on it.
      server.toHandle().destroy();
      server.waitFor();
    } finally {
      server.destroyForcibly();
    }
  }

  /** Runs a command beside a thread that writes far more than a pipe holds. */
  public static void main(String[] args) {
    Thread chatter =
        new Thread(
            () -> {
              // A line that was begun before the server took the stream over would block for good.
              while (Thread.getAllStackTraces().keySet().stream()
                  .noneMatch(thread -> thread.getName().contains("leases"))) {
                LockSupport.parkNanos(1_000_000);
              }
              for (int i = 0; i < 3000; i++) {
                System.err.println("chatter ".repeat(100));
              }
            });
    chatter.setDaemon(true);
    chatter.start();
    Main.main(args);
  }
}
