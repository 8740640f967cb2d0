package dev.leasehold.sim.recovery;

import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.SimulatedCommands;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Violation;
import dev.leasehold.sim.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Repairs and growth, while some servers run where the others cannot see them. */
class UnseenServersTest {
  private static final String NOW_HOLDS = "This now holds, so take it off the known issues: ";

  /** An open bug of the known issues, which is expected to show. */
  @Test
  void replicasThatWereCalledGoneButAreOnlyCutOff() {
    trustWithoutTwoReplicas(true);

    assertThatThrownBy(() -> trustWithoutTwoReplicas(false), NOW_HOLDS + "no group splits")
        .isInstanceOf(Violation.class)
        .hasMessageStartingWith("P1");
  }

  private static void trustWithoutTwoReplicas(boolean areStopped) {
    Site site = serving();
    Host left = site.shard(1).get(2);
    List<Host> gone = site.shard(1).subList(0, 2);
    Runnable cutOff = leaveBehind(site, gone, areStopped);
    left.kill();
    site.start(site.shard(1));
    new Repairs(site).insist(commands -> commands.trustDisk(left.address, addresses(gone), false));
    site.tally.giveUp(1);
    site.addClerk();
    cutOff.run();
    runUntilWritten(site);
  }

  /** An open bug of the known issues, which is expected to show. */
  @Test
  void coordinatorsThatAreOnlyCutOffThroughARebuild() {
    rebuildElsewhere(true);

    assertThatThrownBy(() -> rebuildElsewhere(false), NOW_HOLDS + "no old lease is renewed")
        .isInstanceOf(Violation.class)
        .hasMessageContaining("the heap of");
  }

  private static void rebuildElsewhere(boolean areStopped) {
    Site site = serving();
    site.file = site.file.nextGeneration();
    Clerk reader = site.clerks.get(0);
    Runnable cutOff = leaveBehind(site, site.coordinators(), areStopped);
    reader.isIdle = true;
    site.giveTickets();
    site.start(site.coordinators());
    site.addClerk();
    cutOff.run();
    runUntilWritten(site);
  }

  /**
   * Lists new hosts in the place of these, which are cut off with the only member that is left.
   * Returns what cuts them off from later members too.
   */
  private static Runnable leaveBehind(Site site, List<Host> old, boolean areStopped) {
    Clerk stranded = site.clerks.remove(0);
    site.killClerks();
    site.world.runFor(10 * SECOND);
    for (Host host : old) {
      site.file = site.file.replacing(host.address, newAddress(site));
    }
    site.all().forEach(host -> host.file = site.file);
    List<Machine> behind = new ArrayList<>(Site.machinesOf(old));
    behind.add(stranded.machine);
    List<Machine> rest = new ArrayList<>(Site.machinesOf(site.all()));
    rest.add(site.operator);
    site.network.separate(behind, rest, 3600 * SECOND);
    if (areStopped) {
      old.forEach(Host::kill);
    }
    return () -> site.network.separate(behind, List.of(site.clerks.get(0).machine), 3600 * SECOND);
  }

  @Test
  void threeReplicasThatHaveAllLostAGrowthDoNotTakeThemselvesForTheGroup() {
    Site site = serving();
    ClusterFile small = site.file;
    List<Host> first = site.shard(1);
    List<Folder> earlier = first.stream().map(host -> host.folder.copy()).toList();
    first.get(0).kill();
    List<Address> added = List.of(newAddress(site), newAddress(site), newAddress(site));
    site.file =
        small.withServers(
            small.groupsOf(first.get(0).address).get(0),
            Stream.concat(addresses(first).stream(), added.stream()).toList());
    try (SimulatedCommands commands =
        new SimulatedCommands(site.file, () -> new OperatorNode(site))) {
      assertThatThrownBy(() -> commands.grow(added, () -> site.at(added).forEach(Host::start)))
          .isInstanceOf(IOException.class);
    }
    assertThat(site.at(added)).allMatch(Host::isReady);
    site.killClerks();
    site.at(added).forEach(Host::kill);

    for (int i = 0; i < first.size(); i++) {
      first.get(i).mount(earlier.get(i));
      first.get(i).file = small;
    }
    site.start(first);
    site.addClerk();
    site.world.runFor(30 * SECOND);

    assertThat(first).noneMatch(Host::isReady);
  }

  @ParameterizedTest(name = "seed {0}, the new servers come late: {1}")
  @CsvSource({"1,true", "2,true", "1,false", "2,false", "3,false", "4,false"})
  void norDoTheyAfterAPowerCutThatLeavesNoMark(long seed, boolean late) {
    Site site = serving(seed);
    List<Host> first = loseGrowth(site);

    if (late) {
      site.start(site.coordinators());
      site.start(first);
      site.world.runFor(30 * SECOND);
      assertThat(first).noneMatch(Host::isReady);
    }

    site.requireService();
  }

  /** An open bug of the known issues, which is expected to show. */
  @Test
  void threeReplicasWhoseClusterFilesHaveGoneBackToo() {
    Site site = serving();
    ClusterFile small = site.file;
    List<Host> first = loseGrowth(site);
    first.forEach(host -> host.file = small);

    site.start(site.coordinators());
    site.start(first);
    site.world.runFor(30 * SECOND);

    assertThat(first).as(NOW_HOLDS + "they wait for the others").allMatch(Host::isReady);
  }

  /** Grows a shard, stops every server, and returns the first three, on their earlier disks. */
  private static List<Host> loseGrowth(Site site) {
    List<Host> first = site.shard(1);
    List<Folder> earlier = first.stream().map(host -> host.folder.copy()).toList();
    List<Address> added = List.of(newAddress(site), newAddress(site), newAddress(site));
    site.file =
        site.file.withServers(
            site.file.groupsOf(first.get(0).address).get(0),
            Stream.concat(addresses(first).stream(), added.stream()).toList());
    new Repairs(site)
        .insist(commands -> commands.grow(added, () -> site.at(added).forEach(Host::start)));
    site.requireService();
    site.killClerks();
    site.all().forEach(Host::kill);
    site.all().forEach(host -> host.file = site.file);
    site.file = site.file.nextGeneration();
    site.coordinators().forEach(host -> host.mount(new Folder()));
    site.coordinators().forEach(host -> host.file = site.file);
    site.giveTickets();
    first.forEach(host -> host.mount(earlier.get(first.indexOf(host))));
    return first;
  }

  static Site serving() {
    return serving(1);
  }

  static Site serving(long seed) {
    Site site = new Site(new World(seed, null));
    site.giveTickets();
    site.start(site.coordinators());
    site.requireService();
    return site;
  }

  private static void runUntilWritten(Site site) {
    var written = site.tally.everyKeyIsWrittenAgain();
    site.world.runFor(120 * SECOND);
    assertThat(written.getAsBoolean()).isTrue();
  }

  private static Address newAddress(Site site) {
    return new Address(site.newName("n"), Site.PORT);
  }

  private static List<Address> addresses(List<Host> hosts) {
    return hosts.stream().map(host -> host.address).toList();
  }
}
