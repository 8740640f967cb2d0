package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.log.DamagedDiskException;
import dev.leasehold.server.replication.log.FileLog;
import dev.leasehold.server.replication.log.VoteFile;
import dev.leasehold.server.replication.snapshot.SnapshotStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One running replica: a {@link Role} on one thread and port, Raft's messages on another, and a log
 * on disk. A call comes in through {@link Reception}. An entry goes from {@link LeaderTerm} through
 * JRaft to {@link FileLog} and {@link RaftCalls}, and once committed comes back through {@link
 * Applier} to {@link RoleHost}.
 */
public final class Replica<T> implements AutoCloseable {
  /** Raft's messages use the port this far above the replica's own. */
  public static final int RAFT_PORT_OFFSET = 5;

  private static final long HAND_OVER_MILLIS = 1000;
  private static final long DAMAGED_HAND_OVER_MILLIS = 10_000;

  /**
   * A role sends a smaller round itself, which saves a wake-up. One that gathers this much has no
   * time to spare, so it leaves the sending to Raft's thread.
   */
  private static final int BUSY_ROUND_BYTES = 8 << 10;

  private static final AtomicInteger STARTS = new AtomicInteger();

  static {
    RaftLibrary.load();
  }

  private final ReplicaSettings settings;
  private final Consumer<Throwable> onFailure;
  private final RaftPool pool;
  private final NodeImpl raft;
  private final Node roleNode;
  private final Node raftNode;
  private final FileLog log;
  private final VoteFile votes;
  private final List<DiskWatch> diskWatches;
  private final SnapshotStore snapshots;
  private final RoleHost<T> host;
  private final Reception reception;
  private final Applier<T> applier;
  private final RaftLink link;
  private final RaftSetup options;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final AtomicBoolean closed = new AtomicBoolean();
  private final Semaphore ending = new Semaphore(0);
  private volatile boolean running;

  /** Makes a replica's role, empty. */
  @FunctionalInterface
  public interface RoleFactory<T> {
    Role<T> create(Env env, ReplicatedLog<T> log) throws IOException;
  }

  /**
   * Starts a replica from its folder, and returns once it has loaded its own snapshot.
   *
   * @param reader reads the role's messages
   * @param onFailure told once if the replica's disk or role fails later; it then answers nobody
   */
  public static <T> Replica<T> start(
      ReplicaSettings settings,
      Network network,
      GroupMemory memory,
      Message.Reader reader,
      RoleFactory<T> role,
      Consumer<Throwable> onFailure)
      throws IOException {
    Replica<T> replica = new Replica<>(settings, network, memory, reader, onFailure);
    try {
      replica.load(role);
      return replica;
    } catch (IOException | RuntimeException e) {
      replica.close();
      throw e;
    }
  }

