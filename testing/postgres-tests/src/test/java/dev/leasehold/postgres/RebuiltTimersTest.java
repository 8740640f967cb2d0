package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.processes.Releases;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A rebuilt coordinator cannot ask PostgreSQL for timers, and so admits whoever comes first. */
@Timeout(400)
class RebuiltTimersTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private static final Command<Long, Void, Void> PAY =
      new Command<>(
          "pay",
          1,
          Codecs.none(),
          Codecs.none(),
          (cell, none) -> {
            cell.set(2L);
            return null;
          });

  private static final Command<Long, Void, Void> INVEST =
      new Command<>(
          "invest",
          1,
          Codecs.none(),
          Codecs.none(),
          (cell, none) -> {
            cell.set(1L);
            cell.schedule("pay", cell.now(), PAY, null);
            return null;
          });

  /** Runs on the jars of 0.8.0. */
  static final class Forgotten {
    public static void main(String[] arguments) throws InterruptedException {
      Leasehold member =
          Leasehold.builder()
              .coordinators(arguments[0])
              .startTimeout(Duration.ofMinutes(2))
              .start();
      System.out.println("has joined: " + member.isLive());
      Thread.sleep(Long.MAX_VALUE);
    }
  }

  @Test
  void aMemberOf080MakesWayForTheTimersThatAnotherFinds(@TempDir Path folder) throws Exception {
    try (TestGateways servers = new TestGateways(folder, TestServer.RETENTION)) {
      servers.gateway(PostgresStore.at(SERVER.postgres.url()));
      try (Leasehold game = servers.start(servers.builder().register(INVEST))) {
        game.table("gold", Codecs.int64()).apply("ada", INVEST, null);
      }
      servers.rebuildCoordinator();
      SERVER.sql("call leasehold.adopt(2)");
      Path log = folder.resolve("old.log");
      Process old = startForgotten(servers, log);
      try {
        TestServer.await(() -> Files.readString(log).contains("has joined"));

        Table<Long> gold =
            servers.start(servers.builder().register(INVEST, PAY)).table("gold", Codecs.int64());

        TestServer.await(() -> gold.get("ada") == 2);
        TestServer.await(() -> servers.operate("status").contains("Members: 1."));
        assertThat(old.isAlive()).isTrue();
      } finally {
        old.destroyForcibly().onExit().join();
      }
    }
  }

  /** An open bug of the known issues, which is expected to show. */
  @Test
  void aMemberOf080InAClusterWithHistoryAndNoTimers(@TempDir Path folder) throws Exception {
    try (TestGateways servers = new TestGateways(folder, TestServer.RETENTION)) {
      servers.gateway(PostgresStore.at(SERVER.postgres.url()));
      try (Leasehold game = servers.start(servers.builder())) {
        game.table("gold", Codecs.int64()).history().keepFor(Duration.ofDays(1));
      }
      servers.rebuildCoordinator();
      SERVER.sql("call leasehold.adopt(2)");
      Path log = folder.resolve("old.log");
      Process old = startForgotten(servers, log);
      try {
        TestServer.await(() -> !old.isAlive() || Files.readString(log).contains("has joined"));

        assertThat(Files.readString(log))
            .as("This now holds, so take it off the known issues: no older member is admitted")
            .contains("has joined");
      } finally {
        old.destroyForcibly().onExit().join();
      }
    }
  }

  private static Process startForgotten(TestGateways servers, Path log) throws Exception {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            Releases.classPath("0.8.0") + File.pathSeparator + "target/test-classes",
            Forgotten.class.getName(),
            servers.cluster.coordinators().get(0).toString())
        .redirectErrorStream(true)
        .redirectOutput(log.toFile())
        .start();
  }
}
