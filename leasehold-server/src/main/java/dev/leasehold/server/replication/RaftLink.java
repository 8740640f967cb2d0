package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.log.EntryChecksum;
import dev.leasehold.server.replication.snapshot.SnapshotStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands between a JRaft node and its peers, and lets through only what the {@link RestartRule}
 * allows. It has a thread and a port of its own, so that a busy role delays no heartbeat.
 */
final class RaftLink implements Actor {
  private static final Logger LOG = LoggerFactory.getLogger(RaftLink.class);
  private static final long SYNC_PATIENCE_NANOS = 2000 * Timing.MILLISECOND_NANOS;
  private static final long APPLY_GAP_NANOS = 10 * Timing.MILLISECOND_NANOS;

  final RaftCalls calls;
  final LoopTimers timers;
  final CatchUpMargin margin;
  private final Env env;
  private final Consumer<Address> onRestart;

  /** The nonce of each peer's last poll, which is new at each of its starts. */
  private final Map<Address, Long> pollNonces = new HashMap<>();

  private final ReplicaSettings settings;
  private final NodeImpl raft;
  private final ReplicaDisk folder;
  private final Applier<?> applier;
  private final SnapshotStore snapshots;
  private final Executor background;
  private final Executor raftThread;
  private final RestartRule rule;
  private final CatchUp catchUp;
  private final RoleWatch role;
  private final DelayWatch delays;
  private final Installs installs = new Installs();
  private final FollowerLag lag;

  private @Nullable Rounds pipeline;
  private long applyNanos;
  private long delaysNanos;
  private long expectNanos = Long.MIN_VALUE;

  RaftLink(
      Env env,
      ReplicaSettings settings,
      NodeImpl raft,
      ReplicaDisk folder,
      GroupMemory memory,
      Applier<?> applier,
      SnapshotStore snapshots,
      Executor raftThread,
      Executor roleThread,
      Consumer<Address> onRestart,
      Consumer<Delays> onDelays,
      Executor background) {
    this.onRestart = onRestart;
    this.env = env;
    this.settings = settings;
    this.raft = raft;
    this.folder = folder;
    this.applier = applier;
    this.snapshots = snapshots;
    this.background = background;
    this.raftThread = raftThread;
    this.timers = new LoopTimers(raftThread);
    this.lag = new FollowerLag(applier::setFarBehind);
    this.margin = new CatchUpMargin(env.clock()::nanos, folder::term);
    long now = env.clock().nanos();
    this.rule =
        new RestartRule(settings.self(), settings.replicas(), folder, env.random().nextLong(), now);
    this.role = new RoleWatch(settings.name(), roleThread, applier.entriesApplied::get);
    this.calls =
        new RaftCalls(env, settings.self(), rule, role, this::voters, () -> ReplicaLists.of(raft));
    this.delays =
        new DelayWatch(env, this::voters, raft::isLeader, folder::takeSyncNanos, onDelays);
    this.catchUp = new CatchUp(env, settings, raft, folder, rule, memory, applier);
  }

  /** The JRaft node has loaded its disk. */
  void start(Rounds started) {
    pipeline = started;
    rule.loaded(ReplicaLists.of(raft).get(0));
    catchUp.loaded();
  }

  /**
   * A busy group's followers answer nothing while they sync. So their leader waits longer for them
   * than JRaft would, and a stall that their disks share does not cost an election as well. The
   * same holds after a large round, behind which heartbeats wait on a slow link.
   */
  boolean mayStepDown() {
    long sinceNanos = env.clock().nanos() - SYNC_PATIENCE_NANOS;
    return pipeline == null
        || !pipeline.wasBusySince(sinceNanos)
        || !calls.lease.wasRenewedSince(sinceNanos);
  }

  /** A candidate's round of votes has run out. Returns whether it gives up its term. */
  boolean endRoundOfVotes() {
    return !calls.candidacy.goOn(env.clock().nanos());
  }

  void propose(List<Task> entries) {
    margin.proposed(entries);
    Objects.requireNonNull(pipeline).propose(entries);
  }

  void beginHistory(BeginHistory order) {
    catchUp.override(order);
  }

  /** During a replacement these are the new list, and the lease is not used. */
  private List<Address> voters() {
    return Peers.addresses(raft.getCurrentConf()).stream()
        .filter(peer -> !peer.equals(settings.self()))
        .toList();
  }

