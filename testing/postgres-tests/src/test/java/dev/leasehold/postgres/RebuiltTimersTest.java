package dev.leasehold.postgres;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A rebuilt coordinator cannot ask PostgreSQL for timers, so a member must tell it. */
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

  @Test
  void theTimersRunOnceAMemberHasFoundThem(@TempDir Path folder) throws Exception {
    try (TestGateways servers = new TestGateways(folder, TestServer.RETENTION)) {
      servers.gateway(PostgresStore.at(SERVER.postgres.url()));
      try (Leasehold game = servers.start(servers.builder().register(INVEST))) {
        game.table("gold", Codecs.int64()).apply("ada", INVEST, null);
      }
      servers.rebuildCoordinator();
      SERVER.sql("call leasehold.adopt(2)");

      Table<Long> gold =
          servers.start(servers.builder().register(INVEST, PAY)).table("gold", Codecs.int64());

      TestServer.await(() -> gold.get("ada") == 2);
    }
  }
}