  private Replica(
      ReplicaSettings settings,
      Network network,
      GroupMemory memory,
      Message.Reader reader,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.settings = settings;
    this.onFailure = onFailure;
    this.pool = new RaftPool(settings.group(), this::fail);
    Path folder = GroupFolder.take(settings, network.clusterId());
    this.votes = new VoteFile(folder.resolve("vote"), this::fail);
    this.log =
        new FileLog(
            folder.resolve("log"),
            settings.segmentBytes(),
            SnapshotStore.newestIndexIn(settings.snapshotFolder()),
            pool,
            this::fail);
    this.diskWatches =
        List.of(new DiskWatch(log.writes::present), new DiskWatch(votes.writes::present));
    GroupFolder disk = new GroupFolder(folder, votes, log);
    Node bound = null;
    try {
      bound =
          Node.bind(
              network
                  .forRole(settings, reader)
                  .relayTo(this::followedLeader)
                  .onFailure(this::fail));
      this.raftNode = Node.bind(network.forRaft(settings).onFailure(this::fail));
      this.roleNode = bound;
    } catch (RuntimeException e) {
      if (bound != null) {
        bound.abort();
      }
      log.shutdown();
      throw e;
    }
    // JRaft keeps pools and nodes in tables for the whole JVM. Peers never compare this name.
    String name = settings.group() + "-" + STARTS.incrementAndGet();
    ThreadPoolsFactory.registerThreadPool(name, pool);
    this.raft = new NodeImpl(name, Peers.id(settings.self()));
    this.host =
        new RoleHost<>(
            roleNode.env(),
            settings,
            raft,
            this::propose,
            this::holdsLease,
            disk,
            raftNode::requireLevel,
            this::fail);
    this.reception = new Reception(host, memory, this::beginHistory);
    this.applier =
        new Applier<>(
            raft,
            host,
            new Snapshots(settings.snapshotBytes(), host.env.clock().nanos()),
            pool,
            this::fail);
    applier.snapshots.freeBytes = folder.toFile()::getUsableSpace;
    this.snapshots =
        new SnapshotStore(
            settings.snapshotFolder(),
            raft.getServerId().getEndpoint(),
            host::role,
            pool,
            this::fail,
            this::handOverAndFail);
    this.link =
        new RaftLink(
            raftNode.env(),
            settings,
            raft,
            disk,
            memory,
            applier,
            snapshots,
            this::onRaftThread,
            host.env,
            peer -> host.env.execute(() -> host.succession.restarted(peer)),
            host.succession::heard,
            pool);
    this.options =
        new RaftSetup(settings, log, votes, snapshots, this::onRaftThread, link.calls, link.margin);
    options.setFsm(applier);
  }

  private void load(RoleFactory<T> role) throws IOException {
    FolderCheck.run(settings.folder(), votes.getTerm(), log, snapshots.load());
    host.createRole(role);
    roleNode.start(reception);
    raftNode.start(link);

    NodeManager.getInstance().addAddress(raft.getServerId().getEndpoint());
    running =
        RaftTimers.start(
            link.timers, link::mayStepDown, link::endRoundOfVotes, () -> raft.init(options));
    Throwable cause = failure.get();
    if (cause != null) {
      throw cause instanceof IOException io ? io : new IOException(cause.toString(), cause);
    }
    if (!running) {
      throw new DamagedDiskException(
          "The log and the snapshot in " + settings.folder() + " cannot be used together");
    }
    if (!raft.getCurrentConf().isEmpty()) {
      // Commands ask a replica for its list to find out whether a cluster file is an old one.
      applier.takeReplicas();
    }
    Pipeline pipeline;
    try {
      pipeline = new Pipeline(raftNode.env(), raft, pool, applier::hasRoom, this::fail);
    } catch (ReflectiveOperationException e) {
      throw new IOException("This is not the version of JRaft that Leasehold was built for", e);
    }
    Thread watch = new Thread(this::reportFailure, settings.group() + "-failure");
    watch.setDaemon(true);
    watch.start();
    pool.sendEntriesOn(send -> onRaftThread(() -> pipeline.sendSoon(send)));
    raftNode.env().execute(() -> link.start(pipeline));
  }

  private void propose(List<Task> entries) {
    if (entries.get(0).getData().remaining() < BUSY_ROUND_BYTES) {
      raftNode.env().runOrExecute(() -> link.propose(entries));
    } else {
      raftNode.env().execute(() -> link.propose(entries));
    }
  }

  private @Nullable Address followedLeader() {
    return settings.self().equals(host.leader()) ? null : host.leader();
  }

  private boolean holdsLease(long term) {
    return link.calls.lease.holds(term);
  }

  private void onRaftThread(Runnable task) {
    if (raftNode.inLoop()) {
      task.run();
    } else {
      raftNode.env().execute(task);
    }
  }

  private void beginHistory(BeginHistory order) {
    raftNode.env().execute(() -> link.beginHistory(order));
  }

