package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.LeaseMessages.HistoriesAre;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.rpc.ServerMessages.HaveSeen;
import dev.leasehold.internal.rpc.ServerMessages.Servers;
import dev.leasehold.internal.rpc.ServerMessages.ServersAre;
import dev.leasehold.internal.rpc.ServerMessages.Sighting;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.coordinator.RegistryMessages.AnnounceReplicas;
import dev.leasehold.server.coordinator.RegistryMessages.BeginAgain;
import dev.leasehold.server.coordinator.RegistryMessages.Registered;
import dev.leasehold.server.coordinator.RegistryMessages.RegistryCall;
import dev.leasehold.server.coordinator.RegistryMessages.TrustHistory;
import dev.leasehold.server.replication.GroupMemory;
import dev.leasehold.server.replication.LogPosition;
import dev.leasehold.server.replication.ReplicaStatus;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.replication.Role;
import dev.leasehold.server.replication.ServerFacts.CommitMark;
import dev.leasehold.server.reshape.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lease group's part that keeps the {@link Registry}. A group goes through three steps, each
 * logged before the next: it is entered as unborn, it is ordered to begin, and its history is
 * entered. It gets no member's call and no key before the last, and no order after it. So a group
 * that has ever held data never begins again from empty folders.
 */
public final class Registrar implements LeasePart {
  private static final Logger LOG = LoggerFactory.getLogger(Registrar.class);

  private final LeasePart.Context context;
  private final Env env;
  private final ReplicatedLog<Runnable> log;
  private final GroupMemory memory;
  private final Registry registry;

  /** Null unless this replica leads. */
  private @Nullable RollCall rollCall;

  /** Each change is worked out from the applied state, so only one may be on its way. */
  private boolean logging;

  /** Takes the memory of the replica's server, which it tells of each shard's history. */
  public Registrar(LeasePart.Context context, GroupMemory memory) {
    this.context = context;
    this.env = context.env();
    this.log = context.log();
    this.memory = memory;
    this.registry = new Registry(this::changed);
    context.mandate().fencingOnly(shard -> isRegistered(GroupId.shard(shard)));
    context.mandate().knowingUntrusted(shard -> wasFound(GroupId.shard(shard)));
    context.mandate().knowingLatestHistory(() -> markOf(GroupId.LEASES).history());
  }

  /** Whether a group's history has been logged. */
  public boolean isRegistered(GroupId group) {
    Registration known = registry.of(group);
    return known != null && !known.isUnborn();
  }

  private boolean wasFound(GroupId group) {
    Registration known = registry.of(group);
    return known != null && known.origin() == Registration.Origin.FOUND;
  }

  /** Every coordinator tells a shard that restarts which history is to serve, and knows where. */
  private void changed(Registration now) {
    if (rollCall != null) {
      rollCall.forgetQuestions();
    }
    if (now.group().isShard() && !now.isUnborn()) {
      memory.sawCommit(now.group().toString(), now.position());
      context.book().take(new ServersAre(1, List.of(new Servers(now.group(), now.replicas()))));
    }
  }

  @Override
  public void startedLeading(Rpc rpc) {
    rollCall = new RollCall(context, registry, this::heardLeader);
    logging = false;
  }

  @Override
  public void stoppedLeading() {
    rollCall = null;
  }

  @Override
  public boolean admits(Address member) {
    return !isFounding()
        && Stream.of(Tier.values()).flatMap(this::owners).allMatch(this::mayGetKeys);
  }

  @Override
  public boolean mayGetKeys(GroupId group) {
    Registration known = registry.of(group);
    return known == null || !known.isUnborn();
  }

  /** Has each of the member's calls name the history, where an earlier one may still run. */
  @Override
  public void welcome(Address member) {
    List<Sighting> trusted = histories(each -> each.origin() == Registration.Origin.TRUSTED);
    if (!trusted.isEmpty()) {
      env.send(member, new HaveSeen(false, trusted));
    }
    remind(member);
  }

  /**
   * A member must know of a shard that has been added since its admission. One that has never had a
   * key may begin again while members run, so they do not compare its histories.
   */
  @Override
  public void remind(Address member) {
    List<Sighting> used = histories(each -> !each.isUnborn() && wasEverInMap(each.group()));
    if (!used.isEmpty()) {
      env.send(member, new HistoriesAre(used));
    }
  }

  private List<Sighting> histories(Predicate<Registration> wanted) {
    return registry.all().stream()
        .filter(wanted)
        .map(each -> new Sighting(each.group(), each.mark()))
        .toList();
  }

