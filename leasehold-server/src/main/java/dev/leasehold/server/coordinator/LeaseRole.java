package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.CoordinatorMessages;
import dev.leasehold.internal.lease.ExpiryMessages.OfferToSweep;
import dev.leasehold.internal.lease.FleetMessages.AskFleet;
import dev.leasehold.internal.lease.GatewayMessages.Announce;
import dev.leasehold.internal.lease.GatewayMessages.ListGateways;
import dev.leasehold.internal.lease.LeaseMessages.ClusterLevelIs;
import dev.leasehold.internal.lease.LeaseMessages.Join;
import dev.leasehold.internal.lease.LeaseMessages.Leave;
import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.lease.LeaseMessages.TimeIs;
import dev.leasehold.internal.lease.MarkMessages.SwapMark;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.AddressBook;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.MapMessages.AskMap;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.rpc.NotLeader;
import dev.leasehold.internal.rpc.Probe;
import dev.leasehold.internal.rpc.Question;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.rpc.ServerMessages.AskServers;
import dev.leasehold.internal.rpc.ServerMessages.Halted;
import dev.leasehold.internal.rpc.ServerMessages.HaveSeen;
import dev.leasehold.internal.rpc.ServerMessages.ServersAre;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.coordinator.RosterMessages.AskRoster;
import dev.leasehold.server.coordinator.RosterMessages.ListMembers;
import dev.leasehold.server.coordinator.RosterMessages.ListRunning;
import dev.leasehold.server.coordinator.RosterMessages.Revoke;
import dev.leasehold.server.coordinator.RosterMessages.Roster;
import dev.leasehold.server.fence.FenceMessages;
import dev.leasehold.server.fence.Generation;
import dev.leasehold.server.replication.Figure;
import dev.leasehold.server.replication.GroupClock;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.replication.Role;
import dev.leasehold.server.reshape.MoveMessages;
import dev.leasehold.server.reshape.Plan;
import dev.leasehold.server.reshape.PlanMessages;
import dev.leasehold.server.reshape.PlanMessages.Reshape;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of the lease group. It keeps the {@link LeaseTable}, passes requests to its {@link
 * LeaseLeader} while it leads, and tells the directory's partitions who has expired.
 */
public final class LeaseRole implements Role<Runnable> {
  /** Reads the bodies of all that the lease group and the partitions send or receive. */
  public static final Message.Reader READER =
      CoordinatorMessages.READER
          .or(RosterMessages.READER)
          .or(FenceMessages.READER)
          .or(MoveMessages.READER)
          .or(PlanMessages.READER);

  private static final Logger LOG = LoggerFactory.getLogger(LeaseRole.class);

  private final Env env;
  private final ReplicatedLog<Runnable> log;
  private final Shape shape;
  private final Mandate mandate;
  private final Audit audit;
  private final GroupClock groupClock;
  private final GatewayList gateways = new GatewayList();
  private final List<LeasePart> parts = new ArrayList<>();
  private AddressBook book = new AddressBook();
  private Consumer<List<Address>> onReplicas = changed -> {};
  private List<Address> toldReplicas = List.of();
  private LeaseTable table = new LeaseTable();
  private @Nullable LeaseLeader leader;
  private @Nullable ShapeLeader shapeLeader;
  private @Nullable ServerNews serverNews;
  private Applicants applicants;
  private final MarkRelay relay;
  private long pushedRosterVersion;
  private long renewals;
  private volatile int generation;

  public LeaseRole(
      Env env, ReplicatedLog<Runnable> log, Layout layout, int generation, Audit audit) {
    this(env, log, layout, generation, audit, changed -> {});
  }

