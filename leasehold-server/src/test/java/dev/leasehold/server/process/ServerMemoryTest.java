package dev.leasehold.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.server.FakeEnv;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.replication.LogPosition;
import dev.leasehold.server.replication.ServerFacts.BeginGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerMemoryTest {
  private static final List<Address> SHARD = Address.parseList("s:7400");

  @TempDir Path data;
  private ServerMemory memory;

  @BeforeEach
  void start() throws IOException {
    ClusterFile cluster = ClusterFile.create(Address.parseList("c:7400"), 1, List.of(SHARD));
    FakeEnv env =
        new FakeEnv(SHARD.get(0)) {
          @Override
          public void execute(Runnable task) {
            task.run();
          }
        };
    memory = new ServerMemory(env, cluster, env.self(), new MemoryFiles(data), Ticket.inMemory());
  }

  private boolean obeys(long start) {
    memory.heardOrder(new BeginGroup(start, GroupId.shard(0), SHARD));
    return memory.isOrderedToBegin("shard-0");
  }

  @Test
  void anOrderForAnotherStartIsVoid() {
    assertThat(obeys(memory.facts().start() + 2)).isFalse();
    assertThat(obeys(memory.facts().start())).isTrue();
  }

  @Test
  void eachHistoryOfTheCoordinatorKeepsItsOwnMarkButAShardOnlyItsLatest() throws IOException {
    LogPosition high = new LogPosition(1L << 62, 3);
    LogPosition low = new LogPosition(1L << 40, 9);
    CommitMarks written = new CommitMarks(new MemoryFiles(data));
    for (GroupId group : List.of(GroupId.LEASES, GroupId.shard(0))) {
      written.raise(group, high);
      written.raise(group, low);
    }
    written.save(0);

    CommitMarks read = new CommitMarks(new MemoryFiles(data));
    assertThat(read.binding(GroupId.LEASES, new LogPosition(low.term(), 1))).isEqualTo(low);
    assertThat(read.binding(GroupId.shard(0), low)).isEqualTo(high);
    assertThat(read.of(GroupId.LEASES)).isEqualTo(high);
    assertThat(read.of(GroupId.shard(1))).isEqualTo(LogPosition.NONE);
  }

  @Test
  void aShardThatIsKnownToHaveCommittedTakesNoOrder() {
    memory.heardWitness(GroupId.shard(0), new LogPosition(1, 1));
    assertThat(obeys(memory.facts().start())).isFalse();
  }
}
