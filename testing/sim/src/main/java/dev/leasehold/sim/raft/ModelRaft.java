package dev.leasehold.sim.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.StateMachine;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import com.alipay.sofa.jraft.rpc.RaftClientService;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosure;
import com.alipay.sofa.jraft.rpc.impl.core.DefaultRaftClientService;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.member.Invariant;
import dev.leasehold.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node: its elections, its side of a leader's appends, and what it tells its state machine. */
public final class ModelRaft extends NodeImpl {
  static final long LEADER_SILENCE_NANOS = 600 * World.MILLISECOND;

  final RaftDisk disk;
  final Env env;
  final ConfigurationEntry replicas = new ConfigurationEntry();
  private @Nullable StateMachine machine;
  private Transport transport = (peer, request, answer) -> {};
  private @Nullable ModelLeader leading;
  private @Nullable PeerId leader;
  private boolean candidate;
  private boolean votesWithheld;
  private long heardNanos;
  private long alarmNanos;
  private long appliedIndex;

  /** Calls a peer. A call that fails gets no answer. */
  public interface Transport {
    void call(PeerId peer, Message request, Consumer<Object> answer);
  }

  public ModelRaft(PeerId self, RaftDisk disk, Env env) {
    super("model", self);
    this.disk = disk;
    this.env = env;
    this.heardNanos = now();
    takeReplicasFromLog();
  }

  public void start(StateMachine stateMachine, Transport calls) {
    machine = stateMachine;
    transport = calls;
  }

  /** Returns the lists of replicas, which change in place. */
  public ConfigurationEntry replicas() {
    return replicas;
  }

  public void withholdVotes(boolean withheld) {
    votesWithheld = withheld;
  }

  /** Does what is due, and returns when to call it again. */
  public long endTurn() {
    if (leading != null) {
      return leading.endTurn();
    }
    if (now() >= alarmNanos) {
      setAlarm(50, 150);
      if (candidate) {
        stepDown(disk.term);
        askForVotes(true);
      } else if (!hearsLeader()) {
        follow(null);
        askForVotes(true);
      }
    }
    return leading == null ? alarmNanos : now();
  }

  private void setAlarm(long leastMillis, long mostMillis) {
    alarmNanos = now() + env.random().nextLong(leastMillis, mostMillis) * World.MILLISECOND;
  }

  private boolean hearsLeader() {
    return now() - heardNanos < LEADER_SILENCE_NANOS;
  }

  private void askForVotes(boolean trial) {
    if (!replicas.contains(getServerId()) || (!trial && votesWithheld)) {
      return;
    }
    if (!trial) {
      stepDown(disk.term + 1);
      disk.vote = getServerId();
      candidate = true;
      setAlarm(300, 500);
    }
    RequestVoteRequest.Builder request =
        RequestVoteRequest.newBuilder()
            .setGroupId(getGroupId())
            .setServerId(getServerId().toString())
            .setPreVote(trial)
            .setTerm(trial ? disk.term + 1 : disk.term)
            .setLastLogIndex(disk.lastIndex())
            .setLastLogTerm(disk.lastId().getTerm());
    Ballot ballot = new Ballot(trial);
    for (PeerId peer : peers()) {
      call(
          peer,
          request.setPeerId(peer.toString()).build(),
          answer -> ballot.answered(peer, answer));
    }
    ballot.count(getServerId());
  }

  private final class Ballot {
    final long term = disk.term;
    final Set<PeerId> voters = new HashSet<>();
    final boolean trial;

    Ballot(boolean trial) {
      this.trial = trial;
    }

    void answered(PeerId peer, Object answer) {
      if (answer instanceof RequestVoteResponse vote
          && disk.term == term
          && leading == null
          && candidate != trial) {
        if (vote.getTerm() > term) {
          stepDown(vote.getTerm());
        } else if (vote.getGranted()) {
          count(peer);
        }
      }
    }

    void count(PeerId voter) {
      voters.add(voter);
      if (isQuorum(voters::contains) && trial) {
        askForVotes(false);
      } else if (isQuorum(voters::contains)) {
        candidate = false;
        leader = getServerId();
        leading = new ModelLeader(ModelRaft.this);
      }
    }
  }