  /** Tells {@code reshaped} of each map of the partitions as it was logged, replays included. */
  public LeaseRole(
      Env env,
      ReplicatedLog<Runnable> log,
      Layout layout,
      int generation,
      Audit audit,
      Consumer<RangeMap> reshaped) {
    this.env = env;
    this.log = log;
    this.shape = new Shape(layout, reshaped);
    this.audit = audit;
    this.groupClock = new GroupClock(env.clock());
    this.applicants = new Applicants(env.clock());
    this.relay = new MarkRelay(env, this::layout);

    LoggedFlag timersInUse = new LoggedFlag('T', "timers-in-use", "Leasehold timers in use");
    FactsCopy facts = new FactsCopy(log, timersInUse);
    this.mandate =
        new Mandate(
            new PartContext(),
            new Generation(generation),
            !layout.shards().isEmpty(),
            () -> table,
            this::heardShardMap,
            facts,
            groupClock);
    parts.add(mandate);
    parts.add(facts);
    parts.add(new AnchorPart(new PartContext()));
    parts.add(new TimerRunners(new PartContext(), timersInUse));
  }

  private void heardShardMap(RangeMap map) {
    Objects.requireNonNull(shapeLeader).receive(env.self(), new MapIs(Tier.SHARDS, map));
  }

  /** Returns the coordinator's generation, or 0 until it has chosen one. Any thread may call. */
  public int generation() {
    return generation;
  }

  public Mandate mandate() {
    return mandate;
  }

  /** See {@link Mandate#whenSuperseded}. */
  public LeaseRole whenSuperseded(Consumer<String> listener) {
    mandate.whenSuperseded(listener);
    return this;
  }

  /** Adds a part, before the replica starts. */
  public LeaseRole with(Function<LeasePart.Context, LeasePart> part) {
    parts.add(part.apply(new PartContext()));
    return this;
  }

  /** Says whether a member that finds no gateway should wait for one. */
  public LeaseRole expectingGateways(boolean expected) {
    if (expected) {
      gateways.expect();
    }
    return this;
  }

  private boolean mustWait(Join join) {
    return !parts.stream().allMatch(part -> part.admits(join.address()));
  }

  /** Has the replica tell who the group's are, whenever that changes. */
  public LeaseRole tellingReplicas(Consumer<List<Address>> listener) {
    onReplicas = listener;
    return this;
  }

  /** Has the replica share its server's book. */
  public LeaseRole using(AddressBook shared) {
    book = shared;
    return this;
  }

  /** Returns what members are told. */
  private Layout layout() {
    return book.update(shape.layout());
  }

  @Override
  public void receive(Address from, Message message) {
    if (Question.refuseStray(env, from, message, GroupId.LEASES)) {
      return;
    }
    if (leader != null) {
      leader.levelRise.heard(from);
    }
    if (!(message instanceof Request)
        && parts.stream().anyMatch(part -> part.receive(from, message))) {
      return;
    }
    if (message instanceof Request request && request.body() instanceof AskMap ask) {
      new Caller(from, request.call()).reply(env, new MapIs(ask.tier(), layout().map(ask.tier())));
    } else if (message instanceof Request request) {
      if (leader == null || shapeLeader == null) {
        env.send(from, new NotLeader(request.call(), log.leader()));
      } else {
        serve(leader, shapeLeader, new Caller(from, request.call()), request.body());
      }
    } else if (message instanceof HaveSeen seen && leader != null) {
      relay.heard(seen);
    } else if (message instanceof Halted halted && leader != null) {
      leader.heard(halted);
    } else if (message instanceof ClusterLevelIs told && leader != null) {
      leader.levelRise.told(told.level());
    } else if (message instanceof Announce) {
      gateways.announced(from, env.clock().nanos());
    } else if (message instanceof ServersAre news && news.isAll()) {
      book.take(news);
      // The leader sends its followers this news every second.
      if (log.replicas().contains(from)) {
        GroupClock.showOwnTime(env, log.replicas());
      }
    } else if (message instanceof TimeIs time) {
      groupClock.heard(from, time);
    } else if (message instanceof ServersAre report) {
      book.takeReport(report, shape.layout());
      if (serverNews != null) {
        serverNews.refresh();
      }
    } else if (message instanceof AskServers ask && serverNews != null) {
      serverNews.asked(from, ask);
    } else if (message instanceof AskServers ask && !ask.equals(book.question())) {
      env.send(from, ask.referTo(log.leader()));
    } else if (message instanceof Probe probe) {
      env.send(from, probe.answer(leader != null, log.leader()));
    } else if (message instanceof AskRoster ask && ask.knownVersion() < table.rosterVersion()) {
      env.send(from, table.roster());
    } else if (message instanceof Revoke revoke
        && leader != null
        && leader.revoke(revoke.member())) {
      LOG.warn("Member {} ignores recalls or was evicted, and is renewed no more", revoke.member());
    } else if (shapeLeader != null) {
      shapeLeader.receive(from, message);
    }
  }