  @Override
  public boolean serve(Caller caller, Message body) {
    if (!(body instanceof RegistryCall call)) {
      return false;
    }
    if (!mayLog() || isFounding()) {
      caller.busy(env);
      return true;
    }
    Registration known = registry.of(call.group());
    Registration wanted = call.group().isShard() ? after(call, known) : known;
    Runnable answer =
        () ->
            caller.reply(
                env, new Registered(Stream.ofNullable(registry.of(call.group())).toList()));
    if (wanted == null || wanted.equals(known)) {
      log.confirm(answer);
    } else {
      enter(List.of(wanted), answer);
    }
    return true;
  }

  private @Nullable Registration after(RegistryCall call, @Nullable Registration known) {
    if (call instanceof AnnounceReplicas announce) {
      if (known != null) {
        return known.announcing(announce.replicas());
      }
      // A rebuilt coordinator has the shards' own map only once it has fenced them.
      return wasEverInMap(call.group()) || !context.mandate().isHeld()
          ? null
          : Registration.unborn(call.group(), announce.replicas());
    }
    if (call instanceof BeginAgain again && hasBegunAndHadNoKey(again.group())) {
      return after(
          new TrustHistory(again.group(), again.seen(), again.term(), again.replicas()), known);
    }
    if (call instanceof TrustHistory trust
        && Objects.equals(trust.seen(), known)
        && (known == null || trust.term() > known.term())) {
      return new Registration(
          call.group(), Registration.Origin.TRUSTED, trust.term(), trust.replicas(), List.of());
    }
    return known;
  }

  private boolean wasEverInMap(GroupId shard) {
    return shard.isShard() && shard.number() < context.plan(Tier.SHARDS).map().groups().size();
  }

  /**
   * A shard that began under an earlier coordinator is known only by its mark. Folders from before
   * a rebuild have an old map, so the store must have confirmed these.
   */
  private boolean hasBegunAndHadNoKey(GroupId shard) {
    return (isRegistered(shard) || markOf(shard).isAheadOf(LogPosition.NONE))
        && !wasEverInMap(shard)
        && context.plan(Tier.SHARDS).changes().keySet().stream()
            .map(GroupId::shard)
            .noneMatch(shard::equals)
        && context.mandate().mayRenew();
  }

  private LogPosition markOf(GroupId group) {
    return memory.facts().marks().stream()
        .filter(mark -> mark.group().equals(group))
        .map(CommitMark::position)
        .reduce(LogPosition.NONE, LogPosition::max);
  }

  @Override
  public boolean receive(Address from, Message message) {
    return rollCall != null && rollCall.receive(from, message);
  }

  private void heardLeader(ReplicaStatus leader) {
    GroupId group = GroupId.named(leader.group());
    Registration known = registry.of(group);
    Registration now =
        Objects.requireNonNullElse(known, Registration.unborn(group, List.of())).ledBy(leader);
    if (mayLog() && !now.equals(known)) {
      enter(List.of(now), () -> LOG.info("{} is registered at {}", group, now.replicas()));
    }
  }

  @Override
  public long endTurn() {
    if (rollCall == null || !mayLog()) {
      return Long.MAX_VALUE;
    }
    List<Registration> unborn =
        newGroups().map(group -> Registration.unborn(group, List.of())).toList();
    if (unborn.isEmpty()) {
      return rollCall.endTurn();
    }
    enter(unborn, () -> {});
    return Long.MAX_VALUE;
  }

  /** Whether the group has just begun, and has yet to log which others are new. */
  private boolean isFounding() {
    return registry.all().isEmpty() && !context.mandate().hasHadMembers();
  }

  /** Returns the groups that are known never to have had a key, and have not been entered yet. */
  private Stream<GroupId> newGroups() {
    if (isFounding()) {
      // Only init gives a ticket of the first generation. After a rebuild the shards hold the data.
      return memory.facts().file().generation() == 1
          ? Stream.of(Tier.values()).flatMap(this::owners)
          : owners(Tier.PARTITIONS);
    }
    Plan plan = context.plan(Tier.PARTITIONS);
    if (plan.changes().isEmpty() || plan.move() != null) {
      return Stream.empty();
    }
    return plan.changes().keySet().stream()
        .filter(number -> !plan.map().replicas(number).isEmpty() && plan.map().share(number) == 0)
        .map(GroupId::partition)
        .filter(partition -> registry.of(partition) == null);
  }

  private Stream<GroupId> owners(Tier tier) {
    return context.plan(tier).map().owners().stream().map(number -> GroupId.of(tier, number));
  }

  private boolean mayLog() {
    return !logging;
  }

  private void enter(List<Registration> changed, Runnable then) {
    logging = true;
    log.append(
        Registry.entry(changed),
        () -> {
          logging = false;
          then.run();
        });
  }

  @Override
  public boolean apply(byte[] entry) {
    return registry.apply(entry);
  }

  @Override
  public Role.Snapshot snapshot() {
    return registry.snapshot();
  }

  @Override
  public void restore(Path directory) throws IOException {
    registry.restore(directory);
  }
}
