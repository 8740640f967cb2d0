package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Wire;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A group has two lists for only one round, so this puts the second into JRaft by hand. */
class ReportBetweenListsTest {
  @Test
  @Timeout(120)
  void aReplicaWithTwoListsNamesBoth(@TempDir Path root) throws Exception {
    try (TestGroup group = new TestGroup(root, 3)) {
      Address asked = group.followers().get(0);
      // With no leader, no entry can put the list back.
      group.addresses.stream().filter(other -> !other.equals(asked)).forEach(group::kill);
      RaftLink link = group.part(asked, "link", RaftLink.class);
      assertThat(reportOf(link).caughtUp()).isTrue();

      NodeImpl raft = group.part(asked, "raft", NodeImpl.class);
      List<Address> old =
          List.of(asked, new Address("127.0.0.1", group.addresses.get(0).port() + 1));
      ((ConfigurationEntry) Stage.field(NodeImpl.class, "conf").get(raft))
          .setOldConf(Peers.configuration(old));

      assertThat(ReplicaLists.of(raft)).containsExactly(group.addresses, old);
      RaftMessages.Report report = reportOf(link);
      assertThat(report.caughtUp()).isTrue();
      assertThat(report.outgoing()).isEqualTo(old);
      byte[] sent = Wire.toBytes(out -> Messages.put(out, report));
      assertThat(Messages.get(new Buffer(sent), RaftMessages.READER)).isEqualTo(report);
    }
  }

  private static RaftMessages.Report reportOf(RaftLink link) throws ReflectiveOperationException {
    Method report = RaftLink.class.getDeclaredMethod("report", long.class);
    report.setAccessible(true);
    return (RaftMessages.Report) report.invoke(link, 1L);
  }
}
