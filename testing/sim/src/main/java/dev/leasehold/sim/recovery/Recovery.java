package dev.leasehold.sim.recovery;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;

import dev.leasehold.sim.world.Network;
import dev.leasehold.sim.world.World;
import java.util.List;
import java.util.Map;

/** One seed's run: a cluster begins, and goes through a few disasters, serving after each. */
public final class Recovery {
  private final Site site;
  private final World world;
  private final Accidents accidents;
  private final Repairs repairs;

  private record Disaster(String name, Runnable course) {}

  private Recovery(World world) {
    this.world = world;
    this.site = new Site(world);
    this.accidents = new Accidents(site);
    this.repairs = new Repairs(site);
  }

  /** Runs the world, and returns how often each thing of note happened. */
  public static Map<String, Long> run(World world) {
    Recovery recovery = new Recovery(world);
    recovery.begin();
    for (int left = world.random().nextInt(1, 5); left > 0; left--) {
      recovery.survive(world.pick(recovery.disasters()));
    }
    return recovery.site.counts;
  }

  private List<Disaster> disasters() {
    return List.of(
        new Disaster("minorities lost", accidents::loseMinorities),
        new Disaster("starts with no volume", accidents::forgetVolumes),
        new Disaster("starts on snapshots", accidents::mountSnapshots),
        new Disaster("rebuilds", repairs::rebuild),
        new Disaster("replacements", repairs::replace),
        new Disaster("growths", new Growing(site, repairs)::grow),
        new Disaster("kill-zone", new ZoneLosses(site)::kill),
        new Disaster("partition-zone", new ZoneLosses(site)::partition),
        new Disaster("cut-zone-link", new ZoneLosses(site)::cutLink),
        new Disaster("trust-disk", repairs::trustDisk),
        new Disaster("trust-disk with an old file", repairs::trustDiskWithOldFile));
  }

  /**
   * Faults begin once the ticket is spent, so they meet the orders and the fences of the shards.
   */
  private void begin() {
    changeWeather();
    site.giveTickets();
    site.addClerk();
    site.start(site.coordinators());
    world.runUntil(
        () ->
            site.coordinators().stream().allMatch(host -> host.folder.of("leases").lastIndex() > 0),
        30 * SECOND);
    site.all().forEach(host -> world.after(world.between(MILLISECOND, SECOND), host::start));
    if (world.chance(0.5)) {
      accidents.storm();
    }
    world.runFor(SECOND);
    site.requireService();
  }

  private void survive(Disaster disaster) {
    world.trace(() -> "DISASTER " + disaster.name);
    site.count(disaster.name);
    changeWeather();
    disaster.course.run();
    site.requireService();
  }

  private void changeWeather() {
    double share = world.pick(List.of(0.0, 0.002, 0.02));
    site.network.setWeather(
        new Network.Weather(
            share,
            share,
            share,
            false,
            world.between(MILLISECOND / 5, 10 * MILLISECOND),
            2 * SECOND));
  }
}