  @Override
  public void receive(Address from, Message message) {
    if (message instanceof RaftMessages.Result result) {
      calls.answered(result);
      if (calls.followers.isAnyRefilling() && calls.followers.isRefilling(Peers.replicaAt(from))) {
        applier.snapshots.logIsNeeded(env.clock().nanos());
      }
    } else if (message instanceof RaftMessages.RaftCall call) {
      handle(call.body(), new Answerer(from, call.id(), countsInFull(call.body())));
    } else if (message instanceof DelayMessages.Ping ping) {
      delays.pinged(Peers.replicaAt(from), ping);
    } else if (message instanceof DelayMessages.Echo echo) {
      delays.echoed(Peers.replicaAt(from), echo);
    } else if (message instanceof RaftMessages.Report report) {
      rule.reported(Peers.replicaAt(from), report);
    } else if (message instanceof RaftMessages.Poll poll && pipeline != null) {
      if (!Objects.equals(pollNonces.put(from, poll.nonce()), poll.nonce()) && rule.caughtUp()) {
        onRestart.accept(Peers.replicaAt(from));
      }
      env.send(from, report(poll.nonce()));
    }
  }

  private boolean countsInFull(com.google.protobuf.Message request) {
    return request instanceof RequestVoteRequest vote
        ? rule.countsInFull(RaftCalls.lastOf(vote))
        : rule.caughtUp();
  }

  private RaftMessages.Report report(long nonce) {
    if (folder.isBlank() && !rule.caughtUp()) {
      return new RaftMessages.Report(nonce, false, false, 0, 0, settings.replicas());
    }
    // If the term is the same before and after, a leader has led it throughout.
    long termBefore = folder.term();
    boolean leading = raft.isLeader();
    long lastIndex = raft.getLastLogIndex();
    long term = folder.term();
    List<List<Address>> lists = ReplicaLists.of(raft);
    return new RaftMessages.Report(
        nonce,
        rule.caughtUp(),
        leading && term == termBefore,
        term,
        lastIndex,
        lists.get(0),
        lists.size() == 1 ? List.of() : lists.get(1));
  }

  private void handle(com.google.protobuf.Message request, Answerer answerer) {
    RpcRequestClosure done = new RpcRequestClosure(answerer);
    com.google.protobuf.Message answer = null;
    if (pipeline == null || !rule.polled()) {
      answer = busy("starting");
    } else if (request instanceof AppendEntriesRequest append) {
      pipeline.follow(append.getData().size(), () -> append(append, done));
    } else if (request instanceof RequestVoteRequest vote) {
      answer = vote(vote);
    } else if (request instanceof GetFileRequest file) {
      applier.snapshots.beingCopied(env.clock().nanos());
      calls.followers.copies(Peers.replicaAt(answerer.caller));
      inBackground(done, () -> snapshots.answer(file));
    } else if (request instanceof InstallSnapshotRequest install
        && rule.mayFollow(install.getTerm())) {
      if (installs.begin(answerer.id, install)) {
        inBackground(done, () -> raft.handleInstallSnapshot(install, done));
      }
    } else if (request instanceof TimeoutNowRequest succession
        && rule.caughtUp()
        && !rule.isLeftOutOf(succession.getTerm())) {
      calls.urged(Peers.replicaAt(answerer.caller), succession.getTerm());
      answer = raft.handleTimeoutNowRequest(succession, done);
    } else {
      answer = busy("catching up");
    }
    if (answer != null) {
      done.sendResponse(answer);
    }
  }

  private void append(AppendEntriesRequest request, RpcRequestClosure done) {
    if (rule.isLeftOutOf(request.getTerm())) {
      // It would be of no more use, and yet be ready. Started again, it says that it is not.
      String problem = settings.name() + " was left out: " + CatchUp.OTHER_HISTORY;
      throw new UncheckedIOException(problem, new IOException(problem));
    }
    com.google.protobuf.Message answer;
    if (request.getTerm() < rule.floorTerm()) {
      answer =
          AppendEntriesResponse.newBuilder().setSuccess(false).setTerm(rule.floorTerm()).build();
    } else if (!rule.mayFollow(request.getTerm())) {
      answer = busy("waiting for the right disks");
    } else if (request.getEntriesCount() > 0 && applier.isBacklogged()) {
      // JRaft holds every entry in memory until it is applied.
      answer = busy("applying");
    } else if (!EntryChecksum.areRight(request)) {
      LOG.error(
          "{} refuses the entries after {} from {}: they are not as they were proposed",
          settings.name(),
          request.getPrevLogIndex(),
          request.getServerId());
      answer = busy("an entry arrived damaged");
    } else {
      if (request.getTerm() >= folder.term()) {
        long now = env.clock().nanos();
        calls.promise.heardLeader(request.getTerm(), now);
        lag.heard(request.getCommittedIndex(), raft.getLastAppliedLogIndex(), now);
      }
      answer = raft.handleAppendEntriesRequest(withCommitsGathered(request), done);
    }
    if (answer != null) {
      done.sendResponse(answer);
    }
  }

