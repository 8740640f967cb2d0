package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.Main;
import dev.leasehold.server.RegistryCalls;
import dev.leasehold.server.TestPorts;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.inspect.TestCluster.Outcome;
import dev.leasehold.server.process.Server;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A change of shape that is called off, forgotten, or asked for with an old cluster file. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class UnfinishedChangeTest {
  @TempDir Path folder;
  private TestCluster cluster;
  private Path file;
  private Address first;
  private Address second;

  private interface Step {
    void run() throws IOException;
  }

  /** Lists a second shard, and starts its server. */
  @BeforeEach
  void start() throws IOException {
    cluster = new TestCluster(folder, 1, Protection.LOOPBACK);
    file = folder.resolve("cluster.properties");
    first = cluster.file.shards().get(0).get(0);
    second = TestPorts.servers(1).get(0);
    cluster.file.edit(file, present -> present.withShard(1, List.of(second)));
    start(second, "second");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aRemovalThatIsCalledOffCondemnsNoServer() throws IOException {
    addSecond();
    // No key moves while a shard is down.
    cluster.servers.remove(first).abort();
    Outcome removal =
        interrupted(
            () ->
                interrupted(
                    () -> start(first, "data-" + first.port()), "add-shard", second.toString()),
            "remove-shard",
            "1");
    assertUnfinished(removal);
    assertThat(ClusterFile.read(file).servers()).contains(second);
  }

  @Test
  void aRemovalThatARebuiltCoordinatorForgetsCondemnsNoServer() throws IOException {
    addSecond();
    cluster.servers.remove(first).abort();
    assertUnfinished(interrupted(this::rebuildCoordinator, "remove-shard", "1"));
    assertThat(ClusterFile.read(file).servers()).contains(second);

    start(first, "data-" + first.port());
    TestCluster.until(() -> cluster.run("status").status() == 0);
    assertThat(cluster.run("remove-shard", "1").out())
        .contains("Stop the servers at [" + second + "], and delete");
  }

  @Test
  void anAdditionThatIsForgottenIsNotDone() throws IOException {
    beginSecond();
    cluster.servers.remove(first).abort();
    assertUnfinished(interrupted(this::rebuildCoordinator, "add-shard", second.toString()));
  }

  @Test
  void partitionsThatAnotherCommandChangesAreNotDone() {
    assertUnfinished(interrupted(() -> cluster.run("set-partitions", "1"), "set-partitions", "3"));
  }

  @Test
  void anOldFileNeverCondemnsServersThatHaveBecomeAnotherShards() throws IOException {
    addSecond();
    String old = Files.readString(file);
    assertThat(cluster.run("remove-shard", "1").status()).isZero();
    assertThat(cluster.run("add-shard", second.toString()).err()).contains("it runs shard-1");
    cluster.servers.remove(second).abort();
    cluster.file.edit(file, present -> present.withShard(2, List.of(second)));
    start(second, "third");
    addSecond();

    Files.writeString(file, old);
    for (Outcome outcome :
        List.of(cluster.run("remove-shard", "1"), cluster.run("add-shard", first.toString()))) {
      assertThat(outcome.err()).contains("shard 2 is at [" + second + "]", "out of date");
      assertThat(outcome.out()).isEmpty();
    }
    assertThat(file).hasContent(old);
  }

  @Test
  void aServerThatDoesNotAnswerIsNotCondemnedUnseen() throws IOException {
    addSecond();
    String old = Files.readString(file);
    assertThat(cluster.run("remove-shard", "1").status()).isZero();
    cluster.servers.remove(second).abort();
    Files.writeString(file, old);

    assertThat(cluster.run("remove-shard", "1").out())
        .contains(second + " did not answer", "group=shard-1")
        .doesNotContain("delete");
    assertThat(folder.resolve("second/identity")).content().contains("group=shard-1");
    assertThat(ClusterFile.read(file).servers()).doesNotContain(second);
  }

  @Test
  void aFileWithSwappedLinesRemovesNoShardAndMakesNoBackup() throws IOException {
    addSecond();
    cluster.file.edit(
        file,
        present ->
            present
                .withShard(0, List.of())
                .withShard(1, List.of(first))
                .withShard(0, List.of(second)));
    assertThat(cluster.run("remove-shard", "1").err()).contains("but it runs shard-");
    assertThat(cluster.run("backup", folder + "/backup").err()).contains("but it runs shard-");
  }

  @Test
  void aShardThatIsListedButWasNeverAddedHoldsUpNoBackup() throws IOException {
    beginSecond();
    assertThat(cluster.run("backup", folder + "/running").status()).isZero();
    cluster.servers.remove(second).abort();
    assertThat(cluster.run("backup", folder + "/stopped").status()).isZero();
  }

  private static void assertUnfinished(Outcome outcome) {
    assertThat(outcome.out()).doesNotContain("Done", "delete");
    assertThat(outcome.err()).contains("was not finished", "Keep every server");
    assertThat(outcome.status()).isOne();
  }

  /** Takes only the first step of add-shard. */
  private void beginSecond() throws IOException {
    try (RegistryCalls registry = new RegistryCalls(cluster.file)) {
      registry.announce(ClusterFile.read(file).groupsOf(second).get(0));
    }
    cluster.servers.get(second).ready().join();
  }

  private void addSecond() {
    assertThat(cluster.run("add-shard", second.toString()).status()).isZero();
  }

  private void rebuildCoordinator() throws IOException {
    Address coordinator = cluster.file.coordinators().get(0);
    cluster.servers.remove(coordinator).abort();
    cluster.file.edit(file, ClusterFile::nextGeneration);
    start(coordinator, "rebuilt");
  }

  private void start(Address server, String data) throws IOException {
    cluster.servers.put(server, Server.start(ClusterFile.read(file), server, folder.resolve(data)));
  }

  /** Runs a command, which takes the step when it prints its first line of progress. */
  private Outcome interrupted(Step step, String command, String argument) {
    StringWriter out =
        new StringWriter() {
          private boolean taken;

          @Override
          public void flush() {
            if (!taken && toString().contains("% ")) {
              taken = true;
              try {
                step.run();
              } catch (IOException e) {
                throw new AssertionError(e);
              }
            }
          }
        };
    StringWriter err = new StringWriter();
    int status =
        Main.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(command, "--config=" + file, argument);
    return new Outcome(status, out.toString(), err.toString());
  }
}
