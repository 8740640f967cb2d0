package dev.leasehold.server.process;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.AddressBook;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.rpc.ServerMessages.ServersAre;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.replication.GroupMemory;
import dev.leasehold.server.replication.LogPosition;
import dev.leasehold.server.replication.Quorums;
import dev.leasehold.server.replication.ServerFacts;
import dev.leasehold.server.replication.ServerFacts.BeginGroup;
import dev.leasehold.server.replication.ServerFacts.CommitMark;
import dev.leasehold.server.replication.ServerFacts.FileNumbers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Trades {@link ServerFacts} with the other servers and keeps them, so that the loss of a group's
 * disks does not take the memory of it along. It also holds the orders to begin a group, and gives
 * the {@link FirstOrder} if it has the {@link Ticket}.
 */
public final class ServerMemory implements GroupMemory, Actor {
  private static final long TRADE_NANOS = 5000 * Timing.MILLISECOND_NANOS;
  private static final long PROGRESS_NANOS = 1000 * Timing.MILLISECOND_NANOS;
  private static final long ASK_NANOS = 200 * Timing.MILLISECOND_NANOS;

  /** The shards' servers know too, in case the coordinators are empty, but need not be running. */
  private static final long WAIT_FOR_SHARDS_NANOS = 1000 * Timing.MILLISECOND_NANOS;

  /** A running member tells the coordinators what it has seen twice in this time, at least. */
  private static final long WAIT_FOR_WITNESSES_NANOS = 1000 * Timing.MILLISECOND_NANOS;

  private static final long AT_ONCE = Long.MIN_VALUE;
  private static final Logger LOG = LoggerFactory.getLogger(ServerMemory.class);

  final KnownShardMap shardMap;
  final Agreement agreement = new Agreement();

  /** Where the other servers are by now. This server's roles keep it up to date. */
  public final AddressBook book;

  private final Env env;
  private final ClusterFile cluster;
  private final boolean coordinator;
  private final long start;
  private final CommitMarks marks;

  /** Empty coordinators owe nothing to what anyone has seen of those before them. */
  private final boolean awaitsWitnesses;

  /** The lease group and the shards, whose replicas are the cluster's servers. */
  private final List<Group> witnesses;

  private final Set<GroupId> ordered = ConcurrentHashMap.newKeySet();
  private final Map<String, LogPosition> logEnds = new ConcurrentSkipListMap<>();
  private final Set<Address> connected = new HashSet<>();
  private final AtomicBoolean progressed = new AtomicBoolean();
  private volatile boolean hasLog;
  private volatile long marksWaitEndNanos = Long.MAX_VALUE;
  private volatile long witnessWaitEndNanos = Long.MAX_VALUE;

  /** Null once this server has tried to use it. */
  private @Nullable Ticket ticket;

  private @Nullable FirstOrder firstOrder;
  private boolean tellAll;
  private long sendNanos = AT_ONCE;

  /** Reads the disk. It calls the servers, this one among them, from its first turn on. */
  public ServerMemory(Env env, ClusterFile cluster, Address self, MemoryDisk disk, Ticket ticket)
      throws IOException {
    this.env = env;
    this.cluster = cluster;
    this.ticket = ticket;
    this.coordinator = cluster.coordinators().contains(self);
    // Zero stands for a server that takes no order.
    this.start = env.random().nextLong() | 1;
    this.book = new AddressBook(cluster.coordinators());
    this.witnesses =
        cluster.groups().stream().filter(group -> group.kind() != Group.Kind.DIRECTORY).toList();
    this.marks = new CommitMarks(disk);
    this.awaitsWitnesses = !coordinator || !marks.all().isEmpty();
    if (!coordinator) {
      book.sightings().keep();
    }
    this.shardMap =
        new KnownShardMap(
            disk, this::heardMostCoordinators, () -> env.execute(() -> sendNanos = AT_ONCE));
  }

  static FileNumbers numbersOf(ClusterFile cluster) {
    return new FileNumbers(cluster.generation(), cluster.foundingShards(), cluster.directories());
  }

  @Override
  public ServerFacts facts() {
    return new ServerFacts(
        start,
        coordinator,
        numbersOf(cluster),
        hasLog,
        book.coordinators(),
        marks.all(),
        shardMap.newest());
  }

