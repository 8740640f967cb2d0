package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.Claimed;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.process.Server;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The two commands, against real servers with RocksDB. */
class BackupCommandTest {
  private final List<Server> servers = new ArrayList<>();

  @TempDir Path folder;

  @AfterEach
  void stop() {
    servers.forEach(Server::abort);
  }

  @Test
  void aBackupOfOneShardIsRestoredIntoTwo() throws IOException {
    List<Key> keys = IntStream.range(0, 8).mapToObj(i -> new Key("table", "key" + i)).toList();
    Row row = new Row(1, 0, new byte[0], Value.of(new byte[300_000]).expiringAt(1).bytes());
    try (ShardCalls old = start("old", 1)) {
      for (Key key : keys) {
        Commit commit = new Commit(1, 1, 0, List.of(new Commit.Write(key, 5, row, List.of())));
        old.call(Map.of(0, new ClaimKey(key, 5)));
        old.call(Map.of(0, new CommitWrites(commit)));
      }
    }
    assertThat(run("backup", "old")).isZero();
    assertThat(run("backup", "old")).as("the file exists").isOne();
    try (ShardCalls restored = start("new", 2)) {
      assertThat(run("restore", "new")).isZero();
      for (Key key : keys) {
        Message answer = restored.call(Map.of(key.slot(2), new ClaimKey(key, 1))).get(key.slot(2));
        assertThat(((Claimed) answer).claim().row().value()).isEqualTo(row.value());
      }
    }
    assertThat(run("restore", "new")).as("the store is in use").isOne();
  }

  private ShardCalls start(String name, int shardCount) throws IOException {
    List<Address> addresses = TestPorts.servers(shardCount);
    ClusterFile cluster =
        ClusterFile.create(TestPorts.servers(1), 1, addresses.stream().map(List::of).toList());
    cluster.write(folder.resolve(name));
    for (Address address : cluster.servers()) {
      servers.add(Server.start(cluster, address, folder.resolve(name + address.port())));
    }
    return new ShardCalls(cluster);
  }

  private int run(String command, String cluster) {
    String config = folder.resolve(cluster).toString();
    return Main.commandLine().execute(command, "--config", config, folder + "/backup");
  }
}
