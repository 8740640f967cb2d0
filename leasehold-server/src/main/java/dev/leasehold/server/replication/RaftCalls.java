package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.error.InvokeTimeoutException;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.Message;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** JRaft's calls to its peers that await an answer. It runs on the replica's Raft thread. */
final class RaftCalls {
  private static final long REPEAT_NANOS =
      RaftSetup.REPEAT_INSTALL_MILLIS * Timing.MILLISECOND_NANOS;

  /** Stands in a request for a vote, in place of a name that no replica compares. */
  private static final String URGED = "urged-by-the-leader";

  final LeaderLease lease;
  final VotePromise promise;
  final Precedence precedence;
  final Candidacy candidacy = new Candidacy();
  final FollowerLogs followers = new FollowerLogs();

  private final Env env;
  private final RestartRule rule;
  private final RoleWatch role;
  private final Supplier<List<List<Address>>> lists;
  private final Map<Long, Waiting> waiting = new LinkedHashMap<>();
  private @Nullable Round round;
  private long lastId;
  private long urgedInTerm = -1;
  private long sweepNanos = Long.MAX_VALUE;

  private record Waiting(
      Address peer,
      InvokeCallback callback,
      RaftMessages.RaftCall sent,
      long deadlineNanos,
      LeaderLease.@Nullable Sent append,
      @Nullable Election<Runnable> election) {
    /** Appends go on at once, which saves a wake-up for each. The others may wait for a disk. */
    void end(@Nullable Message answer, @Nullable Throwable failure) {
      if (sent.body() instanceof AppendEntriesRequest) {
        Pipeline.step(() -> callback.complete(answer, failure));
      } else {
        callback.executor().execute(() -> callback.complete(answer, failure));
      }
    }
  }

  private record Round(
      long term, boolean preVote, Set<Address> asked, Election<Runnable> election) {}

  /** The lease counts the other {@code voters}, and an election the {@link ReplicaLists}. */
  RaftCalls(
      Env env,
      Address self,
      RestartRule rule,
      RoleWatch role,
      Supplier<List<Address>> voters,
      Supplier<List<List<Address>>> lists) {
    this.env = env;
    this.rule = rule;
    this.role = role;
    this.lists = lists;
    this.precedence = new Precedence(self);
    this.lastId = env.random().nextLong();
    this.lease = new LeaderLease(env.clock(), voters);
    this.promise = new VotePromise(env.clock().nanos());
  }

  /** The leader of a term has asked this replica to stand for the next. */
  void urged(Address leader, long term) {
    urgedInTerm = term;
    candidacy.urgedBy(leader, env.clock().nanos());
  }

  static boolean isUrged(RequestVoteRequest vote) {
    return vote.getGroupId().equals(URGED);
  }

  static LogPosition lastOf(RequestVoteRequest vote) {
    return new LogPosition(vote.getLastLogTerm(), vote.getLastLogIndex());
  }

  void call(Address peer, Message request, InvokeCallback callback, long timeoutMillis) {
    long now = env.clock().nanos();
    Election<Runnable> election = null;
    LeaderLease.Sent append = null;
    Message body = request;
    if (request instanceof RequestVoteRequest vote) {
      // A pre-vote at or below the floor may go out: its answers raise this replica's term.
      LogPosition last = lastOf(vote);
      boolean urged = vote.getTerm() == urgedInTerm + 1;
      boolean mayAsk =
          vote.getPreVote()
              ? rule.mayElect(last)
              : rule.mayVote(vote.getTerm(), last)
                  && promise.allowsVote(vote.getTerm(), urged, now);
      if (!mayAsk) {
        candidacy.settled(peer);
        return;
      }
      if (vote.getPreVote()) {
        precedence.asks(last, now);
        candidacy.canvasses(peer);
      } else {
        candidacy.asked(peer, () -> call(peer, request, callback, timeoutMillis));
      }
      body = urged ? vote.toBuilder().setGroupId(URGED).build() : vote;
      election = electionOf(vote, peer, now);
    } else if (request instanceof AppendEntriesRequest entries) {
      append = lease.sending(entries.getTerm());
    } else if (request instanceof TimeoutNowRequest urging) {
      lease.forfeit(urging.getTerm());
    }
    long deadlineNanos = now + timeoutMillis * Timing.MILLISECOND_NANOS;
    Waiting call =
        new Waiting(
            peer,
            callback,
            RaftMessages.RaftCall.of(++lastId, body),
            deadlineNanos,
            append,
            election);
    if (request instanceof ReadIndexRequest) {
      // JRaft would have the new leader confirm a read for a replica that has stopped leading.
      call.end(null, new RemotingException("not the leader"));
      return;
    }
    send(call);
  }

