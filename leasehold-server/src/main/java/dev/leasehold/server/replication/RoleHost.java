package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.member.Invariant;
import dev.leasehold.internal.rpc.LogMark;
import dev.leasehold.internal.wire.Level;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Role} on its thread, and is the log that it sees. */
final class RoleHost<T> implements ReplicatedLog<T>, Succession.Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(RoleHost.class);

  final Env env;
  final CompletableFuture<Void> ready = new CompletableFuture<>();
  final Succession succession;
  final GroupLevel groupLevel;
  final LossWatch lossWatch;

  private final ReplicaSettings settings;
  private final NodeImpl raft;
  private final Consumer<List<Task>> propose;
  private final LongPredicate lease;
  private final ReplicaDisk disk;
  private final Consumer<Throwable> onFailure;
  private @Nullable Role<T> role;
  private @Nullable LeaderTerm<T> leading;
  private @Nullable Address leader;
  private List<Address> replicas;
  private long appliedIndex;
  private long lastLedTerm;
  private long nextTurnNanos;
  private long leaderChangedNanos = Long.MIN_VALUE;
  private long ledNanos = Long.MIN_VALUE;
  private boolean caughtUp;
  private boolean farBehind;

  /** A halted replica may lead the log, but its role does not. */
  private boolean roleLeads;

  private boolean stopping;
  private boolean failed;

  /** Something to do with the role. */
  interface Step {
    void run() throws IOException;
  }

  RoleHost(
      Env env,
      ReplicaSettings settings,
      NodeImpl raft,
      Consumer<List<Task>> propose,
      LongPredicate lease,
      ReplicaDisk disk,
      Consumer<Level> levelRaised,
      Consumer<Throwable> onFailure) {
    this.groupLevel = new GroupLevel(env, Level.OLDEST, levelRaised);
    this.env = env;
    this.settings = settings;
    this.raft = raft;
    this.propose = propose;
    this.lease = lease;
    this.disk = disk;
    this.onFailure = onFailure;
    this.replicas = settings.replicas();
    this.lossWatch = new LossWatch(env, settings, this, disk);
    this.succession = new Succession(env, settings, this);
  }

  void createRole(Replica.RoleFactory<T> factory) throws IOException {
    role = factory.create(new MarkingEnv(env, lossWatch), this);
  }

  Role<T> role() {
    return Objects.requireNonNull(role);
  }

  /** Any thread may ask, since the role is made before the threads start. */
  long bytesPerSecond() {
    return role == null ? Role.ANY_RATE : role.bytesPerSecond();
  }

  /** Runs a step, and says whether it ended well. A role that has thrown is never called again. */
  boolean guard(Step step) {
    try {
      if (!failed) {
        step.run();
      }
    } catch (IOException | RuntimeException | Error e) {
      failed = true;
      onFailure.accept(e);
    }
    return !failed;
  }

  void apply(long index, byte[] entry, @Nullable Closure closure) {
    Invariant.check(index > appliedIndex, "entries are applied once, and in order");
    LeaderTerm.Proposal<T> proposal = leading == null ? null : leading.applied(closure);
    if (proposal == null) {
      // JRaft drops a deposed leader's proposals before it says that the term is over.
      stoppedLeading();
    }
    appliedIndex = index;
    if (!lossWatch.apply(index, entry) && !groupLevel.apply(entry)) {
      role().apply(index, entry, proposal == null || !roleLeads ? null : proposal.attachment());
    }
  }

  Role.Snapshot snapshot() {
    return lossWatch.addTo(groupLevel.addTo(role().snapshot()));
  }

  void restore(long index, Path folder) throws IOException {
    Invariant.check(index >= appliedIndex, "a snapshot takes no applied entry back");
    groupLevel.restore(folder);
    lossWatch.restore(folder);
    role().restore(folder);
    appliedIndex = index;
    LOG.info("{} loaded the snapshot at index {}", settings.name(), index);
  }

  void caughtUp() {
    caughtUp = true;
    noteReady();
  }

  void setFarBehind(boolean isFarBehind) {
    farBehind = isFarBehind;
  }

  /** Whether it follows a leader whose commits it applies only many seconds later. */
  private boolean lags() {
    return farBehind && leading == null && leader != null;
  }

  private void noteReady() {
    if (!ready.isDone() && isReady()) {
      ready.complete(null);
    }
  }

  /** The winner of an election knows whether its group is halted only once its role leads. */
  private boolean isReady() {
    return serves() && leader != null && !lags() && !role().isPreparing();
  }

  void startedLeading(long term) {
    if (stopping) {
      return;
    }
    Invariant.check(term > lastLedTerm && term <= disk.term(), "a leader has a new, stored term");
    lastLedTerm = term;
    LOG.info("{} leads in term {}", settings.name(), Terms.elections(term));
    leader = settings.self();
    leading =
        new LeaderTerm<>(term, raft, propose, env.clock()::nanos, task -> whileLeading(term, task));
    succession.startedLeading(term);
    lossWatch.startedLeading(term);
    groupLevel.startedLeading(entry -> append(entry, null));
    if (!lossWatch.isHalted()) {
      roleLeads = true;
      role().startedLeading();
    }
    caughtUp();
  }

  /** Takes what a caller has seen of this group. */
  void check(LogMark shown) {
    lossWatch.check(shown);
    if (lossWatch.isHalted()) {
      guard(this::resignRole);
    }
  }

  private void resignRole() {
    if (roleLeads) {
      roleLeads = false;
      role().stoppedLeading();
    }
  }

  private void whileLeading(long term, Runnable task) {
    env.execute(
        () -> {
          if (leading != null && leading.term == term) {
            guard(task::run);
          }
        });
  }

  void stoppedLeading() {
    if (leading != null) {
      LOG.info("{} stopped leading", settings.name());
      leading = null;
      follow(null);
      ledNanos = leaderChangedNanos;
      succession.stoppedLeading();
      lossWatch.stoppedLeading();
      resignRole();
    }
  }

  /** Ends this replica's leading for good, so that nothing more is asked of JRaft. */
  void stop() {
    stopping = true;
    guard(this::stoppedLeading);
    leading = null;
  }

  void silence() {
    failed = true;
    leading = null;
  }

  void closeRole() {
    if (role != null) {
      role.close();
    }
  }

  void follow(@Nullable Address newLeader) {
    leader = newLeader;
    leaderChangedNanos = env.clock().nanos();
  }

  void setReplicas(List<Address> newReplicas) {
    replicas = newReplicas;
  }

  /**
   * Changes the group's replicas if this one leads, and runs {@code done} once that is committed.
   */
  void changeReplicas(List<Address> wanted, Runnable done) {
    if (leading != null) {
      leading.setReplicas(Peers.configuration(wanted), () -> env.execute(done));
    }
  }

  /** Returns what this replica has committed, if it leads. No later leader's log ends before. */
  LogPosition committed() {
    return leading == null ? LogPosition.NONE : new LogPosition(leading.term, appliedIndex);
  }

  String group() {
    return settings.group();
  }

  boolean hasFailed() {
    return failed;
  }

  boolean hasCaughtUp() {
    return caughtUp;
  }

  boolean serves() {
    return caughtUp && !lossWatch.isHalted();
  }

  long leaderChangedNanos() {
    return leaderChangedNanos;
  }

  /**
   * Entries that are committed without this disk show that the others can do without it. A leader
   * may have handed over since the write began.
   */
  void diskHangs() throws IOException {
    boolean led = leading != null || env.clock().nanos() < ledNanos + DiskWatch.HUNG_NANOS;
    if (led && appliedIndex > disk.lastIndex()) {
      throw new IOException("This leader's disk hangs, while its followers' work");
    }
  }

  Vitals vitals(boolean diskStalls) {
    boolean working = serves() && !failed && !stopping;
    return new Vitals(
        status(),
        working && isReady() && !diskStalls,
        diskStalls,
        working ? role().figures() : List.of(),
        env.detours());
  }

  /** Returns the status with the older of two lists, if one of these replicas is in that. */
  ReplicaStatus statusForOutgoing(List<Address> outgoing) {
    return statusWith(
        ReplicaLists.of(raft).stream()
            .skip(1)
            .filter(older -> !Collections.disjoint(older, outgoing))
            .findAny()
            .orElse(replicas),
        disk.term());
  }

  ReplicaStatus status() {
    return statusWith(replicas, disk.term());
  }

  ReplicaStatus statusAtLastEntry() {
    long logged = disk.lastEntryTerm();
    return statusWith(replicas, logged == 0 && disk.lastIndex() > 0 ? disk.term() : logged);
  }

  private ReplicaStatus statusWith(List<Address> list, long storedTerm) {
    ReplicaStatus.State state =
        !serves() || lags() || (leading == null && (role().isPreparing() || isStalled()))
            ? ReplicaStatus.State.CATCHING_UP
            : leading == null ? ReplicaStatus.State.FOLLOWER : ReplicaStatus.State.LEADER;
    long term = disk.isRefilling() ? 0 : storedTerm;
    return new ReplicaStatus(settings.group(), settings.self(), state, term, appliedIndex, list);
  }

  /** Returns when another turn is needed. */
  long endTurn() {
    return role != null && guard(this::endRoleTurn) ? nextTurnNanos : Long.MAX_VALUE;
  }

  private void endRoleTurn() throws IOException {
    noteReady();
    nextTurnNanos = Math.min(role().endTurn(), lossWatch.explain());
    if (leading != null && !succession.holdsProposals()) {
      lossWatch.lead();
      nextTurnNanos = Math.min(nextTurnNanos, groupLevel.lead(this));
      long unsynced = Math.max(0, appliedIndex - disk.lastIndex());
      nextTurnNanos = Math.min(nextTurnNanos, leading.endTurn(unsynced));
    }
    boolean wasHolding = succession.holdsCalls();
    nextTurnNanos = Math.min(nextTurnNanos, succession.endTurn());
    if (wasHolding && !succession.holdsCalls()) {
      // The hand-over has been called off, so what it held back is due.
      nextTurnNanos = env.clock().nanos();
    }
  }

  @Override
  public long appliedIndex() {
    return appliedIndex;
  }

  @Override
  public boolean isSettled() {
    return leading != null && leading.isSettled();
  }

  @Override
  public boolean isCommitting() {
    return leading != null && leading.isCommitting();
  }

  @Override
  public boolean isStalled() {
    return role().isStalled();
  }

  @Override
  public void announceCommits() {
    Objects.requireNonNull(leading).announceCommits();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // the request for a vote is the answer that counts
  public void urgeElection(Address follower, long term) {
    PeerId peer = Peers.id(follower);
    TimeoutNowRequest request =
        TimeoutNowRequest.newBuilder()
            .setGroupId(raft.getGroupId())
            .setServerId(raft.getServerId().toString())
            .setPeerId(peer.toString())
            .setTerm(term)
            .build();
    raft.getRpcService().timeoutNow(peer.getEndpoint(), request, -1, null);
  }

  @Override
  public void append(byte[] entry, @Nullable T attachment) {
    if (leading != null) {
      leading.append(entry, attachment);
    }
  }

  @Override
  public void confirm(Runnable then) {
    if (leading != null) {
      leading.confirm(
          () -> {
            if (roleLeads) {
              then.run();
            }
          });
    }
  }

  @Override
  public boolean holdsLease() {
    return leading != null
        && (replicas.size() == 1 || (leading.hasSteadyReplicas() && lease.test(leading.term)));
  }

  @Override
  public boolean wouldHold() {
    return leading != null && !succession.holdsCalls() && leading.wouldHold();
  }

  @Override
  public @Nullable Address leader() {
    return leader;
  }

  @Override
  public List<Address> replicas() {
    return replicas;
  }

  @Override
  public long history() {
    return Terms.history(disk.term());
  }

  @Override
  public long trustedHistory() {
    return lossWatch.trustedHistory();
  }

  @Override
  public Level level() {
    return groupLevel.get();
  }
}