  /**
   * The follower that needed the snapshot cannot vote until it has one. So this replica's vote is
   * needed once more, to elect a leader whose snapshot is sound.
   */
  private void handOverAndFail(Throwable damage) {
    handOver(DAMAGED_HAND_OVER_MILLIS);
    fail(damage);
  }

  /** Falls silent, so that the others elect a leader and callers go there. */
  private void fail(Throwable cause) {
    if (closed.get() || !failure.compareAndSet(null, cause)) {
      return;
    }
    if (running) {
      host.ready.completeExceptionally(cause);
      ending.release();
      host.env.execute(host::silence);
    }
  }

  /** It has a thread from the start, since a lack of threads may be what fails the replica. */
  private void reportFailure() {
    watchDisk();
    Throwable cause = failure.get();
    if (cause != null) {
      try {
        raftNode.abort();
      } finally {
        onFailure.accept(cause);
      }
    }
  }

  /** Returns when the replica ends. Its other threads may all be waiting for the disk. */
  private void watchDisk() {
    try {
      while (!ending.tryAcquire(DiskWatch.CHECK_MILLIS, TimeUnit.MILLISECONDS)) {
        diskWatches.forEach(DiskWatch::check);
        if (diskWatches.stream().anyMatch(DiskWatch::hangs)) {
          host.env.execute(() -> host.guard(host::diskHangs));
        }
      }
    } catch (InterruptedException | RuntimeException | Error e) {
      fail(e);
    }
  }

  /** Completes once the replica has caught up with its group, and serves. */
  public CompletableFuture<Void> ready() {
    return host.ready.copy();
  }

  public String group() {
    return settings.group();
  }

  /** Completes within a second: with nothing, if the role's thread is too busy to say. */
  public CompletableFuture<Optional<Vitals>> vitals() {
    boolean diskStalls = diskWatches.stream().anyMatch(DiskWatch::stalls);
    return CompletableFuture.supplyAsync(
            () -> Optional.of(withLog(host.vitals(diskStalls))), host.env)
        .completeOnTimeout(Optional.empty(), 1, TimeUnit.SECONDS);
  }

  private Vitals withLog(Vitals vitals) {
    Figure syncs =
        new Figure(
            "replica_sync_seconds",
            "How long the log's writes took, each with its sync",
            log.syncs);
    boolean leads = vitals.status().state() == ReplicaStatus.State.LEADER;
    Figure delay =
        new Figure(
            "replica_delay_millis",
            "What its CPU, link or disk would add to a write if it led",
            TimeUnit.NANOSECONDS.toMillis(host.succession.delays().ownNanos()));
    return vitals
        .with(List.of(syncs, delay))
        .with(
            leads ? link.calls.followers.lags(vitals.status(), log.getLastLogIndex()) : List.of());
  }

  /** Hands leadership over, if this replica has it, and stops. */
  @Override
  public void close() {
    stop(failure.get() == null);
  }

  /** Stops without a word to anyone, as a crash would. */
  public void abort() {
    stop(false);
  }

  private void stop(boolean succession) {
    if (closed.getAndSet(true)) {
      return;
    }
    ending.release();
    try {
      if (running && succession) {
        handOver();
      }
      raftNode.abort();
      pool.sendEntriesOn(null);
      CompletableFuture<Void> stopped = CompletableFuture.runAsync(host::stop, host.env);
      if (running) {
        stopped.join();
        raft.shutdown();
        raft.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      NodeManager.getInstance().removeAddress(raft.getServerId().getEndpoint());
      roleNode.close();
      host.closeRole();
      log.shutdown();
    }
  }

  /** Stays to vote, and to name the new leader to callers. */
  void handOver() {
    handOver(HAND_OVER_MILLIS);
  }

  private void handOver(long mostMillis) {
    host.env.execute(reception::leave);
    reception.left.completeOnTimeout(null, mostMillis, TimeUnit.MILLISECONDS).join();
  }
}
