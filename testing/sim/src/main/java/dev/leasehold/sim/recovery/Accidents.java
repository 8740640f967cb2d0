package dev.leasehold.sim.recovery;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;

import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.server.replication.ServerFacts.BeginGroup;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Network;
import dev.leasehold.sim.world.Node;
import dev.leasehold.sim.world.World;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a cluster must come through with no command: nothing may be lost, and all serves again. */
final class Accidents {
  private final Site site;
  private final World world;

  /** Every order to begin a group so far. Any of them may turn up again. */
  private final Map<BeginGroup, Machine> orders = new LinkedHashMap<>();

  Accidents(Site site) {
    this.site = site;
    this.world = site.world;
    site.network.watch(
        packet -> {
          if (packet.body() instanceof BeginGroup order) {
            orders.put(order, packet.to());
          }
        },
        World.FOREVER);
  }

  /** Kills, pauses and cuts off servers for a while. Each keeps its disk. */
  void storm() {
    long endNanos = world.now();
    for (int left = world.random().nextInt(1, 6); left > 0; left--) {
      long nanos = world.between(50 * MILLISECOND, 5 * SECOND);
      endNanos = Math.max(endNanos, world.now() + nanos);
      List<Host> group = world.pick(site.groups());
      site.strike(site.some(group, world.chance(0.3) ? group.size() : 1), nanos);
      site.run(10 * MILLISECOND, 2 * SECOND);
    }
    world.runFor(Math.max(0, endNanos - world.now()) + 1);
  }

  /** A minority of each group comes back with an old or empty disk, just as the others fail. */
  void loseMinorities() {
    Map<Host, Folder> bad = new LinkedHashMap<>();
    for (List<Host> group : site.groups()) {
      for (Host host : site.some(group, (group.size() - 1) / 2)) {
        bad.put(host, world.chance(0.5) ? host.folder.copy() : new Folder());
      }
    }
    // With these cut off, the newest writes are on a bare majority, of which the bad disks are
    // part.
    List<Host> group = world.pick(site.groups());
    List<Host> sound = group.stream().filter(host -> !bad.containsKey(host)).toList();
    List<Host> lagging = site.some(sound, (group.size() - 1) / 2);
    long nanos = world.between(SECOND, 4 * SECOND);
    site.network.separate(Site.machinesOf(lagging), Site.machinesOf(group), nanos);
    world.runFor(nanos - 1);
    bad.forEach(Host::mount);
    if (world.chance(0.7)) {
      sound.stream().filter(host -> !lagging.contains(host)).forEach(Host::kill);
    }
    site.start(List.copyOf(bad.keySet()));
    storm();
  }

  /** Most or all of a group, or every server, starts with no volume mounted, and then with it. */
  void forgetVolumes() {
    List<Host> group = world.chance(0.3) ? site.all() : world.pick(site.groups());
    boolean whole = group.equals(site.all()) || world.chance(0.6);
    List<Host> empty = site.some(group, whole ? group.size() : group.size() / 2 + 1);
    // The others miss the last writes, of which no other server has heard yet.
    List<Host> others = group.stream().filter(host -> !empty.contains(host)).toList();
    long nanos = world.between(100 * MILLISECOND, SECOND);
    site.network.separate(Site.machinesOf(others), Site.machinesOf(empty), nanos);
    world.runFor(nanos - 1);
    group.forEach(Host::kill);
    Map<Host, Folder> own = new LinkedHashMap<>();
    empty.forEach(host -> own.put(host, host.mount(new Folder())));
    if (world.chance(0.5)) {
      // No witness is left.
      site.killClerks();
      site.addClerk();
    }
    site.start(group);
    repeatOrders();
    site.run(2 * SECOND, 12 * SECOND);
    own.forEach(Host::mount);
    site.start(group);
  }

  private void repeatOrders() {
    Node late = new Node(world, site.network, site.operator, site.newCaller(site.operator));
    late.start(new Rpc(late));
    orders.forEach(
        (order, machine) -> {
          order.replicas().stream()
              .filter(replica -> replica.host().equals(machine.name()))
              .forEach(replica -> late.send(replica, order.request()));
        });
  }

  /**
   * A whole group starts on snapshots of its volumes while its witnesses run, and then as it was.
   */
  void mountSnapshots() {
    List<Host> group = world.pick(site.groups());
    Map<Host, Folder> others = new LinkedHashMap<>();
    group.forEach(host -> others.put(host, host.folder.copy()));
    site.requireService();
    // Snapshots that lack nothing would rightly serve, and so make the true folders the old ones.
    long held = others.values().stream().mapToLong(Folder::entries).max().orElseThrow();
    long endNanos = world.now() + 120 * SECOND;
    while (group.stream().anyMatch(host -> host.folder.entries() <= held)) {
      world.require(world.now() < endNanos, "recovery", () -> group + " log nothing");
      site.requireService();
    }
    // A witness that is not heard in time is beyond the promises.
    site.network.setWeather(Network.Weather.CALM);
    site.run(3 * SECOND, 6 * SECOND);
    others.replaceAll(Host::mount);
    site.start(group);
    site.run(2 * SECOND, 10 * SECOND);
    others.forEach(Host::mount);
    site.start(group);
  }
}
