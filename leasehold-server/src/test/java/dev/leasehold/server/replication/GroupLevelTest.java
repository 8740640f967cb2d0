package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.FakeEnv;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class GroupLevelTest {
  @TempDir Path root;

  @ParameterizedTest(name = "with a snapshot: {0}")
  @ValueSource(booleans = {false, true})
  void theLevelOutlastsARestartAndAReplicaCannotReturnOlder(boolean snapshot) throws Exception {
    try (TestGroup group = new TestGroup(root, 3)) {
      while (group.role(group.leader()).level() != Level.CURRENT) {
        Thread.sleep(10);
      }
      for (int i = 0; i < (snapshot ? 80 : 1); i++) {
        group.add(i, TestGroup.SNAPSHOT_BYTES / 16);
      }
      group.killAll();
      group.startAll();
      Address absent = group.followers().get(0);
      group.kill(absent);
      group.add(100, Long.BYTES);
      Address leader = group.leader();

      assertThat(group.role(leader).level()).isEqualTo(Level.CURRENT);
      assertThat(answerToOldGreeting(absent, leader))
          .contains("release 0.11.1", "cannot run beside");
    }
  }

  @Test
  void aGroupThatLoggedNoLevelLogsTheOldestOnceWithoutAskingItsReplicas() {
    List<Level> raised = new ArrayList<>();
    List<byte[]> entries = new ArrayList<>();
    GroupLevel level = new GroupLevel(null, Level.OLDEST, raised::add);
    level.startedLeading(entries::add);
    assertThat(level.apply(entries.get(0))).isTrue();
    level.startedLeading(entries::add);

    assertThat(raised).containsExactly(Level.OLDEST);
    assertThat(entries).hasSize(1);
  }

  @Test
  void aMixedGroupRisesToWhatAllOfItsReplicasCanRead() {
    Leader leader = new Leader();
    assertThat(leader.meets(Level.V0_10, Level.V0_8)).isEmpty();
    assertThat(leader.meets(Level.V0_10, Level.V0_9)).containsExactly(Level.V0_9);
    assertThat(leader.meets(Level.CURRENT, Level.V0_9)).isEmpty();
    assertThat(leader.meets(Level.CURRENT, Level.V0_8)).isEmpty();
    assertThat(leader.meets(Level.CURRENT, Level.V0_10)).containsExactly(Level.V0_10);
    assertThat(leader.meets(Level.CURRENT, Level.CURRENT)).containsExactly(Level.CURRENT);
  }

  /** The leader of a new group of three. It takes two turns before its entries are applied. */
  private static final class Leader extends FakeEnv implements ReplicatedLog<Void> {
    private static final List<Address> REPLICAS =
        List.of(new Address("a", 1), new Address("b", 1), new Address("c", 1));

    private final List<Level> raised = new ArrayList<>();
    private final List<byte[]> entries = new ArrayList<>();
    private final GroupLevel group = new GroupLevel(this, Level.V0_8, raised::add);
    private List<Level> greeted = List.of();

    Leader() {
      super(REPLICAS.get(0));
      group.startedLeading(group::apply);
    }

    /** Returns the levels that it logs while its followers have these. */
    List<Level> meets(Level second, Level third) {
      greeted = List.of(Level.CURRENT, second, third);
      raised.clear();
      entries.clear();
      group.lead(this);
      group.lead(this);
      entries.forEach(group::apply);
      assertThat(entries).hasSameSizeAs(raised);
      return raised;
    }

    @Override
    public Level level(Address peer) {
      return greeted.get(REPLICAS.indexOf(peer));
    }

    @Override
    public void append(byte[] entry, Void attachment) {
      entries.add(entry);
    }

    @Override
    public void confirm(Runnable then) {
      then.run();
    }

    @Override
    public Address leader() {
      return self();
    }

    @Override
    public List<Address> replicas() {
      return REPLICAS;
    }
  }

  private static String answerToOldGreeting(Address from, Address to) throws Exception {
    byte[] body =
        Wire.toBytes(
            out -> {
              Wire.putString(out, "test/numbers/1");
              Address.put(out, Peers.raftAddress(from));
              Wire.putString(out, "");
              Wire.putString(out, "0.11.1");
              out.writeByte(Level.V0_11.ordinal());
            });
    ByteBuffer greeting = ByteBuffer.allocate(7 + body.length);
    greeting.putInt(0x4C484C44).put((byte) 1).putShort((short) body.length).put(body);
    try (Socket socket = new Socket(to.host(), Peers.raftAddress(to).port())) {
      socket.getOutputStream().write(greeting.array());
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
    }
  }
}
