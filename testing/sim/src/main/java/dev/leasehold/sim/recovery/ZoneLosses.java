package dev.leasehold.sim.recovery;

import static dev.leasehold.sim.world.World.SECOND;

import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Each group's servers take turns among three zones. The cluster must serve while one zone is away,
 * and again after a server of each group of six has then restarted.
 */
final class ZoneLosses {
  private static final int ZONES = 3;

  private final Site site;
  private final World world;

  ZoneLosses(Site site) {
    this.site = site;
    this.world = site.world;
  }

  void kill() {
    List<Host> zone = zone(world.random().nextInt(ZONES));
    zone.forEach(Host::kill);
    serveWithout(zone, zone);
  }

  void partition() {
    List<Host> zone = zone(world.random().nextInt(ZONES));
    List<Machine> others = new ArrayList<>(Site.machinesOf(site.all()));
    others.removeAll(Site.machinesOf(zone));
    site.clerks.forEach(clerk -> others.add(clerk.machine));
    Runnable heal = site.network.separate(Site.machinesOf(zone), others);
    serveWithout(zone, zone);
    heal.run();
  }

  /** Cuts two zones off from each other. Either may be without its groups' leaders. */
  void cutLink() {
    int number = world.random().nextInt(ZONES);
    List<Host> one = zone(number);
    List<Host> other = zone((number + 1) % ZONES);
    List<Host> both = new ArrayList<>(one);
    both.addAll(other);
    Runnable heal = site.network.separate(Site.machinesOf(one), Site.machinesOf(other));
    serveWithout(both, List.of());
    heal.run();
  }

  private List<Host> zone(int number) {
    return site.groups().stream()
        .flatMap(group -> group.stream().filter(host -> group.indexOf(host) % ZONES == number))
        .toList();
  }

  private void serveWithout(List<Host> excused, List<Host> away) {
    Map<Host, Folder> disks = new LinkedHashMap<>();
    for (List<Host> group : site.groups()) {
      if (group.size() == 2 * ZONES) {
        Host host = world.pick(group.stream().filter(each -> !away.contains(each)).toList());
        disks.put(host, world.pick(List.of(host.folder, host.folder.copy(), new Folder())));
      }
    }
    site.run(SECOND, 5 * SECOND);
    site.requireServiceWithout(excused);
    disks.forEach(Host::mount);
    site.run(SECOND / 10, 5 * SECOND);
    site.start(List.copyOf(disks.keySet()));
    disks.keySet().forEach(host -> site.count("restarts while a zone is away"));
    site.requireServiceWithout(excused);
  }
}
