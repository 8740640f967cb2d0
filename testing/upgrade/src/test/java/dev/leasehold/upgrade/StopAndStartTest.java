package dev.leasehold.upgrade;

import static dev.leasehold.processes.ServerProcesses.THIS_BUILD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.localpostgres.Launcher;
import dev.leasehold.localpostgres.LocalPostgres;
import dev.leasehold.postgres.PostgresStore;
import dev.leasehold.processes.Releases;
import dev.leasehold.processes.ServerProcesses;
import dev.leasehold.server.disk.Folders;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What an operator meets on the way from 0.11.1, by docs/upgrading.md and by mistake. */
@Timeout(400)
class StopAndStartTest {
  private static final String STEP = "stop every member, gateway and server that is older";

  private final String released = Releases.classPath("0.11.1");
  @TempDir Path folder;

  /** Owns a key, and reads and writes it for each line that it gets. It may name a database. */
  static final class Forgotten {
    private Forgotten() {}

    public static void main(String[] args) throws IOException {
      var builder = Leasehold.builder().coordinators(args[0]);
      if (args.length > 1) {
        builder.store(PostgresStore.at(args[1]));
      }
      Table<Long> gold = builder.start().table("gold", Codecs.int64());
      gold.prefer("ada");
      gold.put("ada", 1L);
      System.out.println("owns " + gold.get("ada"));
      var lines = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
      while (lines.readLine() != null) {
        for (Runnable call : List.<Runnable>of(() -> gold.get("ada"), () -> gold.put("ada", 3L))) {
          try {
            call.run();
            System.out.println("succeeded");
          } catch (RuntimeException e) {
            System.out.println("failed with " + e);
          }
        }
        System.out.println("done");
      }
    }
  }

  @Test
  void aForgottenMemberLosesItsLeaseAndServesNothing() throws Exception {
    try (var cluster = ServerProcesses.withShards(folder, released, 1).start()) {
      upgradeBeside(cluster, cluster.runInBackground(Forgotten.class));
    }
  }

  @Test
  void norDoesOneThatConnectsToPostgresItself() throws Exception {
    try (var postgres = LocalPostgres.start(folder, 1, List.of(), Launcher.loggingTo(folder));
        var cluster =
            ServerProcesses.withGateway(folder.resolve("cluster"), released, postgres.url())) {
      upgradeBeside(cluster.start(), cluster.runInBackground(Forgotten.class, postgres.url()));
    }
  }

  @Test
  void anUpgradedDatabaseRefusesAnOldGatewayEvenUnderAnOldCoordinator() throws Exception {
    try (var postgres = LocalPostgres.start(folder, 1, List.of(), Launcher.loggingTo(folder));
        var cluster =
            ServerProcesses.withGateway(folder.resolve("cluster"), released, postgres.url())) {
      cluster.start().operate("put", "bag/ada", "sword");
      cluster.upgrade().stop().use(released).operate("rebuild-coordinator");
      Folders.delete(folder.resolve("cluster/data-0"));
      String gateway = cluster.addresses().get(1);

      cluster.addresses().forEach(cluster::launch);

      ServerProcesses.await(
          "the refusal",
          () -> cluster.log(gateway).contains("upgraded to release 0.12.0, and cannot go back"));
    }
  }

  private static void upgradeBeside(ServerProcesses cluster, Process old) throws IOException {
    ServerProcesses.await("the old member", () -> cluster.log("Forgotten").contains("owns 1"));

    try (Leasehold member = Realm.builder(cluster.upgrade().coordinator()).start()) {
      Table<Long> gold = member.table("gold", Codecs.int64());
      assertThat(gold.update("ada", coins -> coins + 1)).isEqualTo(2);
      old.getOutputStream().write('\n');
      old.getOutputStream().flush();
      ServerProcesses.await("its calls", () -> cluster.log("Forgotten").contains("done\n"));

      assertThat(cluster.log("Forgotten")).contains(STEP).doesNotContain("succeeded");
      assertThat(gold.get("ada")).isEqualTo(2);
      assertThat(cluster.operate("status")).contains("Members: 1.");
    }
  }

  @Test
  void eachReleasesMembersAndCommandsAreToldTheStepAtTheOthersServers() throws Exception {
    try (var cluster = ServerProcesses.withShards(folder, released, 1).start()) {
      var early = Leasehold.builder().coordinators(cluster.coordinator());
      assertThatThrownBy(early.startTimeout(Duration.ofSeconds(3))::start)
          .hasMessageContaining(STEP);
      assertThatThrownBy(() -> cluster.use(THIS_BUILD).operate("status"))
          .hasMessageContaining(STEP);

      cluster.upgrade().use(released);

      assertThatThrownBy(() -> cluster.operate("status")).hasMessageContaining(STEP);
      assertThatThrownBy(() -> cluster.run(Forgotten.class)).hasMessageContaining(STEP);
    }
  }

  @Test
  void theWayBackIsTheBackupAndAnAttemptOnTheFoldersHarmsNothing() throws Exception {
    String backup = folder.resolve("before.backup").toString();
    try (var cluster = ServerProcesses.withShards(folder.resolve("first"), released, 1).start()) {
      cluster.operate("put", "bag/ada", "sword");
      cluster.operate("backup", backup);
      cluster.upgrade().operate("put", "bag/ada", "shield");

      cluster.stop().use(released);
      String shard = cluster.addresses().get(1);
      Process server = cluster.launch(shard);
      assertThat(cluster.launch(cluster.coordinator()).waitFor()).isNotZero();
      assertThat(cluster.log(cluster.coordinator()))
          .contains("upgraded past 0.11, and cannot go back");
      // It reaches the level's entry only if the coordinator has answered it before that ended.
      ServerProcesses.await(
          "the shard", () -> !server.isAlive() || cluster.log(shard).contains("is waiting"));
      assertThat(cluster.log(shard))
          .containsAnyOf("upgraded past 0.11, and cannot go back", "is waiting for a leader")
          .doesNotContainPattern("(?m)^ready");

      assertThat(cluster.upgrade().operate("get", "bag/ada")).contains("shield");
    }
    try (var back = ServerProcesses.withShards(folder.resolve("second"), released, 1).start()) {
      back.operate("restore", backup);
      assertThat(back.operate("get", "bag/ada")).contains("sword");
    }
  }
}
