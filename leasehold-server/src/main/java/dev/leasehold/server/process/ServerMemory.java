package dev.leasehold.server.process;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.AddressBook;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.replication.GroupMemory;
import dev.leasehold.server.replication.LogPosition;
import dev.leasehold.server.replication.StartedGroups;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the names of the groups that have started, their {@link CommitMarks} and {@link
 * LastReplicas}, and the {@link KnownShardMap} in a server's folder. It trades them with the other
 * servers, so that the loss of a group's disks does not take the memory of it along.
 */
final class ServerMemory implements GroupMemory, Actor, Closeable {
  private static final String FILE = "started-groups";
  private static final String LEASES = GroupId.LEASES.toString();
  private static final long TRADE_NANOS = 5000 * Timing.MILLISECOND_NANOS;
  private static final long PROGRESS_NANOS = 1000 * Timing.MILLISECOND_NANOS;
  private static final long ASK_NANOS = 200 * Timing.MILLISECOND_NANOS;

  /** The shards' servers know too, in case the coordinators are empty, but need not be running. */
  private static final long WAIT_FOR_SHARDS_NANOS = 1000 * Timing.MILLISECOND_NANOS;

  /** A running member tells the coordinators what it has seen twice in this time, at least. */
  private static final long WAIT_FOR_WITNESSES_NANOS = 1000 * Timing.MILLISECOND_NANOS;

  private static final Logger LOG = LoggerFactory.getLogger(ServerMemory.class);

  /**
   * Completes with the reason if this server's cluster file has the wrong number of shards or
   * partitions.
   */
  final CompletableFuture<IOException> refusal = new CompletableFuture<>();

  final KnownShardMap shardMap;

  /** Where the other servers are by now. This server's roles keep it up to date. */
  final AddressBook book;

  private final ClusterFile cluster;
  private final ShardCount shardCount;
  private final DirectoryCount directoryCount;
  private final RivalCoordinator rival;
  private final EmptyCluster emptyCluster;
  private final HeardMember heardMember = new HeardMember();
  private final Address self;
  private final Path data;
  private final Path file;
  private final @Nullable StartedNote note;
  private final Node node;
  private final CommitMarks marks;
  private final LastReplicas lastReplicas;

  /** Empty coordinators are safe, whatever anyone has seen of those before them. */
  private final boolean awaitsWitnesses;

  private final Pattern remembered;
  private final List<String> own;

  /** The lease group and the shards, whose replicas are the cluster's servers. */
  private final List<Group> witnesses;

  private final Set<String> started = new ConcurrentSkipListSet<>();
  private final Set<Address> answered = ConcurrentHashMap.newKeySet();
  private final Set<Address> connected = new HashSet<>();
  private volatile long waitEndNanos = Long.MAX_VALUE;
  private final AtomicBoolean progressed = new AtomicBoolean();
  private final AtomicBoolean warned = new AtomicBoolean();
  private volatile long marksWaitEndNanos = Long.MAX_VALUE;
  private volatile long witnessWaitEndNanos = Long.MAX_VALUE;
  private int saved;
  private boolean tellAll;
  private long sendNanos;

  ServerMemory(
      ClusterFile cluster,
      Address self,
      Path data,
      @Nullable StartedNote note,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.cluster = cluster;
    this.book = new AddressBook(cluster.coordinators());
    this.rival = new RivalCoordinator(cluster, self, book);
    this.shardCount = new ShardCount(cluster, self);
    this.directoryCount = new DirectoryCount(cluster, self);
    this.self = self;
    this.data = data;
    this.file = data.resolve(FILE);
    this.note = note;
    // A coordinator may start again from nothing, provided that all of it does. So nobody vouches
    // for the lease group, and only the coordinators do for the partitions.
    boolean coordinator = cluster.coordinators().contains(self);
    this.remembered =
        Pattern.compile(coordinator ? "(shard|directory)-\\d{1,9}" : "shard-\\d{1,9}");
    this.own = cluster.groupsOf(self).stream().map(Group::name).filter(this::remembers).toList();
    this.witnesses =
        cluster.groups().stream().filter(group -> group.kind() != Group.Kind.DIRECTORY).toList();
    this.marks = new CommitMarks(data);
    this.lastReplicas = LastReplicas.load(data);
    this.emptyCluster = new EmptyCluster(() -> !marks.of(LEASES).equals(LogPosition.NONE));
    load();
    this.awaitsWitnesses = !coordinator || !marks.lines().isEmpty();
    if (!coordinator) {
      book.sightings().keep();
    }
    this.shardMap = new KnownShardMap(data, this::heardMostCoordinators, this::tradeNow);
    this.node =
        Node.bind(
            new NodeSettings("memory", Envelopes.reader(StartedGroups.READER))
                .clusterId(cluster.clusterId())
                .security(cluster.protection().load())
                .onFailure(onFailure));
  }

  /** A group may have been added since this server's cluster file was written. */
  private boolean remembers(String group) {
    return remembered.matcher(group).matches();
  }

