package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Table;
import dev.leasehold.localpostgres.Launcher;
import dev.leasehold.processes.Ports;
import dev.leasehold.processes.Releases;
import dev.leasehold.server.Main;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A member goes on writing while this build takes over from a released gateway's process. */
@Timeout(400)
class ReleasedGatewayTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  @TempDir Path folder;

  private final AtomicLong deposits = new AtomicLong();
  private final AtomicBoolean stop = new AtomicBoolean();
  private TestGateways servers;
  private Process released;
  private Table<Long> gold;
  private CompletableFuture<Void> load;

  @BeforeEach
  void start() throws Exception {
    servers = new TestGateways(folder, TestServer.RETENTION);
  }

  @AfterEach
  void stop() {
    stop.set(true);
    servers.close();
    if (released != null) {
      released.destroyForcibly().onExit().join();
    }
  }

  @Test
  void oneOf080ServesTheMigratedDatabaseUntilATableKeepsHistory() throws Exception {
    depositThrough(Releases.classPath("0.8.0"));

    servers.gateway(PostgresStore.at(SERVER.postgres.url())).abort();
    awaitMoreDeposits();
    servers.gateway(PostgresStore.at(SERVER.postgres.url()));
    // The first member still uses the released gateway, which cannot pass a setting on.
    servers
        .start(servers.builder().store(PostgresStore.at(SERVER.postgres.url())))
        .table("gold", Codecs.int64())
        .history()
        .keepFor(Duration.ofDays(1));

    TestServer.await(
        () -> Files.readString(folder.resolve("released.log")).contains("The data has format 4"));
    expectEachDepositOnce();
  }

  @Test
  void oneOf072IsShutOutByTheMigration() throws Exception {
    depositThrough(Releases.classPath("0.7.2"));

    servers.gateway(PostgresStore.at(SERVER.postgres.url()));
    awaitMoreDeposits();
    gold.history().keepFor(Duration.ofDays(1));

    expectEachDepositOnce();
  }

  private void depositThrough(String classPath) throws Exception {
    String address = "127.0.0.1:" + Ports.reserve();
    String cluster = Files.readString(folder.resolve("cluster.properties"));
    Path file =
        Files.writeString(folder.resolve("released.properties"), cluster + "\ngateways=" + address);
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    released =
        Launcher.loggingTo(folder)
            .start(
                "released",
                List.of(
                    java,
                    "-Xmx256m",
                    "-cp",
                    classPath,
                    Main.class.getName(),
                    "server",
                    "--config=" + file,
                    "--listen=" + address,
                    "--postgres=" + SERVER.postgres.url()));
    TestServer.await(() -> !released.isAlive() || servers.operate("status").contains(address));
    gold = servers.start(servers.builder()).table("gold", Codecs.int64());
    gold.put("ada", 0L);
    load =
        CompletableFuture.runAsync(
            () -> {
              while (!stop.get()) {
                assertThat(gold.update("ada", coins -> coins + 1))
                    .isEqualTo(deposits.incrementAndGet());
              }
            });
    awaitMoreDeposits();
  }

  private void awaitMoreDeposits() throws Exception {
    long before = deposits.get();
    TestServer.await(() -> load.isDone() || deposits.get() > before + 50);
  }

  private void expectEachDepositOnce() throws Exception {
    awaitMoreDeposits();
    stop.set(true);
    load.get();
    var entries = gold.history().list("ada", null, 10_000).entries();
    assertThat(entries)
        .hasSizeGreaterThanOrEqualTo(50)
        .map(entry -> entry.after().value())
        .isEqualTo(LongStream.range(0, entries.size()).mapToObj(n -> deposits.get() - n).toList());
  }
}