  private void serve(LeaseLeader leader, ShapeLeader shapeLeader, Caller caller, Message body) {
    if (parts.stream().anyMatch(part -> part.serve(caller, body))) {
      return;
    }
    applicants.heard(caller.address(), body, table);
    leader.levelRise.heard(body);
    if (body instanceof ListRunning) {
      caller.reply(env, applicants.and(table));
    } else if (body instanceof ListMembers) {
      caller.reply(env, leader.members(renewals));
    } else if (body instanceof AskFleet ask) {
      caller.reply(env, ask.answer(table.holders().stream().map(each -> each.member).toList()));
    } else if (body instanceof ListGateways) {
      caller.reply(
          env, gateways.listFor(caller.address(), table.holders().size(), env.clock().nanos()));
    } else if (!mandate.mayBeFollowed() && (body instanceof Renew || body instanceof SwapMark)) {
      // The answer would say who this coordinator is.
      caller.busy(env);
    } else if (leader.full() || (body instanceof Join early && mustWait(early))) {
      caller.busy(env);
    } else if (body instanceof Renew renew && ours(renew.identity().clusterId())) {
      leader.renew(caller, renew, () -> remind(caller));
    } else if (body instanceof Join join
        && (join.clusterId().isEmpty() || ours(join.clusterId()))) {
      leader.join(
          caller,
          join,
          () -> parts.forEach(part -> part.welcome(caller.address())),
          () -> remind(caller));
    } else if (body instanceof Reshape reshape) {
      shapeLeader.serve(caller, reshape);
    } else if (body instanceof Leave leave && ours(leave.identity().clusterId())) {
      leader.leave(caller, leave.identity());
    } else if (body instanceof SwapMark swap) {
      leader.swapMark(caller, swap);
    } else if (body instanceof OfferToSweep use) {
      leader.offerToSweep(caller, use.table());
    } else {
      // The caller wants another group's leader, and must go on looking for it.
      env.send(caller.address(), new NotLeader(caller.call(), null));
    }
  }

  private void remind(Caller member) {
    parts.forEach(part -> part.remind(member.address()));
  }

  private boolean ours(String clusterId) {
    return clusterId.equals(shape.layout().clusterId());
  }

  @Override
  public void disconnected(Address peer) {
    if (shapeLeader != null) {
      shapeLeader.rpc.disconnected(peer);
    }
  }

  @Override
  public long endTurn() {
    generation = mandate.generation();
    if (!toldReplicas.equals(log.replicas())) {
      toldReplicas = log.replicas();
      onReplicas.accept(toldReplicas);
    }
    long nextNanos = Long.MAX_VALUE;
    for (LeasePart part : parts) {
      nextNanos = Math.min(nextNanos, part.endTurn());
    }
    if (leader == null || shapeLeader == null || serverNews == null) {
      return nextNanos;
    }
    if (pushedRosterVersion != table.rosterVersion()) {
      pushedRosterVersion = table.rosterVersion();
      Roster roster = table.roster();
      layout().directories().forEach(group -> group.forEach(replica -> env.send(replica, roster)));
    }
    nextNanos = Math.min(nextNanos, Math.min(leader.endTurn(), shapeLeader.endTurn()));
    return Math.min(nextNanos, Math.min(serverNews.endTurn(), relay.endTurn()));
  }

