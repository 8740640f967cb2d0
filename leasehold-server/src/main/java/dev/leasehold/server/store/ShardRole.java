package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.LeaseMessages.TimeIs;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.rpc.AddressBook;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.rpc.NotLeader;
import dev.leasehold.internal.rpc.Probe;
import dev.leasehold.internal.rpc.Question;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.rpc.ServerMessages.ServersAre;
import dev.leasehold.internal.shard.ShardMessages;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.server.fence.FenceMessages;
import dev.leasehold.server.replication.Figure;
import dev.leasehold.server.replication.GroupClock;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.replication.Role;
import dev.leasehold.server.reshape.Holdings;
import dev.leasehold.server.reshape.MapMemory;
import dev.leasehold.server.reshape.MoveMessages;
import dev.leasehold.server.reshape.PlanMessages;
import dev.leasehold.server.store.ReplicaComparison.DigestIs;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Snapshot;

/**
 * One replica of a shard of the bundled store. {@link ShardState} is what the replicas agree on,
 * and {@link Leader} turns requests into steps of the log.
 */
public final class ShardRole implements Role<ShardRole.Batch> {
  /** Reads the bodies of all that a shard sends or receives. */
  public static final Message.Reader READER =
      ShardMessages.READER
          .or(SpanMessages.READER)
          .or(BackupMessages.READER)
          .or(FenceMessages.READER)
          .or(MoveMessages.READER)
          .or(PlanMessages.READER)
          .or(ReplicaComparison.READER)
          .or(GroupClock.READER);

