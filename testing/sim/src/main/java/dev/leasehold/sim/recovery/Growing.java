package dev.leasehold.sim.recovery;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.sim.world.World;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A group grows to six under faults, while its servers get the edited file early, late or never.
 */
final class Growing {
  private final Site site;
  private final World world;
  private final Repairs repairs;

  Growing(Site site, Repairs repairs) {
    this.site = site;
    this.world = site.world;
    this.repairs = repairs;
  }

  void grow() {
    List<Host> first = world.pick(site.groups());
    if (first.size() == 6) {
      return;
    }
    Group group = site.file.groupsOf(first.get(0).address).get(0);
    List<Address> added =
        Stream.generate(() -> new Address(site.newName("n"), Site.PORT))
            .limit(6 - first.size())
            .toList();
    List<Address> six = Stream.concat(group.replicas().stream(), added.stream()).toList();
    ClusterFile grown = site.file.withServers(group, six);
    world.trace(() -> "GROW " + group.name() + " by " + added);
    Map<Host, Folder> bad = new LinkedHashMap<>();
    for (Host host : site.some(first, 2)) {
      bad.put(host, world.chance(0.7) ? host.folder.copy() : new Folder());
    }

    double share = world.pick(List.of(0.0, 0.5, 1.0));
    site.all().stream().filter(host -> world.chance(share)).forEach(host -> host.file = grown);
    site.at(added).forEach(host -> host.file = grown);
    if (world.chance(0.5)) {
      site.some(site.at(added), world.random().nextInt(added.size() + 1)).forEach(Host::start);
      restartBeforeTheSwitch(first, site.at(added), grown);
    }

    site.file = grown;
    long calmNanos = world.now() + strikeSoon(site.at(six));
    repairs.insist(commands -> commands.grow(added, () -> site.at(added).forEach(Host::start)));
    if (world.chance(0.7)) {
      goBack(first, site.at(added), bad);
    }
    world.runFor(Math.max(0, calmNanos - world.now()) + 1);
  }

  /**
   * The command was stopped just after it had edited the file. The group must not need it. Three
   * servers with that file need one new one, to show that they have not all lost the growth.
   */
  private void restartBeforeTheSwitch(List<Host> first, List<Host> added, ClusterFile grown) {
    if (first.size() == 3 && first.stream().anyMatch(host -> host.file.equals(grown))) {
      added.get(0).start();
    }
    first.forEach(Host::kill);
    if (world.chance(0.5)) {
      world.pick(first).mount(new Folder());
    }
    site.start(first);
    site.requireService();
  }

  /** Arranges faults for while the command runs, and returns in how long the last will end. */
  private long strikeSoon(List<Host> six) {
    long endNanos = 0;
    for (int left = world.random().nextInt(4); left > 0; left--) {
      long startNanos = world.between(10 * MILLISECOND, 4 * SECOND);
      long nanos = world.between(100 * MILLISECOND, 10 * SECOND);
      List<Host> victims = site.some(six, world.pick(List.of(1, 1, 2, 3, 6)));
      world.after(startNanos, () -> site.strike(victims, nanos));
      endNanos = Math.max(endNanos, startNanos + nanos);
    }
    return endNanos;
  }

  /** The first servers restart, cut off from the new ones, and two of them forget the growth. */
  private void goBack(List<Host> first, List<Host> added, Map<Host, Folder> bad) {
    long nanos = world.between(SECOND, 8 * SECOND);
    site.network.separate(Site.machinesOf(first), Site.machinesOf(added), nanos);
    if (world.chance(0.7)) {
      first.forEach(Host::kill);
    }
    bad.forEach(Host::mount);
    site.start(first);
    world.runFor(nanos);
  }
}
