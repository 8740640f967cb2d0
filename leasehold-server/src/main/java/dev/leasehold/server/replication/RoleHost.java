package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.rpc.NotLeader;
import dev.leasehold.internal.rpc.Probe;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.log.FileLog;
import dev.leasehold.server.replication.log.VoteFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Role} on its thread, and is the log that it sees. */
final class RoleHost<T> implements Actor, ReplicatedLog<T>, HandOver.Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(RoleHost.class);

  final Env env;
  final CompletableFuture<Void> ready = new CompletableFuture<>();

  /** Completes, after {@link #leave}, once this replica does not lead and holds no call. */
  final CompletableFuture<Void> left = new CompletableFuture<>();

  private final ReplicaSettings settings;
  private final NodeImpl raft;
  private final FileLog log;
  private final VoteFile votes;
  private final Witness witness;
  private final Runnable trustDisk;
  private final Consumer<Throwable> onFailure;
  private final HandOver handOver;
  private final HeldCalls held = new HeldCalls();
  private @Nullable Role<T> role;
  private @Nullable Reign<T> reign;
  private @Nullable Address leader;
  private List<Address> replicas;
  private long appliedIndex;
  private long nextTurnNanos;
  private long electionEndNanos = Long.MIN_VALUE;
  private boolean caughtUp;
  private boolean leaving;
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
      FileLog log,
      VoteFile votes,
      Witness witness,
      Runnable trustDisk,
      Consumer<Throwable> onFailure) {
    this.env = env;
    this.settings = settings;
    this.raft = raft;
    this.log = log;
    this.votes = votes;
    this.witness = witness;
    this.trustDisk = trustDisk;
    this.onFailure = onFailure;
    this.replicas = settings.replicas();
    this.handOver = new HandOver(env, settings, this);
  }

  void createRole(Replica.RoleFactory<T> factory) throws IOException {
    role = factory.create(env, this);
  }

  Role<T> role() {
    return Objects.requireNonNull(role);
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
    Reign.Proposal<T> proposal = reign == null ? null : reign.applied(closure);
    if (proposal == null) {
      // JRaft drops a deposed leader's proposals before it says that the term is over.
      stoppedLeading();
    }
    appliedIndex = index;
    role().apply(index, entry, proposal == null ? null : proposal.attachment());
  }

  void restore(long index, Path folder) throws IOException {
    role().restore(folder);
    appliedIndex = index;
    LOG.info("{} loaded the snapshot at index {}", settings.name(), index);
  }

  void caughtUp() {
    caughtUp = true;
    ready.complete(null);
  }

  void startedLeading(long term) {
    if (stopping) {
      return;
    }
    LOG.info("{} leads in term {}", settings.name(), term);
    leader = settings.self();
    reign = new Reign<>(term, raft, env.clock()::nanos, task -> whileLeading(term, task));
    handOver.startedLeading(term);
    role().startedLeading();
    caughtUp();
  }

  private void whileLeading(long term, Runnable task) {
    env.execute(
        () -> {
          if (reign != null && reign.term == term) {
            guard(task::run);
          }
        });
  }

  void stoppedLeading() {
    if (reign != null) {
      LOG.info("{} stopped leading", settings.name());
      reign = null;
      follow(null);
      handOver.stoppedLeading();
      role().stoppedLeading();
    }
  }

  /** Hands leadership over, if this replica has it. */
  void leave() {
    leaving = true;
    handOver.leave();
  }

  /** Ends this replica's leading for good, so that nothing more is asked of JRaft. */
  void stop() {
    stopping = true;
    guard(this::stoppedLeading);
    reign = null;
  }

  void silence() {
    failed = true;
    reign = null;
  }

  void closeRole() {
    if (role != null) {
      role.close();
    }
  }

  void follow(@Nullable Address newLeader) {
    leader = newLeader;
    electionEndNanos = env.clock().nanos() + HeldCalls.ELECTION_NANOS;
  }

  void setReplicas(List<Address> newReplicas) {
    replicas = newReplicas;
  }

  @Override
  public void receive(Address from, Message message) {
    if (failed) {
      return;
    }
    if (message instanceof Request request && request.body() instanceof ReplicaOrder order) {
      obey(order, () -> env.send(from, new Reply(request.call(), status())));
    } else if (message instanceof Request request
        && request.body() instanceof StartedGroups heard) {
      env.send(from, new Reply(request.call(), witness.exchange(heard)));
    } else if (message instanceof Reply reply && reply.body() instanceof ReplicaStatus status) {
      handOver.answered(reply.call(), status);
    } else if ((message instanceof Request || message instanceof Probe)
        && holdsCalls()
        && !held.isFull()) {
      held.add(from, message);
    } else if (caughtUp) {
      guard(() -> role().receive(from, message));
    } else if (message instanceof Request request) {
      env.send(from, new NotLeader(request.call(), leader));
    } else if (message instanceof Probe probe) {
      env.send(from, probe.answer(false, leader));
    }
  }

  private boolean holdsCalls() {
    return handOver.holdsCalls()
        || (leader == null && caughtUp && env.clock().nanos() < electionEndNanos);
  }

  private void obey(ReplicaOrder order, Runnable answer) {
    switch (order.kind()) {
      case STATUS -> answer.run();
      case TRUST_DISK -> {
        if (!caughtUp) {
          LOG.warn(
              "{} trusts its disk by an operator's order; writes may be lost", settings.name());
          trustDisk.run();
        }
        answer.run();
      }
      case SET_REPLICAS -> {
        if (reign != null && !order.replicas().isEmpty()) {
          reign.setReplicas(Peers.configuration(order.replicas()), () -> env.execute(answer));
        }
      }
    }
  }

  Vitals vitals() {
    boolean working = caughtUp && !failed && !stopping;
    return new Vitals(status(), working && leader != null, working ? role().figures() : List.of());
  }

  private ReplicaStatus status() {
    ReplicaStatus.State state =
        !caughtUp
            ? ReplicaStatus.State.CATCHING_UP
            : reign == null ? ReplicaStatus.State.FOLLOWER : ReplicaStatus.State.LEADER;
    return new ReplicaStatus(
        settings.group(), settings.self(), state, votes.getTerm(), appliedIndex, replicas);
  }

  @Override
  public void disconnected(Address peer) {
    if (caughtUp) {
      guard(() -> role().disconnected(peer));
    }
  }

  @Override
  public long endTurn() {
    return role != null && guard(this::endRoleTurn) ? nextTurnNanos : Long.MAX_VALUE;
  }

  private void endRoleTurn() throws IOException {
    releaseCalls();
    nextTurnNanos = role().endTurn();
    if (reign != null && !handOver.holdsProposals()) {
      long unsynced = Math.max(0, appliedIndex - log.getLastLogIndex());
      nextTurnNanos = Math.min(nextTurnNanos, reign.endTurn(unsynced));
    }
    boolean wasHolding = handOver.holdsCalls();
    nextTurnNanos = Math.min(nextTurnNanos, handOver.endTurn());
    if (wasHolding && !handOver.holdsCalls()) {
      // The hand-over has been called off, so what it held back is due.
      nextTurnNanos = env.clock().nanos();
    } else if (leader == null && !held.isEmpty()) {
      nextTurnNanos = Math.min(nextTurnNanos, electionEndNanos);
    }
  }

  private void releaseCalls() {
    if (!holdsCalls()) {
      held.releaseTo(role());
      if (leaving && (reign == null || replicas.size() == 1)) {
        left.complete(null);
      }
    }
  }

  @Override
  public long appliedIndex() {
    return appliedIndex;
  }

  @Override
  public boolean isSettled() {
    return reign != null && reign.isSettled();
  }

  @Override
  public void announceCommits() {
    Objects.requireNonNull(reign).announceCommits();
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
    if (reign != null) {
      reign.append(entry, attachment);
    }
  }

  @Override
  public void confirm(Runnable then) {
    if (reign != null) {
      reign.confirm(then);
    }
  }

  @Override
  public @Nullable Address leader() {
    return leader;
  }

  @Override
  public List<Address> replicas() {
    return replicas;
  }
}