  void stepDown(long term) {
    if (leading != null) {
      leading = null;
      leader = null;
      machine().onLeaderStop(Status.OK());
    }
    follow(null);
    candidate = false;
    heardNanos = now();
    if (term > disk.term) {
      disk.term = term;
      disk.vote = null;
    }
  }

  private void follow(@Nullable PeerId next) {
    if (leader == null && next != null) {
      machine().onStartFollowing(new LeaderChangeContext(next, disk.term, Status.OK()));
    } else if (leader != null && next == null) {
      machine().onStopFollowing(new LeaderChangeContext(leader, disk.term, Status.OK()));
    }
    leader = next;
  }

  @Override
  public Message handlePreVoteRequest(RequestVoteRequest request) {
    return vote(
        (leader == null || !hearsLeader())
            && request.getTerm() >= disk.term
            && isUpToDate(request));
  }

  @Override
  public Message handleRequestVoteRequest(RequestVoteRequest request) {
    PeerId asker = PeerId.parsePeer(request.getServerId());
    if (request.getTerm() > disk.term) {
      stepDown(request.getTerm());
    }
    boolean present = request.getTerm() == disk.term;
    if (present && isUpToDate(request) && disk.vote == null && !votesWithheld) {
      stepDown(disk.term);
      disk.vote = asker;
    }
    return vote(present && asker.equals(disk.vote));
  }

  private boolean isUpToDate(RequestVoteRequest request) {
    return new LogId(request.getLastLogIndex(), request.getLastLogTerm()).compareTo(disk.lastId())
        >= 0;
  }

  private Message vote(boolean granted) {
    return RequestVoteResponse.newBuilder().setTerm(disk.term).setGranted(granted).build();
  }

  /** A hand-over is all that asks for this. It reads no answer. */
  @Override
  public RaftClientService getRpcService() {
    return new DefaultRaftClientService(null, null) {
      @Override
      public Future<Message> timeoutNow(
          Endpoint peer,
          TimeoutNowRequest request,
          int timeoutMillis,
          RpcResponseClosure<TimeoutNowResponse> done) {
        env.execute(() -> call(PeerId.parsePeer(request.getPeerId()), request, answer -> {}));
        return new CompletableFuture<>();
      }
    };
  }

  @Override
  public Message handleTimeoutNowRequest(TimeoutNowRequest request, RpcRequestClosure done) {
    boolean stands = request.getTerm() == disk.term && leading == null && !candidate;
    if (stands) {
      askForVotes(false);
    } else if (request.getTerm() > disk.term) {
      stepDown(request.getTerm());
    }
    return TimeoutNowResponse.newBuilder().setTerm(disk.term).setSuccess(stands).build();
  }

  @Override
  public Message handleAppendEntriesRequest(AppendEntriesRequest request, RpcRequestClosure done) {
    boolean taken = request.getTerm() >= disk.term && take(request);
    return AppendEntriesResponse.newBuilder()
        .setSuccess(taken)
        .setTerm(disk.term)
        .setLastLogIndex(disk.lastIndex())
        .build();
  }

  private boolean take(AppendEntriesRequest request) {
    PeerId sender = PeerId.parsePeer(request.getServerId());
    if (request.getTerm() > disk.term || leader == null) {
      stepDown(request.getTerm());
      follow(sender);
    }
    Invariant.check(sender.equals(leader), "a term has one leader");
    heardNanos = now();
    long index = request.getPrevLogIndex();
    if (disk.termAt(index) != request.getPrevLogTerm()) {
      return false;
    }
    int offset = 0;
    for (EntryMeta meta : request.getEntriesList()) {
      int end = offset + Math.toIntExact(meta.getDataLen());
      if (disk.termAt(++index) != meta.getTerm()) {
        Invariant.check(index > appliedIndex, "no committed entry is overwritten");
        disk.log.subList(Math.toIntExact(index - 1), disk.log.size()).clear();
        disk.log.add(
            new RaftDisk.Entry(
                meta.getTerm(),
                request.getData().substring(offset, end),
                parse(meta.getPeersList()),
                parse(meta.getOldPeersList())));
      }
      offset = end;
    }
    if (request.getEntriesCount() > 0) {
      takeReplicasFromLog();
    }
    applyUpTo(Math.min(index, request.getCommittedIndex()), Map.of());
    return true;
  }

