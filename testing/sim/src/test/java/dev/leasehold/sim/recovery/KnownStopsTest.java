package dev.leasehold.sim.recovery;

import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.sim.world.World;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Open bugs of the known issues. Each says what should hold, and is expected to fail. */
class KnownStopsTest {
  private static final String NOW_HOLDS = "This now holds, so take it off the known issues: ";

  @Test
  void aRestartInAGroupOfThreeWhileAnotherServerIsDead() {
    assertThat(servesAfter(3, 0, 1)).isTrue();

    assertThat(servesAfter(3, 1, 1)).as(NOW_HOLDS + "two sound servers serve").isFalse();
  }

  @Test
  void twoRestartsAtOnceInAGroupOfSixWhileAZoneIsAway() {
    assertThat(servesAfter(6, 2, 1)).isTrue();

    assertThat(servesAfter(6, 2, 2)).as(NOW_HOLDS + "four sound servers serve").isFalse();
  }

  private static boolean servesAfter(int size, int dead, int restarted) {
    Site site = serving(size);
    List<Host> shard = site.shard(0);
    shard.subList(0, dead).forEach(Host::kill);
    site.world.runFor(5 * SECOND);
    shard.subList(dead, dead + restarted).forEach(Host::kill);
    site.start(shard.subList(dead, dead + restarted));
    return site.world.runUntil(site.tally.everyKeyIsWrittenAgain(), 60 * SECOND);
  }

  @Test
  void aRebuildWhileOneShardIsDown() {
    assertThat(admitsAfterARebuild(false)).isTrue();

    assertThat(admitsAfterARebuild(true)).as(NOW_HOLDS + "the other shard is served").isFalse();
  }

  private static boolean admitsAfterARebuild(boolean isShardDown) {
    Site site = serving(3);
    site.killClerks();
    if (isShardDown) {
      site.shard(1).forEach(Host::kill);
    }
    rebuild(site, 0);
    site.addClerk();
    return site.world.runUntil(site.clerks.get(0)::holdsLease, 60 * SECOND);
  }

  @Test
  void aRebuildOnHostsOfWhichAMemberKnowsNone() {
    assertThat(rejoinsAfterARebuild(0)).isTrue();

    assertThat(rejoinsAfterARebuild(3)).as(NOW_HOLDS + "it needs no restart").isFalse();
  }

  private static boolean rejoinsAfterARebuild(int newHosts) {
    Site site = serving(3);
    rebuild(site, newHosts);
    site.world.runFor(60 * SECOND);
    assertThat(site.coordinators()).allMatch(Host::isReady);
    return site.clerks.get(0).holdsLease();
  }

  private static void rebuild(Site site, int newHosts) {
    List<Host> old = site.coordinators();
    old.forEach(Host::kill);
    old.forEach(host -> host.mount(new Folder()));
    site.world.runFor(10 * SECOND);
    site.file = site.file.nextGeneration();
    for (Host host : old.subList(0, newHosts)) {
      site.file = site.file.replacing(host.address, new Address(site.newName("n"), Site.PORT));
    }
    site.all().forEach(host -> host.file = site.file);
    site.giveTickets();
    site.start(site.coordinators());
  }

  /** Returns the first seed's site whose first shard has so many servers. */
  private static Site serving(int size) {
    Site site =
        LongStream.iterate(1, seed -> seed + 1)
            .mapToObj(seed -> new Site(new World(seed, null)))
            .filter(each -> each.file.shards().get(0).size() == size)
            .findFirst()
            .orElseThrow();
    site.giveTickets();
    site.start(site.coordinators());
    site.requireService();
    return site;
  }
}
