package dev.leasehold.sim.recovery;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.SimulatedCommands;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.sim.world.Network;
import dev.leasehold.sim.world.World;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What an operator does as the manual says, each with the mistakes that may follow it. */
final class Repairs {
  /** A command may fail for a lost message, and then says to run it again. */
  private static final int TRIES = 6;

  private final Site site;
  private final World world;

  interface Command {
    void run(SimulatedCommands commands) throws IOException;
  }

  Repairs(Site site) {
    this.site = site;
    this.world = site.world;
  }

  /** Rebuilds the coordinator. A member may miss all of it, and then meet the old folders. */
  void rebuild() {
    List<Host> hosts = site.coordinators();
    ClusterFile oldFile = site.file;
    long nanos = world.between(3 * SECOND, 15 * SECOND);
    site.network.separate(List.of(world.pick(site.clerks).machine), Site.machinesOf(hosts), nanos);
    long endNanos = world.now() + nanos;
    Map<Host, Folder> others = beginAgain();
    world.runFor(Math.max(0, endNanos - world.now()));
    if (world.chance(0.7) && hosts.stream().allMatch(Host::isReady)) {
      others.replaceAll(Host::mount);
      hosts.forEach(host -> host.file = oldFile);
      List<Host> store = site.all().stream().filter(host -> !hosts.contains(host)).toList();
      site.network.separate(
          Site.machinesOf(hosts), Site.machinesOf(store), world.between(SECOND, 10 * SECOND));
      site.start(hosts);
      site.run(3 * SECOND, 10 * SECOND);
      others.forEach(Host::mount);
      hosts.forEach(host -> host.file = site.file);
    }
  }

  /** Returns the folders that the coordinators had. */
  private Map<Host, Folder> beginAgain() {
    Map<Host, Folder> old = new LinkedHashMap<>();
    site.file = site.file.nextGeneration();
    for (Host host : site.coordinators()) {
      old.put(host, host.mount(new Folder()));
      host.file = site.file;
      host.machine.jumpWallClock(world.random().nextLong(-3_600_000, 3_600_000));
    }
    site.giveTickets();
    site.start(site.coordinators());
    return old;
  }

  /** Replaces some of a group's servers. Their hosts may come back empty, with the old file. */
  void replace() {
    List<Host> group = world.pick(site.groups());
    ClusterFile oldFile = site.file;
    List<Host> retired = site.some(group, world.random().nextInt(1, 4));
    retired.forEach(this::replace);
    if (world.chance(0.5)) {
      for (Host host : retired) {
        host.mount(new Folder());
        host.file = oldFile;
      }
      site.start(retired);
      site.run(3 * SECOND, 10 * SECOND);
      retired.forEach(Host::kill);
    }
  }

  private void replace(Host old) {
    Address address = new Address(site.newName("n"), Site.PORT);
    world.trace(() -> "REPLACE " + old + " by " + address);
    if (world.chance(0.7)) {
      old.kill();
    }
    site.file = site.file.replacing(old.address, address);
    insist(commands -> commands.replace(old.address, address, site.at(address)::start));
    old.kill();
    site.all().forEach(host -> host.file = site.file);
    site.requireService();
    // Members hear of a new coordinator within three seconds.
    site.run(3 * SECOND, 4 * SECOND);
  }

  /** Most of a shard's disks are lost for good, or none is and a replica is only away. */
  void trustDisk() {
    int shard = world.random().nextInt(Site.SHARDS);
    List<Host> group = site.shard(shard);
    List<Host> present =
        site.some(group, world.random().nextInt(group.size() / 2 + 1, group.size() + 1));
    boolean lost = world.chance(0.7);
    Map<Host, Folder> bad = new LinkedHashMap<>();
    for (Host host : lost ? present : List.<Host>of()) {
      bad.put(host, world.chance(0.5) ? host.folder.copy() : new Folder());
    }
    site.requireService();
    site.killClerks();
    site.network.setWeather(Network.Weather.CALM);
    site.run(4 * SECOND, 5 * SECOND);
    Map<Host, Folder> givenUp = new LinkedHashMap<>();
    group.forEach(
        host -> givenUp.put(host, host.mount(bad.getOrDefault(host, host.folder.copy()))));
    boolean rebuilt = world.chance(0.2);
    if (rebuilt) {
      beginAgain();
    }
    site.start(present);
    insist(commands -> commands.trustDisk(present.get(0).address, List.of(), rebuilt));
    site.tally.spendVersions();
    if (lost) {
      site.tally.giveUp(shard);
    }
    if (lost && rebuilt) {
      site.tally.forgetVersions(shard);
    }
    site.addClerk();
    List<Host> absent = group.stream().filter(host -> !present.contains(host)).toList();
    site.start(absent);
    site.run(100 * MILLISECOND, 5 * SECOND);
    absent.forEach(host -> host.mount(new Folder()));
    if (world.chance(0.5)) {
      returnBriefly(givenUp);
    }
  }

  /** Starts the folders of a history that was given up, for a member that has seen neither. */
  private void returnBriefly(Map<Host, Folder> others) {
    site.requireService();
    site.run(2 * SECOND, 3 * SECOND);
    site.killClerks();
    others.replaceAll(Host::mount);
    site.addClerk();
    site.start(List.copyOf(others.keySet()));
    site.run(3 * SECOND, 10 * SECOND);
    others.forEach(Host::mount);
  }

  /**
   * Most of a shard is replaced, and the successors are cut off. The first hosts come back with
   * folders from before, and an operator with a file from before runs trust-disk on them.
   */
  void trustDiskWithOldFile() {
    List<Host> first = site.shard(world.random().nextInt(Site.SHARDS));
    ClusterFile oldFile = site.file;
    List<Host> retired = site.some(first, first.size() / 2 + 1);
    Map<Host, Folder> before = new LinkedHashMap<>();
    retired.forEach(
        host -> before.put(host, world.chance(0.5) ? host.folder.copy() : new Folder()));
    retired.forEach(this::replace);
    List<Host> hidden =
        site.all().stream()
            .filter(host -> !oldFile.servers().contains(host.address) || first.contains(host))
            .toList();
    hidden.forEach(Host::kill);
    site.killClerks();
    before.forEach(Host::mount);
    retired.forEach(host -> host.file = oldFile);
    site.start(retired);
    Optional<String> refusal =
        attempt(oldFile, commands -> commands.trustDisk(retired.get(0).address, List.of(), false));
    world.require(refusal.isPresent(), "trust-disk", () -> "it went on without " + hidden);
    retired.forEach(Host::kill);
  }

  void insist(Command command) {
    Optional<String> refusal = attempt(site.file, command);
    for (int tries = 1; tries < TRIES && refusal.isPresent(); tries++) {
      world.runFor(SECOND);
      refusal = attempt(site.file, command);
    }
    world.require(refusal.isEmpty(), "recovery", refusal::orElseThrow);
  }

  /** Returns why the command failed, if it did. */
  private Optional<String> attempt(ClusterFile file, Command command) {
    try (SimulatedCommands commands = new SimulatedCommands(file, () -> new OperatorNode(site))) {
      world.trace(() -> "COMMAND begins");
      command.run(commands);
      world.trace(() -> "COMMAND is done");
      return Optional.empty();
    } catch (IOException e) {
      world.trace(() -> "COMMAND fails: " + e.getMessage());
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }
}
