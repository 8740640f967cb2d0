package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.sim.raft.ModelRaft;
import dev.leasehold.sim.raft.RaftDisk;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Replica} is made of, put together around a {@link ModelRaft}. It is in this package
 * because those parts are not public.
 */
public final class SimulatedReplica<T> {
  /** Reads what replicas send each other. */
  public static final Message.Reader RAFT_READER = RaftMessages.READER;

  /** Reads the bodies that a replica takes or sends besides its role's. */
  public static final Message.Reader READER =
      ReplicaOrder.READER.or(ReplicaStatus.READER).or(BeginHistory.READER).or(ServerFacts.READER);

  private static final long CALL_MILLIS = 3000;

  private final ModelRaft raft;
  private final RoleHost<T> host;
  private final Reception reception;
  private final RaftLink link;
  private final Env raftEnv;

  @SuppressWarnings("NullAway") // With no snapshots there is no store of them.
  public SimulatedReplica(
      ReplicaSettings settings,
      RaftDisk stored,
      Env roleEnv,
      Env raftEnv,
      GroupMemory memory,
      Replica.RoleFactory<T> role,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.raftEnv = raftEnv;
    this.raft = new ModelRaft(Peers.id(settings.self()), stored, raftEnv);
    Disk disk = new Disk(stored, raft);
    this.host =
        new RoleHost<>(
            roleEnv, settings, raft, this::propose, this::holdsLease, disk, level -> {}, onFailure);
    this.reception = new Reception(host, memory, this::beginHistory);
    Applier<T> applier =
        new Applier<>(raft, host, new Snapshots(settings.snapshotBytes(), 0), raftEnv, onFailure);
    this.link =
        new RaftLink(
            raftEnv,
            settings,
            raft,
            disk,
            memory,
            applier,
            null,
            raftEnv,
            roleEnv,
            peer -> {},
            host.succession::heard,
            raftEnv);
    try {
      Stage.field(NodeImpl.class, "conf").set(raft, raft.replicas());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("ReplicaLists reads this field", e);
    }
    host.createRole(role);
    raft.start(applier, this::call);
    if (!raft.getCurrentConf().isEmpty()) {
      applier.takeReplicas();
    }
    link.start(new AtOnce(raft));
  }

  public Actor roleActor() {
    return reception;
  }

  public Actor raftActor() {
    return new Actor() {
      @Override
      public void receive(Address from, Message message) {
        link.receive(from, message);
      }

      @Override
      public void disconnected(Address peer) {
        link.disconnected(peer);
      }

      @Override
      public long endTurn() {
        return Math.min(raft.endTurn(), link.endTurn());
      }
    };
  }

  public boolean isReady() {
    return host.serves() && host.leader() != null;
  }

  private void propose(List<Task> entries) {
    raftEnv.execute(() -> link.propose(entries));
  }

  private boolean holdsLease(long term) {
    return link.calls.lease.holds(term);
  }

  private void beginHistory(BeginHistory order) {
    raftEnv.execute(() -> link.beginHistory(order));
  }

  private void call(PeerId peer, com.google.protobuf.Message request, Consumer<Object> answer) {
    InvokeCallback callback =
        new InvokeCallback() {
          @Override
          public void complete(@Nullable Object result, @Nullable Throwable failure) {
            Optional.ofNullable(result).ifPresent(answer);
          }

          @Override
          public Executor executor() {
            return raftEnv;
          }
        };
    link.calls.call(Peers.address(peer.getEndpoint()), request, callback, CALL_MILLIS);
  }

  private record Disk(RaftDisk stored, ModelRaft raft) implements ReplicaDisk {
    @Override
    public long term() {
      return stored.term();
    }

    @Override
    public long lastIndex() {
      return stored.lastIndex();
    }

    @Override
    public long lastEntryTerm() {
      return stored.lastId().getTerm();
    }

    @Override
    public boolean isRefilling() {
      return stored.isRefilling();
    }

    @Override
    public void setRefilling(boolean refilling) {
      stored.setRefilling(refilling);
    }

    @Override
    public void withholdVotes(boolean withheld) {
      raft.withholdVotes(withheld);
    }
  }

  private record AtOnce(ModelRaft raft) implements Rounds {
    @Override
    public void propose(List<Task> entries) {
      entries.forEach(raft::apply);
    }

    @Override
    public void follow(int bytes, Runnable append) {
      append.run();
    }

    @Override
    public boolean wasBusySince(long nanos) {
      return false;
    }

    @Override
    public boolean endTurn() {
      return false;
    }
  }
}
