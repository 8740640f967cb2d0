package dev.leasehold.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.rpc.GroupId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LastReplicasTest {
  private static final List<Address> BEFORE = Address.parseList("a:7410,b:7410,c:7410");
  private static final List<Address> AFTER = Address.parseList("a:7410,b:7410,d:7410");

  @TempDir Path data;

  @Test
  void aLeadersLaterListOutranksItsEarlierOneAndThatOfADeposedLeader() throws IOException {
    LastReplicas leader = LastReplicas.load(data);
    leader.report("shard-0", 7, BEFORE);
    List<String> earlier = leader.lines();
    leader.report("shard-0", 7, AFTER);

    LastReplicas other = LastReplicas.load(data);
    other.takeFrom(earlier);
    other.takeFrom(leader.lines());
    other.takeFrom(earlier);
    other.report("shard-0", 6, BEFORE);
    other.save(data);
    assertThat(saved(GroupId.shard(0))).isEqualTo(AFTER);
  }

  @Test
  void theStoredLinesOpen() throws IOException {
    TextFile.write(
        data.resolve("last-replicas"),
        List.of(
            "replicas leases 8000000000000000000 0 a:7410,b:7410,c:7410",
            "replicas shard-1 7 1 a:7410,b:7410,d:7410"));
    assertThat(saved(GroupId.LEASES)).isEqualTo(BEFORE);
    assertThat(saved(GroupId.shard(1))).isEqualTo(AFTER);
    assertThat(saved(GroupId.shard(0))).isEmpty();
  }

  private List<Address> saved(GroupId group) throws IOException {
    return LastReplicas.newestIn(LastReplicas.load(data).lines(), group);
  }
}
