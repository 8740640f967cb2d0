package dev.leasehold.sim.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.ByteString;
import dev.leasehold.sim.world.World;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One term of leading: it copies the log, commits, confirms itself and changes the replicas. */
final class ModelLeader {
  private static final long HEARTBEAT_NANOS = 100 * World.MILLISECOND;
  private static final int MOST_ENTRIES = 32;

  private final ModelRaft node;
  private final RaftDisk disk;
  private final long term;
  private final long firstIndex;
  private final Map<PeerId, Follower> followers = new LinkedHashMap<>();
  private final Map<Long, Closure> proposals = new HashMap<>();
  private final Queue<Confirmation> confirmations = new ArrayDeque<>();
  private @Nullable Change change;
  private boolean announced;

  /** Counts the confirmations. An answer confirms those from before its request. */
  private long round;

  private record Confirmation(long round, Runnable then) {}

  private record Change(Configuration wanted, Closure done) {}

  ModelLeader(ModelRaft node) {
    this.node = node;
    this.disk = node.disk;
    this.term = disk.term;
    this.firstIndex = disk.lastIndex() + 1;
    logReplicas(node.replicas.getConf(), node.replicas.getOldConf());
  }

  void propose(Task task) {
    disk.log.add(
        new RaftDisk.Entry(term, ByteString.copyFrom(task.getData()), List.of(), List.of()));
    proposals.put(disk.lastIndex(), task.getDone());
  }

  void confirm(Runnable then) {
    confirmations.add(new Confirmation(++round, then));
  }

  boolean isChanging() {
    return change != null || !node.replicas.isStable() || !isListCommitted();
  }

  private boolean isListCommitted() {
    return node.getLastAppliedLogIndex() >= node.replicas.getId().getIndex();
  }

  void change(Configuration wanted, Closure done) {
    if (isChanging()) {
      done.run(new Status(RaftError.EBUSY, "changing"));
    } else {
      change = new Change(wanted, done);
    }
  }

  long endTurn() {
    Set<PeerId> peers = new LinkedHashSet<>(node.peers());
    if (change != null) {
      peers.addAll(change.wanted.getPeers());
      peers.remove(node.getServerId());
    }
    followers.keySet().retainAll(peers);
    peers.forEach(peer -> followers.computeIfAbsent(peer, Follower::new));
    commit();
    while (announced
        && !confirmations.isEmpty()
        && isQuorum(each -> each.answeredRound >= confirmations.element().round)) {
      confirmations.remove().then.run();
    }
    boolean hasQuorum = isQuorum(Follower::isAlive);
    if (isListCommitted()) {
      advanceChange();
    }
    if (!hasQuorum || (isListCommitted() && !node.replicas.contains(node.getServerId()))) {
      node.stepDown(term);
      return node.now();
    }
    return followers.values().stream().mapToLong(Follower::endTurn).min().orElse(Long.MAX_VALUE);
  }

  private void commit() {
    for (long index = disk.lastIndex();
        index >= firstIndex && index > node.getLastAppliedLogIndex();
        index--) {
      long stored = index;
      if (isQuorum(each -> each.matchIndex >= stored)) {
        node.applyUpTo(index, proposals);
      }
    }
    if (!announced && node.getLastAppliedLogIndex() >= firstIndex) {
      announced = true;
      node.machine().onLeaderStart(term);
    }
  }

  /** The new replicas are filled, then both lists are logged, and then the new one alone. */
  private void advanceChange() {
    Configuration present = node.replicas.getConf();
    if (!node.replicas.isStable()) {
      logReplicas(present, new Configuration());
    } else if (change != null) {
      List<Follower> added =
          followers.values().stream().filter(each -> !present.contains(each.peer)).toList();
      if (present.equals(change.wanted) || !added.stream().allMatch(Follower::isAlive)) {
        change.done.run(
            present.equals(change.wanted) ? Status.OK() : new Status(RaftError.ECATCHUP, "silent"));
        change = null;
      } else if (added.stream().allMatch(each -> each.matchIndex > 0)) {
        // SOFAJRaft counts a replica as filled when it lacks a thousand entries or fewer.
        logReplicas(change.wanted, present);
      }
    }
  }

  private void logReplicas(Configuration list, Configuration before) {
    disk.log.add(new RaftDisk.Entry(term, ByteString.EMPTY, list.listPeers(), before.listPeers()));
    node.takeReplicasFromLog();
  }

  private boolean isQuorum(Predicate<Follower> agrees) {
    return node.isQuorum(
        peer ->
            peer.equals(node.getServerId())
                || (followers.containsKey(peer) && agrees.test(followers.get(peer))));
  }

  private final class Follower {
    final PeerId peer;
    long nextIndex = disk.lastIndex();
    long matchIndex;
    long askedRound;
    long answeredRound;
    long heardNanos = node.now();
    long dueNanos = Long.MIN_VALUE;
    boolean waiting;

    Follower(PeerId peer) {
      this.peer = peer;
    }

    boolean isAlive() {
      return node.now() - heardNanos < ModelRaft.LEADER_SILENCE_NANOS;
    }

    long endTurn() {
      if (node.now() >= dueNanos
          || askedRound < round
          || (!waiting && nextIndex <= disk.lastIndex())) {
        dueNanos = node.now() + HEARTBEAT_NANOS;
        waiting = true;
        askedRound = round;
        long asked = round;
        AppendEntriesRequest request = nextEntries();
        node.call(peer, request, answer -> answered(request, asked, answer));
      }
      return dueNanos;
    }

    private AppendEntriesRequest nextEntries() {
      AppendEntriesRequest.Builder request =
          AppendEntriesRequest.newBuilder()
              .setGroupId(node.getGroupId())
              .setServerId(node.getServerId().toString())
              .setPeerId(peer.toString())
              .setTerm(term)
              .setPrevLogIndex(nextIndex - 1)
              .setPrevLogTerm(disk.termAt(nextIndex - 1))
              .setCommittedIndex(node.getLastAppliedLogIndex());
      for (long index = nextIndex;
          index <= disk.lastIndex() && index < nextIndex + MOST_ENTRIES;
          index++) {
        RaftDisk.Entry entry = disk.get(index);
        request.setData(request.getData().concat(entry.data()));
        request.addEntries(
            EntryMeta.newBuilder()
                .setTerm(entry.term())
                .setType(
                    entry.listsReplicas()
                        ? EntryType.ENTRY_TYPE_CONFIGURATION
                        : EntryType.ENTRY_TYPE_DATA)
                .setDataLen(entry.data().size())
                .addAllPeers(entry.peers().stream().map(PeerId::toString).toList())
                .addAllOldPeers(entry.oldPeers().stream().map(PeerId::toString).toList()));
      }
      return request.build();
    }

    private void answered(AppendEntriesRequest request, long asked, Object answer) {
      if (!(answer instanceof AppendEntriesResponse response) || disk.term != term) {
        return;
      }
      if (response.getTerm() > term) {
        node.stepDown(response.getTerm());
        return;
      }
      heardNanos = node.now();
      long before = request.getPrevLogIndex();
      if (response.getSuccess()) {
        answeredRound = Math.max(answeredRound, asked);
        // As in SOFAJRaft, an entry counts as stored even if the follower loses it later.
        matchIndex = Math.max(matchIndex, before + request.getEntriesCount());
      }
      if (before == nextIndex - 1) {
        waiting = false;
        nextIndex =
            response.getSuccess()
                ? nextIndex + request.getEntriesCount()
                : Math.max(1, Math.min(before, response.getLastLogIndex() + 1));
      }
    }
  }
}