  /** A follower applies nothing that anyone waits for, so its role need not wake each round. */
  private AppendEntriesRequest withCommitsGathered(AppendEntriesRequest request) {
    long now = env.clock().nanos();
    if (request.getEntriesCount() > 0 && now < applyNanos) {
      return request.toBuilder().setCommittedIndex(0).build();
    }
    applyNanos = now + APPLY_GAP_NANOS;
    return request;
  }

  private com.google.protobuf.Message vote(RequestVoteRequest request) {
    // JRaft's leader can grant a pre-vote against itself, to a follower that wakes from a pause.
    if (!rule.mayVote(request.getTerm(), RaftCalls.lastOf(request))
        || (request.getPreVote() ? raft.isLeader() : isPromised(request))) {
      long term = Math.max(rule.floorTerm(), folder.term());
      return RequestVoteResponse.newBuilder().setGranted(false).setTerm(term).build();
    }
    if (request.getPreVote() && catchUp.isEmpty()) {
      // JRaft would turn down a candidate that is not on its list, and it has no list yet.
      return RequestVoteResponse.newBuilder().setGranted(true).setTerm(folder.term()).build();
    }
    if (request.getPreVote()) {
      // Nor may it go by a list from before a replacement. It still compares the logs, and a
      // candidate whose log is no older, and which is on its own list, has the newer list.
      String listed = raft.getCurrentConf().listPeers().get(0).toString();
      return unlessStanding(
          request, raft.handlePreVoteRequest(request.toBuilder().setServerId(listed).build()));
    }
    calls.lease.forfeit(request.getTerm() - 1);
    com.google.protobuf.Message answer = raft.handleRequestVoteRequest(request);
    if (answer instanceof RequestVoteResponse vote && vote.getGranted()) {
      calls.precedence.voted(env.clock().nanos());
    }
    return answer;
  }

  private com.google.protobuf.Message unlessStanding(
      RequestVoteRequest preVote, com.google.protobuf.Message answer) {
    Address rival = Peers.addresses(List.of(preVote.getServerId())).get(0);
    return answer instanceof RequestVoteResponse grant
            && grant.getGranted()
            && !calls.precedence.mayGrant(rival, RaftCalls.lastOf(preVote), env.clock().nanos())
        ? grant.toBuilder().setGranted(false).build()
        : answer;
  }

  private boolean isPromised(RequestVoteRequest request) {
    return !calls.promise.allowsVote(
        request.getTerm(), RaftCalls.isUrged(request), env.clock().nanos());
  }

  private void inBackground(
      RpcRequestClosure done, Supplier<com.google.protobuf.@Nullable Message> work) {
    background.execute(
        () -> {
          try {
            com.google.protobuf.Message answer = work.get();
            if (answer != null) {
              done.sendResponse(answer);
            }
          } catch (RuntimeException e) {
            LOG.warn("{} could not copy a snapshot", settings.name(), e);
            done.sendResponse(busy(e.toString()));
          }
        });
  }

  private static ErrorResponse busy(String reason) {
    return ErrorResponse.newBuilder()
        .setErrorCode(RaftError.EBUSY.getNumber())
        .setErrorMsg(reason)
        .build();
  }

  @Override
  public void disconnected(Address peer) {
    calls.disconnected(Peers.replicaAt(peer));
  }

  @Override
  public long endTurn() {
    long now = env.clock().nanos();
    role.turn(now);
    if (pipeline == null) {
      return calls.endTurn();
    }
    // A turn that the role takes, to send a round, must not wait for an election's syncs.
    if (!env.inline()) {
      timers.run(now);
      expectVoters(now);
      delaysNanos = delays.endTurn();
    }
    long nextNanos = Math.min(Math.min(catchUp.endTurn(), calls.endTurn()), delaysNanos);
    boolean more = pipeline.endTurn();
    // The round has made calls, which have deadlines.
    return more ? now : Math.min(Math.min(nextNanos, calls.endTurn()), timers.nextNanos());
  }

  /** A follower may never have dialled a replica that came by a replacement. */
  private void expectVoters(long now) {
    if (now >= expectNanos) {
      expectNanos = now + Timing.SECOND_NANOS;
      voters().forEach(voter -> env.expect(Peers.raftAddress(voter)));
    }
  }

  /** Sends the answer to one call, from any thread. */
  private final class Answerer implements RpcContext {
    private final Address caller;
    private final long id;
    private final boolean inFull;

    Answerer(Address caller, long id, boolean inFull) {
      this.caller = caller;
      this.id = id;
      this.inFull = inFull;
    }

    @Override
    public void sendResponse(Object answer) {
      Message result = new RaftMessages.Result(id, inFull, (com.google.protobuf.Message) answer);
      raftThread.execute(
          () -> {
            installs.answered(id);
            env.send(caller, result);
          });
    }

    @Override
    public @Nullable Connection getConnection() {
      return null;
    }

    @Override
    public String getRemoteAddress() {
      return caller.toString();
    }
  }
}
