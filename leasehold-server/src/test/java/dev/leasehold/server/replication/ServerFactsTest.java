package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.server.replication.ServerFacts.AskFacts;
import dev.leasehold.server.replication.ServerFacts.CommitMark;
import dev.leasehold.server.replication.ServerFacts.FileNumbers;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The lines are those that release 0.7.2 sends and reads. */
class ServerFactsTest {
  private static final ServerFacts FACTS =
      new ServerFacts(
          0,
          true,
          new FileNumbers(3, 2, 4),
          true,
          Address.parseList("a:1,b:1"),
          List.of(new CommitMark(GroupId.shard(1), new LogPosition(7, 9))),
          null);
  private static final List<String> LINES =
      List.of(
          "shards=2",
          "directories=4",
          "shard-1",
          "committed shard-1 7 9",
          "coordinators 3 a:1,b:1");

  @Test
  void anEarlierServerIsSentLines() {
    assertThat(FACTS.at(Level.V0_7_1)).isEqualTo(new StartedGroups(LINES));
    assertThat(new AskFacts().at(Level.V0_7_1)).isEqualTo(new StartedGroups(List.of()));
  }

  @Test
  void itsLinesAreReadAndUnknownOnesSkipped() {
    List<String> lines = new ArrayList<>(LINES);
    lines.add("replicas leases 7 0 a:1,b:1");
    assertThat(ServerFacts.in(new StartedGroups(lines))).contains(FACTS);
    assertThat(ServerFacts.in(new StartedGroups(List.of()))).isEmpty();
  }
}