  @Override
  public void heardOrder(BeginGroup order) {
    if (order.start() == start && ordered.add(order.group())) {
      env.execute(() -> sendNanos = AT_ONCE);
    }
  }

  /**
   * A shard that is known to have committed is not new, whatever a coordinator believes. The marks
   * of a coordinator's groups may be those of the one before a rebuild.
   */
  @Override
  public boolean isOrderedToBegin(String group) {
    GroupId id = GroupId.named(group);
    return ordered.contains(id) && (!id.isShard() || marks.of(id).equals(LogPosition.NONE));
  }

  @Override
  public void sawLog() {
    hasLog = true;
  }

  @Override
  public void sawLogsEnd(String group, @Nullable LogPosition end) {
    if (end == null) {
      logEnds.remove(group);
    } else {
      logEnds.put(group, end);
    }
  }

  @Override
  public List<String> rolledBackGroups() {
    List<String> groups = new ArrayList<>();
    logEnds.forEach(
        (group, end) -> {
          LogPosition mark = marks.binding(GroupId.named(group), end);
          if (mark.isOfSameHistoryAs(end)
              && (mark.term() > end.term() || mark.index() > end.index())) {
            groups.add(group);
          }
        });
    return groups;
  }

  @Override
  public void acceptLoss() {
    shardMap.acceptLoss();
  }

  /**
   * Every leader tells the coordinators how far it has committed, so a group waits for most of
   * them. It then waits a second, in which the members that run tell them too. It can restart while
   * other servers are down, and waits only a second for those.
   */
  @Override
  public @Nullable LogPosition committedBy(String group) {
    return isAskingForMarks() ? null : marks.of(GroupId.named(group));
  }

  @Override
  public @Nullable LogPosition committedBy(String group, long term) {
    return isAskingForMarks()
        ? null
        : marks.binding(GroupId.named(group), new LogPosition(term, 0));
  }

  @Override
  public boolean isAgreed() {
    return (hasLog || !ordered.isEmpty() || agreement.isVouchedFor(coordinator))
        && (!coordinator || heardMostCoordinators());
  }

  private boolean isAskingForMarks() {
    long now = env.clock().nanos();
    return !heardMostCoordinators()
        || (awaitsWitnesses && now < witnessWaitEndNanos)
        || (now < marksWaitEndNanos && !heardAllServers());
  }

  private boolean heardAllServers() {
    return agreement.answersOf(servers()).size() == servers().size();
  }

  private List<Address> servers() {
    return witnesses.stream().flatMap(group -> serversOf(group).stream()).toList();
  }

  private List<Address> serversOf(Group group) {
    return book.of(group.id(), group.replicas());
  }

  /** It stays true, since their marks have been taken in, whatever becomes of them later. */
  private boolean heardMostCoordinators() {
    return witnessWaitEndNanos != Long.MAX_VALUE;
  }

  /**
   * A coordinator on an empty folder has forgotten what a shard told it, so it is no witness. The
   * coordinators themselves need only half of six, since the other half may have yet to be added.
   */
  private boolean haveMostCoordinatorsAnswered() {
    List<Address> all = book.coordinators();
    return agreement.answersOf(all).stream().filter(each -> coordinator || each.hasLog()).count()
        >= (coordinator ? Quorums.meetingEveryMajority(all.size()) : Quorums.majority(all.size()));
  }

  @Override
  public void sawCommit(String group, LogPosition position) {
    boolean laterTerm = marks.raise(GroupId.named(group), position);
    if (laterTerm || !progressed.getAndSet(true)) {
      env.execute(
          () -> {
            tellAll |= laterTerm;
            sendNanos =
                laterTerm ? AT_ONCE : Math.min(sendNanos, env.clock().nanos() + PROGRESS_NANOS);
          });
    }
  }

  @Override
  public void heardWitness(GroupId group, LogPosition position) {
    LogPosition known = marks.binding(group, position);
    // Only a server can name a new history of the coordinator.
    if (position.isAheadOf(known) && (group.isShard() || position.isOfSameHistoryAs(known))) {
      sawCommit(group.toString(), position);
    }
  }