  private void load() throws IOException {
    started.addAll(TextFile.read(file, lines -> lines.stream().allMatch(this::remembers)));
    saved = started.size();
    if (note == null) {
      return;
    }
    note.add(started);
    try {
      List<String> noted = note.read();
      noted.stream().filter(this::remembers).forEach(started::add);
      emptyCluster.noted(StartedNote.showsUse(noted, cluster.generation()));
    } catch (IOException unreadable) {
      // A folder that remembers needs no note, and the failure to add to it has been logged.
      if (started.isEmpty()) {
        throw new IOException(
            note + " cannot be read, and only it can say whether this empty folder is a new one",
            unreadable);
      }
    }
  }

  /** Begins to call the servers, this one among them. */
  void start() {
    marksWaitEndNanos = Clock.SYSTEM.nanos() + WAIT_FOR_SHARDS_NANOS;
    rival.startAsking();
    node.start(this);
  }

  void sawStart(String group) {
    if (GroupId.named(group).equals(GroupId.LEASES)) {
      rival.leasesCaughtUp();
      if (note != null) {
        node.env().execute(() -> note.add(namesToNote()));
      }
    }
    if (remembers(group) && started.add(group)) {
      tradeNow();
    }
  }

  private void tradeNow() {
    node.env().execute(() -> sendNanos = 0);
  }

  @Override
  public void acceptLoss() {
    shardMap.acceptLoss();
  }

  @Override
  public Past pastOf(String group) {
    Past beside = rival.past();
    if (beside == Past.NEW && rival.isInDoubt()) {
      beside = emptyCluster.past(!rival.awaitsShard());
    }
    if (beside != Past.NEW || !remembers(group)) {
      return beside;
    }
    // Read first, since an answer's names are taken in before it counts as an answer.
    boolean heardAll =
        (heardAllServers() || Clock.SYSTEM.nanos() >= waitEndNanos)
            && (cluster.coordinators().contains(self) || shardCount.awaited().isEmpty());
    return started.contains(group) ? Past.STARTED : heardAll ? Past.NEW : Past.UNKNOWN;
  }

  /**
   * Every leader tells the coordinators how far it has committed, so a group waits for most of
   * them. It then waits a second, in which the members that run tell them too. It can restart while
   * other servers are down, and waits only a second for those.
   */
  @Override
  public @Nullable LogPosition committedBy(String group) {
    return isAskingForMarks() ? null : marks.of(group);
  }

  @Override
  public boolean isAgreed() {
    return directoryCount.lines.isEmpty() || heardMostCoordinators();
  }

  /** See {@link RivalCoordinator#isVouchedFor}. */
  boolean isVouchedFor() {
    return rival.isVouchedFor();
  }

  private boolean isAskingForMarks() {
    return !heardMostCoordinators()
        || (awaitsWitnesses && Clock.SYSTEM.nanos() < witnessWaitEndNanos)
        || (Clock.SYSTEM.nanos() < marksWaitEndNanos && !heardAllServers());
  }

  private boolean heardAllServers() {
    return witnesses.stream().allMatch(group -> answered.containsAll(serversOf(group)));
  }

  private List<Address> serversOf(Group group) {
    return book.of(group.id(), group.replicas());
  }

  private boolean heardMostCoordinators() {
    List<Address> coordinators = book.coordinators();
    return coordinators.stream().filter(answered::contains).count() > coordinators.size() / 2;
  }

  @Override
  public void sawCommit(String group, LogPosition position) {
    boolean laterTerm = marks.raise(group, position);
    if (laterTerm || !progressed.getAndSet(true)) {
      node.env()
          .execute(
              () -> {
                tellAll |= laterTerm;
                sendNanos =
                    laterTerm ? 0 : Math.min(sendNanos, Clock.SYSTEM.nanos() + PROGRESS_NANOS);
              });
    }
  }

  @Override
  public void sawReplicas(String group, long term, List<Address> replicas) {
    GroupId id = GroupId.named(group);
    if (id.isShard() || id.equals(GroupId.LEASES)) {
      lastReplicas.report(group, term, replicas);
      node.env()
          .execute(
              () -> {
                tellAll = true;
                sendNanos = 0;
              });
    }
  }

  @Override
  public void heardMember(Address member) {
    heardMember.heard(member);
  }

  @Override
  public void heardWitness(GroupId group, LogPosition position) {
    String name = group.toString();
    LogPosition known = marks.of(name);
    if (group.isShard() && !started.contains(name)) {
      sawStart(name);
    }
    // A coordinator that has begun again owes nothing to the one before, whose terms may be higher.
    if (position.isAheadOf(known) && (group.isShard() || position.isOfSameHistoryAs(known))) {
      sawCommit(name, position);
    }
  }

  /** A server that has seen no group start vouches for no coordinator. */
  private StartedGroups known() {
    List<String> marked = marks.lines();
    return new StartedGroups(
        Stream.of(
                shardCount.addedTo(started),
                directoryCount.lines,
                marked,
                lastReplicas.lines(),
                shardMap.lines(),
                started.isEmpty() && marked.isEmpty() ? List.<String>of() : List.of(rival.line()))
            .flatMap(List::stream)
            .toList());
  }