  @Override
  public void apply(long index, byte[] entry, @Nullable Runnable attachment) {
    if (!isOldPermit(entry)
        && !shape.apply(entry)
        && parts.stream().noneMatch(part -> part.apply(entry))) {
      Level before = table.level();
      table.apply(LeaseEntry.of(entry), audit);
      if (table.level() != before) {
        env.requireLevel(table.level());
      }
    }
    if (attachment != null) {
      attachment.run();
    }
  }

  /** Earlier releases logged that history or events were in use, which kept older members out. */
  private static boolean isOldPermit(byte[] entry) {
    return entry[0] == 'H' || entry[0] == 'V';
  }

  @Override
  public List<Figure> figures() {
    List<Figure> all = new ArrayList<>(ownFigures());
    parts.forEach(part -> all.addAll(part.figures()));
    return all;
  }

  private List<Figure> ownFigures() {
    return List.of(
        new Figure("members", "Members that hold a lease", table.holders().size()),
        new Figure(
            "upgrade_pending",
            "1 while the cluster still admits the previous release, and keeps to its formats",
            table.isNew() || table.level() == Level.CURRENT ? 0 : 1),
        new Figure("lease_renewals_total", "Renewals that this replica granted", renewals),
        new Figure(
            "lease_expiries_total",
            "Leases that ended other than by a clean leave",
            table.expiries()));
  }

  @Override
  public void startedLeading() {
    leader = new LeaseLeader(env, log, this::layout, mandate, table, groupClock, () -> renewals++);
    shapeLeader =
        new ShapeLeader(
            env, log, shape, book, to -> parts.stream().allMatch(part -> part.mayGetKeys(to)));
    applicants = new Applicants(env.clock());
    serverNews = new ServerNews(env, log, book, this::layout);
    for (LeasePart part : parts) {
      part.startedLeading(shapeLeader.rpc);
    }
  }

  @Override
  public void stoppedLeading() {
    leader = null;
    shapeLeader = null;
    serverNews = null;
    parts.forEach(LeasePart::stoppedLeading);
  }

  @Override
  public Snapshot snapshot() {
    List<Snapshot> all = new ArrayList<>(List.of(shape.addTo(table.snapshot())));
    parts.forEach(part -> all.add(part.snapshot()));
    return directory -> {
      for (Snapshot each : all) {
        each.writeTo(directory);
      }
    };
  }

  /** The state is so small that a snapshot is as cheap, and on PostgreSQL the log grows fast. */
  @Override
  public boolean hasIncrementalSnapshots() {
    return true;
  }

  @Override
  public void restore(Path directory) throws IOException {
    table = LeaseTable.restore(directory);
    env.requireLevel(table.level());
    shape.restore(directory);
    for (LeasePart part : parts) {
      part.restore(directory);
    }
  }

  @Override
  public void close() {}

  private final class PartContext implements LeasePart.Context {
    @Override
    public Env env() {
      return env;
    }

    @Override
    public ReplicatedLog<Runnable> log() {
      return log;
    }

    @Override
    public Layout layout() {
      return LeaseRole.this.layout();
    }

    @Override
    public Plan plan(Tier tier) {
      return shape.plan(tier);
    }

    @Override
    public AddressBook book() {
      return book;
    }

    @Override
    public Mandate mandate() {
      return mandate;
    }

    @Override
    public boolean isMember(long member) {
      return table.find(member) != null;
    }

    @Override
    public List<Long> revokeAll() {
      return Objects.requireNonNull(leader).revokeAll();
    }

    @Override
    public long storeMarkedMillis() {
      return table.storeMarkedMillis();
    }
  }
}
