package dev.leasehold.lab.fault;

import dev.leasehold.lab.cluster.Cluster;
import dev.leasehold.lab.cluster.Server;
import dev.leasehold.lab.fleet.Fleet;
import dev.leasehold.lab.process.Cut;
import dev.leasehold.lab.process.Zones;
import dev.leasehold.server.config.Group;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Faults of the zone that leads the last group. Each has stages, with figures of their own: the
 * fault, a restart of one more server in each group if those have six, and the zone's return.
 */
final class ZoneFaults {
  /** Longer than a lease and a call's timeout together. */
  private static final long STAGE_MILLIS = 8000;

  private final Cluster cluster;
  private final Fleet fleet;
  private final MemberFaults members;
  private final Consumer<String> say;
  private final Consumer<String> nextStage;
  private final int zone;

  /** Tells {@code nextStage} the name of each stage after the first, as it begins. */
  ZoneFaults(
      Cluster cluster,
      Fleet fleet,
      MemberFaults members,
      Consumer<String> say,
      Consumer<String> nextStage)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    this.fleet = fleet;
    this.members = members;
    this.say = say;
    this.nextStage = nextStage;
    this.zone = zoneOf(cluster.leader(cluster.groups().get(cluster.groups().size() - 1)));
  }

  void inflict(Fault fault) throws IOException, InterruptedException {
    say.accept(fault + ": zone " + zone + ", with " + serversIn(zone));
    switch (fault) {
      case KILL_ZONE_SERVERS -> killServers();
      case KILL_ZONE -> kill();
      case PAUSE_ZONE -> pause();
      case PARTITION_ZONE -> partition();
      case CUT_ZONE_LINK -> cutLink((zone + 1) % Zones.COUNT);
      default -> throw new IllegalArgumentException(fault + " is not a fault of a zone");
    }
    // A preferred leader that has returned takes over after ten seconds.
    Thread.sleep(2 * STAGE_MILLIS);
  }

  private void killServers() throws IOException, InterruptedException {
    Server.kill(serversIn(zone));
    Thread.sleep(STAGE_MILLIS);
    restartLeaders(Cut.NONE);
    ServerFaults.start(serversIn(zone));
    cluster.awaitHealth();
  }

  private void kill() throws IOException, InterruptedException {
    Set<Integer> victims = members(true);
    members.fail(
        "killing",
        victims,
        () -> {
          fleet.kill(victims);
          Server.kill(serversIn(zone));
        },
        STAGE_MILLIS);
    restartLeaders(Cut.NONE);
    ServerFaults.start(serversIn(zone));
    fleet.restart(victims);
    cluster.awaitHealth();
    fleet.welcomeBack(victims);
  }

  private void pause() throws IOException, InterruptedException {
    Set<Integer> victims = members(true);
    members.fail(
        "pausing",
        victims,
        () -> {
          fleet.pause(victims);
          Server.signal("STOP", serversIn(zone));
        },
        STAGE_MILLIS);
    restartLeaders(Cut.NONE);
    Server.signal("CONT", serversIn(zone));
    fleet.resume();
    Thread.sleep(Injector.CALM_MILLIS);
    cluster.awaitHealth();
    fleet.welcomeBack(victims);
  }

  private void partition() throws IOException, InterruptedException {
    Set<Integer> victims = members(true);
    Set<Integer> inside = cluster.ports(serversIn(zone));
    List<Server> outside = new ArrayList<>(cluster.servers());
    outside.removeAll(serversIn(zone));
    members.fail(
        "cutting off",
        victims,
        () -> {
          for (Server server : cluster.servers()) {
            server.cut(Cut.from(outside.contains(server) ? inside : cluster.ports(outside)));
          }
          fleet.cut(victims, Cut.fromAllBut(inside));
          fleet.cut(members(false), Cut.from(inside));
        },
        STAGE_MILLIS);
    restartLeaders(Cut.from(inside));
    for (Server server : cluster.servers()) {
      server.cut(Cut.NONE);
    }
    fleet.cut(members.everyone(), Cut.NONE);
    Thread.sleep(Injector.CALM_MILLIS);
    cluster.awaitHealth();
    fleet.welcomeBack(victims);
  }

  private void cutLink(int other) throws IOException, InterruptedException {
    say.accept("dropping its packets to and from zone " + other);
    Zones.cutLink(zone, other);
    try {
      Thread.sleep(STAGE_MILLIS);
      restartLeaders(Cut.NONE);
    } finally {
      Zones.mendLink();
    }
    cluster.awaitHealth();
  }

  /** Crashes and starts the leader of each group of six. The zone's return comes next. */
  private void restartLeaders(Cut cut) throws IOException, InterruptedException {
    List<Server> leaders = new ArrayList<>();
    for (Group group : cluster.groups()) {
      if (group.kind() != Group.Kind.DIRECTORY && group.replicas().size() == 2 * Zones.COUNT) {
        leaders.add(cluster.leader(group, 2));
      }
    }
    if (!leaders.isEmpty()) {
      nextStage.accept("restart");
      say.accept("restarting " + leaders);
      Server.kill(leaders);
      for (Server server : leaders) {
        server.start();
        server.cut(cut);
      }
      for (Group group : cluster.groups()) {
        cluster.leader(group, 3);
      }
      say.accept("every group has a leader again");
      Thread.sleep(STAGE_MILLIS);
    }
    nextStage.accept("return");
    say.accept("zone " + zone + " returns");
  }

  private Set<Integer> members(boolean inZone) {
    return members.everyone().stream()
        .filter(member -> (Zones.of(member) == zone) == inZone)
        .collect(Collectors.toSet());
  }

  private List<Server> serversIn(int number) {
    return cluster.servers().stream().filter(server -> zoneOf(server) == number).toList();
  }

  private static int zoneOf(Server server) {
    return Zones.of(server.toString());
  }
}
