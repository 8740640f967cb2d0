package dev.leasehold.sim.coordinator;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.ServerMessages.Halted;
import dev.leasehold.sim.world.Machine;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A large fleet, most of which the lease group's leader stops hearing at once. */
class MassSilenceTest {
  private static final int MEMBERS = 400;

  private Fleet fleet;
  private List<Service> members;

  @BeforeEach
  void aLargeFleet(@TempDir Path folder) {
    fleet = new Fleet(folder);
    members = fleet.join(MEMBERS);
    fleet.run(1000);
  }

  @Test
  void noLeaseEndsWhileAQueueBeforeTheCoordinatorDrains() {
    for (int i = 0; i < MEMBERS; i++) {
      cutOff(members.subList(i, i + 1), (2000 + 5 * i) * MILLISECOND);
    }
    fleet.throughout(8000, fleet.expiredNanos::isEmpty);
    assertThat(members).allMatch(Service::holds);
  }

  @Test
  void theDeadAmongThemExpireSoonAfterTheOthersAreBack() {
    List<Service> dead = members.subList(0, MEMBERS / 3);
    dead.forEach(Service::kill);
    cutOff(members, 2500 * MILLISECOND);
    fleet.within(5000, () -> fleet.expiredNanos.size() >= dead.size());
    assertThat(dead).allMatch(each -> fleet.expired(each.id()));
    assertThat(fleet.expiredNanos).hasSameSizeAs(dead);
  }

  @Test
  void mostOfAFleetExpiresInTimeIfItHasDiedAndTheRestIsHeard() {
    List<Service> dead = members.subList(0, MEMBERS * 3 / 4);
    dead.forEach(Service::kill);
    fleet.within(2200, () -> fleet.expiredNanos.size() == dead.size());
  }

  @Test
  void aFleetThatStaysCutOffExpiresInTheEnd() {
    cutOff(members, 60 * SECOND);
    fleet.within(8000, () -> fleet.expiredNanos.size() == MEMBERS);
  }

  @Test
  void leasesThatAreBeingEndedOnPurposeAreNotWaitedFor() {
    Halted lostData = new Halted(GroupId.shard(0), 1);
    fleet.layout.coordinators().forEach(each -> members.get(0).send(each, lostData));
    fleet.within(2200, () -> fleet.expiredNanos.size() == MEMBERS);
  }

  private void cutOff(List<Service> some, long nanos) {
    List<Machine> machines = some.stream().map(each -> each.machine).toList();
    fleet.network.cut(machines, fleet.leaseMachines, nanos);
  }
}