  private static List<PeerId> parse(List<String> names) {
    return names.stream().map(PeerId::parsePeer).toList();
  }

  /** A list that {@link #resetPeers} gave lasts until the log has another than it had then. */
  void takeReplicasFromLog() {
    long index = disk.lastIndex();
    while (index > 0 && !disk.get(index).listsReplicas()) {
      index--;
    }
    LogId id = new LogId(index, disk.termAt(index));
    if (index > 0 && !id.equals(replicas.getId())) {
      replicas.setId(id);
      replicas.setConf(new Configuration(disk.get(index).peers()));
      replicas.setOldConf(new Configuration(disk.get(index).oldPeers()));
    }
  }

  void applyUpTo(long committedIndex, Map<Long, Closure> proposals) {
    while (appliedIndex < committedIndex) {
      RaftDisk.Entry entry = disk.get(++appliedIndex);
      if (!entry.listsReplicas()) {
        machine().onApply(new OneEntry(appliedIndex, entry, proposals.get(appliedIndex)));
      } else if (!entry.oldPeers().isEmpty()) {
        // As in SOFAJRaft, only the entry that begins a change is reported.
        machine().onConfigurationCommitted(new Configuration(entry.peers()));
      }
    }
  }

  @Override
  public Status resetPeers(Configuration wanted) {
    if (leading != null && leading.isChanging()) {
      return new Status(RaftError.EBUSY, "changing");
    }
    if (!replicas.getConf().equals(wanted)) {
      replicas.setConf(wanted);
      replicas.setOldConf(new Configuration());
      stepDown(disk.term + 1);
    }
    return Status.OK();
  }

  @Override
  public void apply(Task task) {
    if (leading != null && task.getExpectedTerm() == disk.term) {
      leading.propose(task);
    }
  }

  @Override
  public void readIndex(ReadOnlyOption option, byte[] context, ReadIndexClosure done) {
    whileLeading(term -> term.confirm(() -> done.run(Status.OK(), appliedIndex, context)));
  }

  @Override
  public void changePeers(Configuration wanted, Closure done) {
    whileLeading(term -> term.change(wanted, done));
  }

  private void whileLeading(Consumer<ModelLeader> work) {
    ModelLeader term = leading;
    env.execute(
        () -> {
          if (term != null && term.equals(leading)) {
            work.accept(term);
          }
        });
  }

  @Override
  public boolean isLeader() {
    return leading != null;
  }

  @Override
  public boolean isLeader(boolean blocking) {
    return isLeader();
  }

  @Override
  public @Nullable PeerId getLeaderId() {
    return leader;
  }

  @Override
  public Configuration getCurrentConf() {
    return replicas.getConf().copy();
  }

  @Override
  public long getLastLogIndex() {
    return disk.lastIndex();
  }

  @Override
  public long getLastAppliedLogIndex() {
    return appliedIndex;
  }

  /** Returns the other replicas of both lists. */
  List<PeerId> peers() {
    return Stream.concat(
            replicas.getConf().getPeers().stream(), replicas.getOldConf().getPeers().stream())
        .distinct()
        .filter(peer -> !peer.equals(getServerId()))
        .toList();
  }

  boolean isQuorum(Predicate<PeerId> agrees) {
    return isMajority(replicas.getConf(), agrees)
        && (replicas.isStable() || isMajority(replicas.getOldConf(), agrees));
  }

  private static boolean isMajority(Configuration list, Predicate<PeerId> agrees) {
    return list.getPeers().stream().filter(agrees).count() > list.size() / 2;
  }

  void call(PeerId peer, Message request, Consumer<Object> answer) {
    transport.call(peer, request, answer);
  }

  long now() {
    return env.clock().nanos();
  }

  StateMachine machine() {
    return Objects.requireNonNull(machine);
  }
}