  @Override
  public StartedGroups exchange(StartedGroups heard) {
    if (heard.names().isEmpty()) {
      // Only a command asks without telling anything.
      return new StartedGroups(
          Stream.concat(known().names().stream(), heardMember.lines().stream()).toList());
    }
    takeIn(heard.names());
    // The marks of a new term are saved at once, on this actor's thread.
    node.env().execute(() -> {});
    return known();
  }

  /** Returns whether the names came from a server with the same number of shards. */
  private boolean takeIn(List<String> lines) {
    List<String> others = lastReplicas.takeFrom(marks.takeFrom(rival.takeFrom(lines)));
    List<String> names = DirectoryCount.without(KnownShardMap.without(others));
    if (!ShardCount.differs(cluster.foundingShards(), names)) {
      names.forEach(this::sawStart);
      Optional.ofNullable(KnownShardMap.in(lines)).ifPresent(shardMap::saw);
      return true;
    }
    String difference =
        "This server's cluster file lists %d shards, but another server of the cluster has %s. "
            .formatted(cluster.foundingShards(), names);
    if (ShardCount.outranks(names, started)) {
      refusal.complete(
          new IOException(
              difference + ShardCount.REMEDY + ", and start the server on the folder that it had"));
    } else if (!warned.getAndSet(true)) {
      LOG.warn("{}That server is ignored. Give every server the same file", difference);
    }
    return false;
  }

  @Override
  public void receive(Address from, Message message) {
    if (message instanceof Reply reply
        && reply.body() instanceof StartedGroups heard
        && agreesOnPartitions(from, heard.names())
        && takeIn(heard.names())) {
      shardCount.agreed(from);
      rival.answered(from, node.env().level(from), heard.names());
      connected.add(from);
      if (answered.add(from) && answered.containsAll(book.coordinators())) {
        waitEndNanos = Math.min(waitEndNanos, Clock.SYSTEM.nanos() + WAIT_FOR_SHARDS_NANOS);
      }
      if (witnessWaitEndNanos == Long.MAX_VALUE && heardMostCoordinators()) {
        witnessWaitEndNanos = Clock.SYSTEM.nanos() + WAIT_FOR_WITNESSES_NANOS;
      }
    }
    rival.tried(from);
  }

  private boolean agreesOnPartitions(Address server, List<String> lines) {
    boolean agrees = directoryCount.agrees(server, lines);
    directoryCount.outvoted(book.coordinators()).ifPresent(refusal::complete);
    return agrees;
  }

  @Override
  public void disconnected(Address peer) {
    rival.tried(peer);
    if (connected.remove(peer)) {
      // Its disk may come back older, and this server may be the next to stop.
      marks.saveSoon();
    }
    // A coordinator that comes back empty, or with another file, must hear from this one at once.
    sendNanos = Math.min(sendNanos, Clock.SYSTEM.nanos() + ASK_NANOS);
  }

  @Override
  public long endTurn() {
    long now = Clock.SYSTEM.nanos();
    try {
      marks.save(now);
      lastReplicas.save(data);
      if (now >= sendNanos) {
        shardMap.save();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (now >= sendNanos) {
      progressed.set(false);
      save(List.copyOf(started));
      StartedGroups known = known();
      boolean asking = !started.containsAll(own) || isAskingForMarks() || rival.awaitsShard();
      for (Group group : witnesses) {
        if (asking || tellAll || group.kind() == Group.Kind.LEASES) {
          serversOf(group).forEach(to -> node.env().send(to, new Request(0, group.id(), known)));
        }
      }
      RangeMap map = shardMap.newest();
      if (map != null && rival.awaitsShard()) {
        // The cluster file's shards may all have been removed.
        for (int i = 0; i < map.groups().size(); i++) {
          Request question = new Request(0, GroupId.shard(i), known);
          book.of(GroupId.shard(i), map.replicas(i)).forEach(to -> node.env().send(to, question));
        }
      }
      if (map != null) {
        // A coordinator that was rebuilt with an old cluster file has no other way to hear of it.
        book.coordinators().forEach(to -> node.env().send(to, new MapIs(Tier.SHARDS, map)));
      }
      tellAll = false;
      sendNanos = now + (asking ? ASK_NANOS : TRADE_NANOS);
    }
    return sendNanos;
  }

  private void save(List<String> names) {
    if (names.size() > saved) {
      try {
        TextFile.write(file, names);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      saved = names.size();
      if (note != null) {
        note.add(namesToNote());
      }
    }
  }

  private List<String> namesToNote() {
    List<String> names = new ArrayList<>(started);
    if (cluster.coordinators().contains(self) && !rival.isInDoubt()) {
      names.add(StartedNote.nameOf(cluster.generation()));
    }
    return names;
  }

  @Override
  public void close() {
    node.abort();
  }
}
