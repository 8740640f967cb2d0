package dev.leasehold.lab;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.localpostgres.Launcher;
import dev.leasehold.localpostgres.LocalPostgres;
import dev.leasehold.postgres.PostgresStore;
import dev.leasehold.processes.Ports;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.process.Server;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The operator's commands on PostgreSQL. Only this module has both them and that store. */
@Timeout(120)
class InspectOnPostgresTest {
  @TempDir Path folder;

  private String run(String... arguments) {
    List<String> words = new ArrayList<>(List.of(arguments));
    words.add("--config=" + folder.resolve("cluster.properties"));
    StringWriter text = new StringWriter();
    PrintWriter out = new PrintWriter(text, true);
    dev.leasehold.server.Main.commandLine()
        .setOut(out)
        .setErr(out)
        .execute(words.toArray(String[]::new));
    return text.toString();
  }

  @Test
  void theStoreIsReadThroughAMember() throws Exception {
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
    try (LocalPostgres postgres =
        LocalPostgres.start(folder, 1, List.of(), Launcher.loggingTo(folder))) {
      Address coordinator = new Address("127.0.0.1", Ports.reserve());
      ClusterFile cluster = ClusterFile.create(List.of(coordinator), 1, List.of());
      cluster.write(folder.resolve("cluster.properties"));
      try (Server server = Server.start(cluster, coordinator, folder.resolve("coordinator"))) {
        server.ready().join();
        assertThat(run("get", "t/a")).contains("through a member, and none is running");
        askAboutAPurchase(coordinator, postgres);
        copyAndRepair("--postgres=" + postgres.url());
      }
    }
  }

  private void copyAndRepair(String database) {
    String file = folder.resolve("t.jsonl").toString();
    assertThat(run("keys", "t")).contains("--postgres URL");
    assertThat(run("export", "t", file, database)).contains("Wrote 1 keys");
    assertThat(run("import", "u", file, database)).contains("Imported 1 keys");
    assertThat(run("put", "u/a", "axe", "--if-version=999", database))
        .contains("Nothing was changed");
    assertThat(run("put", "u/b", "axe", "--if-absent", database)).contains("was written");
    assertThat(run("erase", "u/a", database)).contains("was erased");
    assertThat(run("keys", "u", database).lines()).containsExactly("u/b");
    assertThat(run("put", "uu/a", "axe", database)).contains("has no keys yet");
    assertThat(run("tables", database).lines())
        .containsExactly("leasehold.schemas", "t", "u", "uu");
  }

  private void askAboutAPurchase(Address coordinator, LocalPostgres postgres) {
    try (Leasehold member =
        Leasehold.builder()
            .coordinators(coordinator.toString())
            .store(PostgresStore.at(postgres.url()))
            .start()) {
      RequestId id = RequestId.of("order-17", Instant.now());
      Table<String> table = member.table("t", Codecs.string());
      long opening = member.stats().claims(); // A new table's entry is claimed too.
      table.put("a", "sword", id);

      assertThat(run("status")).contains("is healthy", "store is external");
      assertThat(run("evict", "t/a")).contains("gave up t/a");
      assertThat(run("get", "t/a")).contains("sword");
      assertThat(run("request", "t/a", id.toString())).contains("It happened");
      assertThat(run("request", "t/b", id.toString())).contains("not-so-far", "no trace");
      assertThat(
              run(
                  "request",
                  "t/a",
                  "order-17@" + Instant.ofEpochSecond(id.issuedAtMillis() / 1000)))
          .contains(id.toString());
      assertThat(run("explain", "t/a")).contains("Nobody owns it", "an operator evicted it");
      assertThat(member.stats().claims()).isEqualTo(opening + 1);
    }
  }
}
