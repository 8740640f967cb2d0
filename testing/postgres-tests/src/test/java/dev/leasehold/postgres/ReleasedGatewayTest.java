package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A member goes on writing while this build takes over from a released gateway's process. */
@Timeout(400)
class ReleasedGatewayTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private static final Command<Long, Void, Void> ADD =
      new Command<>(
          "add",
          1,
          Codecs.none(),
          Codecs.none(),
          (cell, none) -> {
            cell.set(cell.get() == null ? 1 : cell.get() + 1);
            return null;
          });

  private static final Command<Long, String, Void> PAY =
      new Command<>(
          "pay",
          1,
          Codecs.string(),
          Codecs.none(),
          (cell, receiver) -> {
            cell.send("gold", receiver, ADD, null);
            cell.set(1L);
            return null;
          });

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
  void oneOf090ServesHistoryAndSendsAfterThisBuildHasOpenedTheDatabase() throws Exception {
    depositThrough(Releases.classPath("0.9.0"));

    servers.gateway(PostgresStore.at(SERVER.postgres.url())).abort();
    gold.history().keepFor(Duration.ofDays(1));
    gold.apply("guild", PAY, "bob");
    awaitSends();
    awaitMoreDeposits();

    servers.gateway(PostgresStore.at(SERVER.postgres.url()));
    gold.apply("guild", PAY, "bob");
    released.destroy();
    released.waitFor();

    awaitSends();
    assertThat(settled("bob")).isEqualTo(2);
    expectEachDepositOnce();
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

  /** A member whose other calls that gateway answers stays with it, and so may set no timer. */
  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "true,true"})
  void eachConfirmedSendArrivesOnceWhileOneOf080IsReplaced(boolean busy, boolean direct)
      throws Exception {
    depositThrough(Releases.classPath("0.8.0"));
    stop.set(!busy);
    servers.gateway(PostgresStore.at(SERVER.postgres.url()));
    LeaseholdBuilder second = servers.builder().register(ADD, PAY);
    Table<Long> other =
        servers
            .start(direct ? second.store(PostgresStore.at(SERVER.postgres.url())) : second)
            .table("gold", Codecs.int64());

    long sent = 0;
    try {
      (direct ? other : gold).withTimeout(Duration.ofSeconds(3)).apply("guild", PAY, "bob");
      sent++;
    } catch (NotAppliedException | OutcomeUnknownException e) {
      released.destroyForcibly().onExit().join();
      sent = e instanceof NotAppliedException ? 0 : settled("guild");
    }
    for (int i = 0; i < 20; i++, sent++) {
      (i % 2 == 0 ? gold : other).apply("guild" + i % 3, PAY, "bob");
    }

    awaitSends();
    assertThat(settled("bob")).isEqualTo(sent);
    stop.set(true);
    load.get();
  }

  private static void awaitSends() throws Exception {
    TestServer.await(() -> SERVER.sql("SELECT name FROM leasehold.timers").isEmpty());
  }

  /** SQL shows a commit before its owner has heard of it. Unlike a read, a write waits for that. */
  private long settled(String key) {
    return gold.update(key, coins -> coins == null ? 0 : coins);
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
    gold = servers.start(servers.builder().register(ADD, PAY)).table("gold", Codecs.int64());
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