  /** A shard's cluster file may be from before most of the coordinators were replaced. */
  @Override
  public void heardNews(ServersAre news) {
    if (!coordinator) {
      book.take(news);
    }
  }

  @Override
  public void heard(ServerFacts facts) {
    takeIn(facts);
    // The marks of a new term are saved at once, on this actor's thread.
    env.execute(() -> {});
  }

  /** Returns whether the facts are of a server whose cluster file agrees with this one's. */
  private boolean takeIn(ServerFacts heard) {
    if (!agreement.check(facts(), heard)) {
      return false;
    }
    // A shard must not pass on the marks of a retired coordinator's hosts.
    boolean ofOurCoordinator =
        coordinator || !Collections.disjoint(heard.coordinators(), book.coordinators());
    for (CommitMark mark : heard.marks()) {
      if (ofOurCoordinator || mark.group().isShard()) {
        marks.raise(mark.group(), mark.position());
      }
    }
    Optional.ofNullable(heard.shardMap()).ifPresent(shardMap::saw);
    return true;
  }

  @Override
  public void receive(Address from, Message message) {
    if (message instanceof Reply reply) {
      ServerFacts.in(reply.body()).filter(this::takeIn).ifPresent(facts -> answered(from, facts));
    }
  }

  private void answered(Address server, ServerFacts facts) {
    connected.add(server);
    agreement.answered(server, facts);
    if (!heardMostCoordinators() && haveMostCoordinatorsAnswered()) {
      witnessWaitEndNanos = env.clock().nanos() + WAIT_FOR_WITNESSES_NANOS;
    }
  }

  @Override
  public void disconnected(Address peer) {
    if (connected.remove(peer)) {
      // Its disk may come back older, and this server may be the next to stop.
      marks.saveSoon();
    }
    // A coordinator that comes back empty, or with another file, must hear from this one at once.
    sendNanos = Math.min(sendNanos, env.clock().nanos() + ASK_NANOS);
  }

  @Override
  public long endTurn() {
    long now = env.clock().nanos();
    marksWaitEndNanos = Math.min(marksWaitEndNanos, now + WAIT_FOR_SHARDS_NANOS);
    try {
      marks.save(now);
      if (now >= sendNanos) {
        shardMap.save();
        boolean asking = !hasLog || isAskingForMarks();
        trade(asking || tellAll);
        tendTicket();
        tellAll = false;
        sendNanos = now + (asking ? ASK_NANOS : TRADE_NANOS);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return sendNanos;
  }

  private void trade(boolean withShards) {
    progressed.set(false);
    ServerFacts own = facts();
    for (Group group : witnesses) {
      if (withShards || group.kind() == Group.Kind.LEASES) {
        serversOf(group).forEach(to -> env.send(to, new Request(0, group.id(), own)));
      }
    }
    RangeMap map = shardMap.newest();
    if (map != null) {
      // A coordinator that was rebuilt with an old cluster file has no other way to hear of it.
      book.coordinators().forEach(to -> env.send(to, new MapIs(Tier.SHARDS, map)));
    }
  }

  /** Each host may have been given a copy of the ticket, and none may outlast the beginning. */
  private void tendTicket() {
    Ticket held = ticket;
    if (held != null && hasCoordinatorBegun()) {
      ticket = null;
      if (held.use()) {
        LOG.info("{} has been deleted, since the coordinator that it is for has begun", held);
      }
    } else if (held != null && coordinator && !isAskingForMarks() && held.isValid()) {
      List<Address> present = cluster.coordinators().stream().filter(connected::contains).toList();
      Optional<FirstOrder> order = FirstOrder.of(cluster, agreement.answersOf(present));
      if (order.isPresent()) {
        ticket = null;
        firstOrder = held.use() ? order.get() : null;
      }
    }
    if (firstOrder != null && !hasLog) {
      firstOrder.send(env::send);
    }
  }

  private boolean hasCoordinatorBegun() {
    return ordered.contains(GroupId.LEASES)
        || Stream.concat(Stream.of(facts()), agreement.answersOf(servers()).stream())
            .anyMatch(facts -> facts.showBeginningOf(cluster.generation()));
  }
}
