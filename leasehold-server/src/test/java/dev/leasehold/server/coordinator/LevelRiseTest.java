package dev.leasehold.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.GatewayMessages.Announce;
import dev.leasehold.internal.lease.LeaseMessages.ClusterLevelIs;
import dev.leasehold.internal.lease.LeaseMessages.Identity;
import dev.leasehold.internal.lease.LeaseMessages.Join;
import dev.leasehold.internal.lease.LeaseMessages.Joined;
import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.fence.Generation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LevelRiseTest {
  private static final Address GATEWAY = new Address("gateway", 1);
  private static final Address PARTITION = new Address("partition", 1);
  private static final Layout LAYOUT =
      new Layout(
          "one",
          Script.LAYOUT.coordinators(),
          List.of(List.of(PARTITION)),
          List.of(),
          Script.LAYOUT.receiptRetention());

  private final List<Message> told = new ArrayList<>();
  private Script script = coordinator();

  private Script coordinator() {
    Script made = new Script(s -> new LeaseRole(s, s, LAYOUT, Generation.FIRST, Audit.NONE));
    made.network =
        (to, message) -> {
          if (message instanceof ClusterLevelIs) {
            told.add(message);
          }
        };
    return made;
  }

  private Renew join(long nonce) {
    List<Message> answers = script.call(new Join("", nonce, Script.CLIENT));
    script.quorum();
    Joined joined = (Joined) answers.get(0);
    if (joined.level() != Level.OLDEST) {
      told.add(new ClusterLevelIs(joined.level()));
    }
    return new Renew(new Identity("one", joined.member(), nonce));
  }

  /** Admits an old member, which is then replaced by a new one. */
  private Renew upgradeMember() {
    script.older.add(Script.CLIENT);
    join(1);
    script.older.remove(Script.CLIENT);
    return join(2);
  }

  private void renewFor(Renew renew, int seconds) {
    for (int i = 0; i < 2 * seconds; i++) {
      script.call(renew);
      script.run(500, true);
    }
  }

  private void assertNotReached() {
    assertThat(told).isEmpty();
    assertThat(script.required).isEqualTo(Level.OLDEST);
  }

  private void assertReached() {
    assertThat(told).contains(new ClusterLevelIs(Level.CURRENT));
    assertThat(script.required).isEqualTo(Level.CURRENT);
  }

  @Test
  void aNewClustersFirstMemberIsToldWithItsAdmission() {
    renewFor(join(1), 2);
    assertReached();
    assertThat(told).hasSize(1);
  }

  @Test
  void anOldMemberKeepsTheLevelDownForAsLongAsItRuns() {
    script.older.add(Script.CLIENT);
    renewFor(join(1), 3 * LevelRise.QUIET_SECONDS);
    assertNotReached();
  }

  @Test
  void itRisesAMinuteAfterTheLastOldProcess() {
    Renew renew = upgradeMember();
    renewFor(renew, LevelRise.QUIET_SECONDS - 1);
    script.older.add(GATEWAY);
    script.role.receive(GATEWAY, new Announce());
    renewFor(renew, LevelRise.QUIET_SECONDS - 1);
    assertNotReached();
    renewFor(renew, 3);
    assertReached();
  }

  @Test
  void timeWithoutAnyMemberDoesNotCount() {
    upgradeMember();
    script.run(3000L * LevelRise.QUIET_SECONDS, true);
    renewFor(join(3), 5);
    assertNotReached();
  }

  @Test
  void itWaitsForEveryServer() {
    Renew renew = upgradeMember();
    script.older.add(PARTITION);
    renewFor(renew, 2 * LevelRise.QUIET_SECONDS);
    assertNotReached();
    script.older.clear();
    renewFor(renew, 2);
    assertReached();
  }

  @Test
  void noOldMemberIsAdmittedWhileTheEntryIsOnItsWay() {
    script.call(new Join("", 1, Script.CLIENT));
    script.older.add(Script.CLIENT);
    List<Message> answers = script.call(new Join("", 2, Script.CLIENT));
    script.quorum();
    assertThat(answers).isNotEmpty().noneMatch(Joined.class::isInstance);
  }

  @Test
  void aCoordinatorThatIsRebuiltAmidAnUpgradeWaitsTheMinute() {
    script.call(new Renew(new Identity("one", 7, 7)));
    Renew renew = join(1);
    renewFor(renew, LevelRise.QUIET_SECONDS - 1);
    assertNotReached();
    renewFor(renew, 3);
    assertReached();
  }

  @Test
  void aMemberRestoresItAtARebuiltCoordinator() {
    Renew renew = upgradeMember();
    script.role.receive(Script.CLIENT, new ClusterLevelIs(Level.CURRENT));
    renewFor(renew, 1);
    assertReached();
  }

  @Test
  void aSnapshotKeepsIt(@TempDir Path folder) throws IOException {
    Renew renew = upgradeMember();
    renewFor(renew, LevelRise.QUIET_SECONDS + 2);
    script.role.snapshot().writeTo(folder);
    told.clear();

    script = coordinator();
    script.role.restore(folder);
    script.role.startedLeading();
    renewFor(renew, 1);
    assertReached();
  }
}
