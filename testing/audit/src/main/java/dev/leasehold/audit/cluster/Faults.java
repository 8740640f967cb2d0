package dev.leasehold.audit.cluster;

import dev.leasehold.audit.check.Rule;
import dev.leasehold.audit.member.Member;
import dev.leasehold.localpostgres.LocalPostgres;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The faults. One thread harms members while another harms servers, one group at a time. */
record Faults(
    Run run,
    Servers servers,
    Fleet fleet,
    @Nullable LocalPostgres postgres,
    @Nullable Network network) {

  /** Time enough for empty replicas to start and elect a leader, if nothing held them back. */
  private static final long HIDDEN_MILLIS = 10_000;

  /** Harms some members. Those that it ends are replaced by its caller. */
  void harmMembers(RandomGenerator random) throws InterruptedException {
    List<Child> victims = new ArrayList<>(fleet.all().stream().filter(Child::isServing).toList());
    if (victims.isEmpty()) {
      return;
    }
    int count = random.nextInt(4) == 0 ? 1 + random.nextInt(1 + victims.size() / 4) : 1;
    while (victims.size() > count) {
      victims.remove(random.nextInt(victims.size()));
    }
    switch (random.nextInt(network == null ? 5 : 7)) {
      case 0 -> {
        run.fault("kill members", victims);
        victims.forEach(Child::kill);
        victims.forEach(Child::awaitEnd);
      }
      case 1 -> {
        run.fault("close members", victims);
        victims.forEach(Child::close);
        victims.forEach(Child::awaitEnd);
      }
      case 2, 3 -> pause("pause members", victims, random);
      case 4 -> {
        run.fault("flood a member", victims.get(0));
        victims.get(0).tell(Member.FLOOD);
      }
      default -> partition("partition a member", victims.get(0), random);
    }
  }

  /** Harms the servers, and returns when all have caught up again. */
  void harmServers(RandomGenerator random) throws InterruptedException, IOException {
    if (postgres != null && random.nextInt(3) == 0) {
      harmPostgres(postgres, random);
      return;
    }
    if (!servers.gateways().isEmpty() && random.nextBoolean()) {
      harmGateways(random);
      return;
    }
    List<Replica> group = pick(servers.groups(), random);
    Replica victim = pick(group, random);
    switch (random.nextInt(network == null ? 14 : 18)) {
      case 0, 1 -> kill("kill a replica", List.of(victim));
      case 2, 3, 4 -> pause("pause a replica", List.of(victim.child()), random);
      case 5 -> {
        run.fault("stop a replica", victim);
        victim.child().terminate();
        victim.child().awaitEnd();
      }
      case 6 -> {
        kill("wipe a replica", List.of(victim));
        victim.wipe();
      }
      case 7, 8 -> rollBack("roll a replica back", victim, List.of(victim), random);
      case 9 -> rollBack("kill a group and roll one back", victim, group, random);
      case 10 -> {
        kill("kill a group and wipe one", group);
        victim.wipe();
      }
      case 11 -> pause("pause a group", group.stream().map(Replica::child).toList(), random);
      case 12 -> killEverything();
      case 13 -> hideShard(random);
      default -> partition("partition a replica", victim.child(), random);
    }
    servers.restore();
    run.note("the servers are ready");
  }

  void killEverything() throws InterruptedException, IOException {
    List<Child> members = fleet.all();
    members.forEach(Child::kill);
    kill("kill everything", servers.all());
    members.forEach(Child::awaitEnd);
    if (postgres != null) {
      postgres.restart();
    }
  }

  /**
   * Starts all of a shard's replicas on empty folders, as if their volumes were not mounted, and
   * then gives them their own back. A key that reads as absent meanwhile shows in the record.
   */
  void hideShard(RandomGenerator random) throws InterruptedException {
    if (servers.shards().isEmpty()) {
      return;
    }
    List<Replica> shard = pick(servers.shards(), random);
    kill("hide all disks of a shard", shard);
    shard.forEach(Replica::setDiskAside);
    servers.all().forEach(Replica::startIfEnded);
    Thread.sleep(HIDDEN_MILLIS);
    if (shard.stream().anyMatch(replica -> replica.child().isServing())) {
      run.verdict().violation(Rule.STARTED_ANEW, shard);
    }
    Servers.kill(shard);
    shard.forEach(Replica::rollBack);
  }

  /** Members use one gateway at a time, so two of the three are harmed, or all. */
  private void harmGateways(RandomGenerator random) throws InterruptedException {
    List<Replica> victims = new ArrayList<>(servers.gateways());
    if (random.nextInt(4) > 0) {
      victims.remove(random.nextInt(victims.size()));
    }
    switch (random.nextInt(network == null ? 2 : 3)) {
      case 0 -> kill("kill gateways", victims);
      case 1 -> pause("pause gateways", victims.stream().map(Replica::child).toList(), random);
      default -> partition("partition a gateway", victims.get(0).child(), random);
    }
    servers.restore();
    run.note("the gateways are ready");
  }

  private void harmPostgres(LocalPostgres database, RandomGenerator random)
      throws InterruptedException, IOException {
    switch (random.nextInt(3)) {
      case 0 -> {
        run.fault("crash PostgreSQL", "primary");
        database.restart();
      }
      case 1 -> {
        run.fault("promote PostgreSQL's standby", "");
        database.promoteStandby();
      }
      default -> {
        run.fault("crash PostgreSQL's standby", "");
        database.stopStandby();
        Thread.sleep(lengthMillis(random));
        database.startStandby();
      }
    }
    run.note("PostgreSQL is ready");
  }

  private void rollBack(String kind, Replica victim, List<Replica> killed, RandomGenerator random)
      throws InterruptedException {
    run.note("copy the disk of " + victim);
    victim.copyDisk();
    Thread.sleep(lengthMillis(random));
    kill(kind, killed);
    victim.rollBack();
  }

  private void kill(String kind, List<Replica> victims) {
    run.fault(kind, victims);
    Servers.kill(victims);
  }

  private void pause(String kind, List<Child> victims, RandomGenerator random)
      throws InterruptedException {
    long millis = lengthMillis(random);
    run.fault(kind, victims + " for " + millis + " ms");
    victims.forEach(Child::pause);
    Thread.sleep(millis);
    victims.forEach(Child::resume);
  }

  private void partition(String kind, Child victim, RandomGenerator random)
      throws InterruptedException {
    long millis = lengthMillis(random);
    run.fault(kind, victim + " for " + millis + " ms");
    Objects.requireNonNull(network).cut(victim, millis, random);
  }

  /** A moment, about one lease, or well past it. */
  private static long lengthMillis(RandomGenerator random) {
    return switch (random.nextInt(3)) {
      case 0 -> random.nextLong(50, 1000);
      case 1 -> random.nextLong(2300, 3500);
      default -> random.nextLong(3500, 8000);
    };
  }

  private static <T> T pick(List<T> choices, RandomGenerator random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