  /** The memory for one write buffer, and for one generation of heads. At most five are in use. */
  static final long TABLE_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 10, 256 << 20);

  /**
   * The memory for rows, so that with those tables, and half of one for {@link ReceiptFilters}, a
   * quarter of the heap stays free.
   */
  static final long ROWS_BYTES = Runtime.getRuntime().maxMemory() / 4 * 3 - 11 * TABLE_BYTES / 2;

  private final Env env;
  private final ReplicatedLog<Batch> log;
  private final GroupId id;
  private final Holdings founding;
  private final Duration retention;
  private final Storage storage;
  private final Audit audit;
  private final ShardTimes times;
  private MapMemory maps = MapMemory.NONE;
  private AddressBook book = new AddressBook();
  private boolean hasCoordinator;
  private ShardState state;
  private @Nullable Leader leader;

  /** Makes an empty replica of one of a new cluster's shards. */
  public ShardRole(
      Env env,
      ReplicatedLog<Batch> log,
      List<List<Address>> shards,
      int shard,
      Duration retention,
      Storage storage,
      Audit audit) {
    this(env, log, RangeMap.founding(shards), shard, retention, storage, audit);
  }

  /**
   * Makes an empty replica, which closes the storage and the audit when it is closed.
   *
   * @param shards the cluster file's map
   * @param shard this one's number
   * @param retention how long archived receipts are kept
   */
  public ShardRole(
      Env env,
      ReplicatedLog<Batch> log,
      RangeMap shards,
      int shard,
      Duration retention,
      Storage storage,
      Audit audit) {
    this.env = env;
    this.log = log;
    this.id = GroupId.shard(shard);
    this.founding = new Holdings(shard, shards);
    this.retention = retention;
    this.storage = storage;
    this.audit = audit;
    this.times = new ShardTimes(env);
    this.state = takeUpStorage();
    state.heads.startEmpty();
    Tasks.then(storage.failure(), env, never -> {});
  }

  private ShardState takeUpStorage() {
    ShardState stored = new ShardState(storage, founding, env, audit, storage.headBytes());
    stored.keepers.get(Archive.class).isReplayingEarlierLog = () -> !log.level().has(Level.V0_12);
    stored.keepers.get(ErasureFinisher.class).isOn = () -> log.level().has(Level.V0_13);
    stored.cargo.areCommitsSlow = times::areCommitsSlow;
    stored.digest.onFound = this::report;
    return stored;
  }

  private void report(DigestIs digest) {
    Address other = log.leader();
    if (leader != null) {
      leader.comparison.heard(env.self(), digest);
    } else if (other != null) {
      env.send(other, digest);
    }
  }

  ShardState state() {
    return state;
  }

  private void leaveStorage() {
    state.heads.stopWarming();

    state.digest.stop();
    state.backup.close();
    state.keepers.forEach(Keeper::stop);
  }

  /** Has the shard check its map against what its server remembers. */
  public ShardRole remembering(MapMemory memory) {
    maps = memory;
    return this;
  }

  /** Has a blank shard serve nobody until a coordinator has fenced it. */
  public ShardRole awaitingFence() {
    hasCoordinator = true;
    return this;
  }

  /** Has the shard share its server's book. */
  public ShardRole using(AddressBook shared) {
    book = shared;
    return this;
  }

  @Override
  public void receive(Address from, Message message) {
    if (Question.refuseStray(env, from, message, id)) {
      return;
    }
    if (message instanceof Request request) {
      take(new Caller(env, from, request, times), request.body());
    } else if (message instanceof Probe probe) {
      env.send(from, probe.answer(leader != null, log.leader()));
    } else if (message instanceof ServersAre news) {
      book.take(news);
    } else if (message instanceof TimeIs time) {
      if (leader != null) {
        leader.time.heard(from, time);
      } else if (from.equals(log.leader())) {
        GroupClock.showOwnTime(env, List.of(from));
      }
    } else if (leader != null && message instanceof DigestIs digest) {
      leader.comparison.heard(from, digest);
    } else if (leader != null && message instanceof MapIs heard) {
      leader.handovers.heard(from, heard);
    } else if (leader != null && !leader.backups.relay.heard(from, message)) {
      leader.rpc.receive(from, message);
    }
  }

  private void take(Caller caller, Message request) {
    if (request instanceof BackupMessages.Reading reading
        && state.backup.serve(caller, reading, leader != null && times.areCommitsSlow())) {
      return;
    }
    if (leader == null) {
      env.send(caller.address(), new NotLeader(caller.call(), log.leader()));
    } else {
      leader.handle(caller, request);
    }
  }

  @Override
  public void disconnected(Address peer) {
    if (leader != null) {
      leader.rpc.disconnected(peer);
    }
  }

  @Override
  public long endTurn() {
    audit.flush();
    times.endTurn();
    long ownNanos = Math.min(state.keepers.endTurn(), state.backup.endTurn());
    return leader == null ? ownNanos : Math.min(ownNanos, leader.endTurn());
  }

  @Override
  public void apply(long index, byte[] entry, @Nullable Batch attachment) {
    state.heads.beginEntry(index);
    if (leader != null && attachment != null) {
      state.summary.pieces.clear();
      Leader applying = leader;
      times.apply(attachment.readyNanos, () -> applying.apply(index, attachment));
      return;
    }
    Buffer in = Pieces.join(state.summary.pieces, entry);
    List<Message> steps = new ArrayList<>();
    while (in.isReadable()) {
      steps.add(Messages.get(in, Steps.READER));
    }
    if (!steps.isEmpty() && steps.get(steps.size() - 1) instanceof Steps.HeadsWere heads) {
      steps.remove(steps.size() - 1);
      state.heads.told = new KnownHeads(heads, steps);
    }
    state.lookahead.forEach(steps, step -> step, step -> state.apply(index, step));
    state.heads.told = null;
  }

  @Override
  public long bytesPerSecond() {
    return storage.bytesPerSecond();
  }

  @Override
  public long bytesIn(Message request) {
    return Leader.bytesIn(request);
  }

  @Override
  public List<Figure> figures() {
    return leader == null
        ? List.of()
        : Stream.concat(
                Stream.of(leader.figures(), times.figures()),
                state.keepers.stream().map(Keeper::figures))
            .flatMap(List::stream)
            .toList();
  }

  @Override
  public void startedLeading() {
    leader =
        new Leader(
            env,
            log,
            Rpc.leading(env, book, id, log::replicas),
            state,
            retention,
            maps,
            hasCoordinator);
  }

  @Override
  public void stoppedLeading() {
    if (leader != null) {
      leader.resign();
      leader = null;
    }
  }

  @Override
  public Snapshot snapshot() {
    state.saveSummary();
    return storage.snapshot();
  }

  @Override
  public boolean hasIncrementalSnapshots() {
    return true;
  }

  @Override
  public boolean wantsSnapshot() {
    return storage.wantsSnapshot();
  }

  @Override
  public boolean checksItself(Path file) {
    return Database.isImmutable(file);
  }

  @Override
  public boolean isStalled() {
    return storage.isStalled();
  }

  @Override
  public boolean isPreparing() {
    return state.keepers.stream().anyMatch(Keeper::isPreparing);
  }

  @Override
  public void checkSnapshot(Path directory) throws IOException {
    CheckpointSeal.check(directory);
  }

  @Override
  public void checkFile(Path file) throws IOException {
    CheckpointCheck.table(file);
  }

  @Override
  public void restore(Path directory) throws IOException {
    leaveStorage();
    storage.restore(directory);
    if (storage.get(Records.SUMMARY) == null) {
      throw new IOException(directory + " is not a whole snapshot of a store shard");
    }
    state = takeUpStorage();
    state.keepers.forEach(Keeper::restored);
    // An unused store may yet load a backup, whose records do not pass through the heads.
    if (state.summary.used()) {
      state.heads.startWarming();
    }
  }

  @Override
  public void close() {
    stoppedLeading();
    leaveStorage();
    storage.close();
    audit.close();
  }

  /** The steps of one of the leader's own entries, and what follows each. */
  public static final class Batch {
    final List<Proposals.Proposal> proposals;
    final int bytes;
    final long readyNanos;

    Batch(List<Proposals.Proposal> proposals, int bytes, long readyNanos) {
      this.readyNanos = readyNanos;
      this.proposals = proposals;
      this.bytes = bytes;
    }
  }
}