  private void send(Waiting call) {
    waiting.put(call.sent.id(), call);
    sweepNanos = Math.min(sweepNanos, call.deadlineNanos);
    // Without its heartbeats the others elect a leader, and without its requests it wins no vote.
    if (!role.isStuck()) {
      env.send(Peers.raftAddress(call.peer), call.sent);
    }
  }

  private Election<Runnable> electionOf(RequestVoteRequest vote, Address peer, long now) {
    if (round == null
        || round.term != vote.getTerm()
        || round.preVote != vote.getPreVote()
        || round.asked.contains(peer)) {
      Election<Runnable> election = rule.election(lists.get(), now);
      round = new Round(vote.getTerm(), vote.getPreVote(), new HashSet<>(), election);
    }
    round.asked.add(peer);
    return round.election;
  }

  void answered(RaftMessages.Result result) {
    Waiting call = waiting.remove(result.id());
    if (call == null) {
      return;
    }
    if (rule.isLeftOutOf(termOf(result.body()))) {
      // JRaft would take up the term, and then nothing would tell this log from that history's.
      call.end(null, new RemotingException("of another history"));
      return;
    }
    if (call.append != null
        && result.body() instanceof AppendEntriesResponse response
        && response.getSuccess()) {
      lease.accepted(call.peer, call.append);
      followers.accepted(call.peer, (AppendEntriesRequest) call.sent.body());
    }
    Runnable deliver = () -> call.end(result.body(), null);
    if (call.election == null) {
      deliver.run();
      return;
    }
    long now = env.clock().nanos();
    boolean preVote = ((RequestVoteRequest) call.sent.body()).getPreVote();
    boolean granted = result.body() instanceof RequestVoteResponse vote && vote.getGranted();
    if (preVote && granted) {
      candidacy.encouragedBy(call.peer, now);
    } else if (!preVote && call.election.isOpen(now)) {
      candidacy.settled(call.peer);
    }
    if (!granted) {
      deliver.run();
      return;
    }
    List<Runnable> grants = call.election.granted(call.peer, result.inFull(), deliver, now);
    if (!grants.isEmpty() && (!preVote || precedence.mayStand(now))) {
      grants.forEach(Runnable::run);
    }
  }

  private static long termOf(Message answer) {
    if (answer instanceof AppendEntriesResponse appended) {
      return appended.getTerm();
    } else if (answer instanceof RequestVoteResponse vote) {
      return vote.getTerm();
    } else if (answer instanceof InstallSnapshotResponse installed) {
      return installed.getTerm();
    }
    return answer instanceof TimeoutNowResponse urged ? urged.getTerm() : 0;
  }

  void disconnected(Address peer) {
    candidacy.settled(peer);
    fail(call -> call.peer.equals(peer), () -> new RemotingException("disconnected"));
  }

  /** Fails the calls that are overdue, and returns when to look again. */
  long endTurn() {
    long now = env.clock().nanos();
    if (now >= sweepNanos) {
      // A copy may take any time, so its request is repeated in case it or its answer was lost.
      waiting.values().stream()
          .filter(
              call ->
                  now >= call.deadlineNanos && call.sent.body() instanceof InstallSnapshotRequest)
          .toList()
          .forEach(
              call ->
                  send(
                      new Waiting(
                          call.peer, call.callback, call.sent, now + REPEAT_NANOS, null, null)));
      fail(call -> now >= call.deadlineNanos, InvokeTimeoutException::new);
      sweepNanos =
          waiting.values().stream().mapToLong(Waiting::deadlineNanos).min().orElse(Long.MAX_VALUE);
    }
    return sweepNanos;
  }

  private void fail(Predicate<Waiting> which, Supplier<Throwable> reason) {
    List<Waiting> failed = waiting.values().stream().filter(which).toList();
    waiting.values().removeIf(which);
    failed.forEach(call -> call.end(null, reason.get()));
  }
}
