package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.replication.snapshot.SnapshotStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes what JRaft decides to the role's thread, in order. */
final class Applier<T> extends StateMachineAdapter {
  /** The most bytes of entries that wait for the role's thread. */
  private static final int BACKLOG_BYTES = 32 << 20;

  /** The most bytes in one task, so that a replica that is catching up still takes turns. */
  private static final int BATCH_BYTES = 1 << 20;

  /** What an entry costs beyond its data, on the heap and in the log. */
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  final Snapshots snapshots;
  final AtomicLong entriesApplied = new AtomicLong();
  private final NodeImpl raft;
  private final RoleHost<T> host;
  private final Executor background;
  private final Consumer<Throwable> onFailure;
  private final Room backlog = new Room();
  private final Effort effort = new Effort();
  private final Pace pace;
  private volatile boolean pausing;
  private volatile long loadedIndex = -1;

  /** The bytes that may yet be passed to the role's thread. */
  private static final class Room extends Semaphore {
    private static final long serialVersionUID = 1;

    Room() {
      super(BACKLOG_BYTES);
    }

    /** A step must not wait, and its entries are in memory anyway, so it may overdraw. */
    void take(int bytes) {
      if (Pipeline.isInStep()) {
        reducePermits(bytes);
      } else {
        acquireUninterruptibly(bytes);
      }
    }
  }

  private record Committed(long index, byte[] entry, @Nullable Closure proposal) {}

  Applier(
      NodeImpl raft,
      RoleHost<T> host,
      Snapshots snapshots,
      Executor background,
      Consumer<Throwable> onFailure) {
    this.raft = raft;
    this.host = host;
    this.snapshots = snapshots;
    this.background = background;
    this.onFailure = onFailure;
    this.pace = new Pace(host::bytesPerSecond, host.env.clock()::nanos);
  }

  boolean isBacklogged() {
    return pausing
        || backlog.hasQueuedThreads()
        || BACKLOG_BYTES - backlog.availablePermits() > effort.backlogBytes();
  }

  boolean hasRoom() {
    return backlog.availablePermits() >= BACKLOG_BYTES / 2 && !pace.isAhead();
  }

  void caughtUp() {
    // JRaft counts a copied snapshot as applied before it takes that snapshot's list.
    if (raft.getLastAppliedLogIndex() != loadedIndex) {
      takeReplicas();
    }
    onRoleThread(host::caughtUp);
  }

  void setFarBehind(boolean farBehind) {
    onRoleThread(() -> host.setFarBehind(farBehind));
  }

  void leaveOut(List<Address> absent) {
    onRoleThread(() -> host.groupLevel.leaveOut(absent));
  }

  void setFounder(boolean founder) {
    onRoleThread(() -> host.lossWatch.setFounder(founder));
  }

  @Override
  public void onApply(Iterator entries) {
    while (entries.hasNext()) {
      List<Committed> batch = new ArrayList<>();
      int bytes = 0;
      long mostBytes = Math.min(BATCH_BYTES, effort.backlogBytes() / 16);
      for (; entries.hasNext() && bytes < mostBytes; entries.next()) {
        byte[] entry = bytesOf(entries.getData());
        batch.add(new Committed(entries.getIndex(), entry, entries.done()));
        bytes += entry.length + ENTRY_OVERHEAD_BYTES;
      }
      int batchBytes = bytes;
      int permits = Math.min(bytes, BACKLOG_BYTES);
      keepPace(bytes);
      backlog.take(permits);
      host.env.execute(
          () -> {
            long startNanos = host.env.clock().nanos();
            host.guard(() -> batch.forEach(this::apply));
            long tookNanos = host.env.clock().nanos() - startNanos;
            effort.add(batchBytes, tookNanos);
            snapshots.took(tookNanos);
            backlog.release(permits);
          });
      if (snapshots.isDueAfter(
          bytes,
          host.role().hasIncrementalSnapshots(),
          host.role().wantsSnapshot(),
          host.env.clock().nanos())) {
        background.execute(() -> raft.snapshot(status -> snapshots.answered()));
      }
    }
  }

  private void apply(Committed committed) {
    host.apply(committed.index, committed.entry, committed.proposal);
    entriesApplied.incrementAndGet();
  }

  /** Waits here, so that the role's thread goes on answering reads. A step leaves it for later. */
  private void keepPace(int bytes) {
    while (!Pipeline.isInStep() && pace.isAhead()) {
      pausing = true;
      LockSupport.parkNanos(Timing.MILLISECOND_NANOS);
    }
    pausing = false;
    pace.spend(bytes);
  }

  private static byte[] bytesOf(ByteBuffer data) {
    if (data.hasArray() && data.arrayOffset() == 0 && data.array().length == data.remaining()) {
      return data.array();
    }
    byte[] bytes = new byte[data.remaining()];
    data.get(data.position(), bytes);
    return bytes;
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    Snapshots.Kind kind = snapshots.begin(host.env.clock().nanos());
    if (kind == Snapshots.Kind.NONE) {
      background.execute(
          () -> done.run(new Status(RaftError.EBUSY, "a follower is being refilled")));
      return;
    }
    captureThen(
        snapshot -> {
          try {
            snapshots.write(Objects.requireNonNull(snapshot), writer);
            done.run(kind == Snapshots.Kind.EARLY ? SnapshotStore.keptWithLog() : Status.OK());
          } catch (IOException | RuntimeException e) {
            onFailure.accept(e);
            done.run(new Status(-1, "no snapshot"));
          }
        });
  }

  /** Passes null if the role has failed, so that JRaft never waits for ever. */
  private void captureThen(Consumer<Role.@Nullable Snapshot> write) {
    host.env.execute(
        () -> {
          AtomicReference<Role.@Nullable Snapshot> captured = new AtomicReference<>();
          host.guard(() -> captured.set(host.snapshot()));
          background.execute(() -> write.accept(captured.get()));
        });
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    // JRaft never closes the reader of a copy, which would keep it on the disk.
    try (reader) {
      Path folder = snapshots.open(reader);
      SnapshotMeta meta = reader.load();
      // JRaft tells of no replicas if the snapshot is from the middle of a change, nor at its end.
      List<Address> replicas = Peers.addresses(meta.getPeersList());
      loadedIndex = meta.getLastIncludedIndex();
      RoleHost.Step restore =
          () -> {
            host.setReplicas(replicas);
            host.restore(meta.getLastIncludedIndex(), folder);
          };
      return CompletableFuture.supplyAsync(() -> host.guard(restore), host.env).join();
    } catch (IOException | RuntimeException e) {
      onFailure.accept(e);
      return false;
    }
  }

  @Override
  public void onLeaderStart(long term) {
    takeReplicas();
    onRoleThread(() -> host.startedLeading(term));
  }

  @Override
  public void onLeaderStop(Status reason) {
    onRoleThread(host::stoppedLeading);
  }

  @Override
  public void onStartFollowing(LeaderChangeContext change) {
    Address leader = Peers.address(change.getLeaderId().getEndpoint());
    onRoleThread(() -> host.follow(leader));
  }

  @Override
  public void onStopFollowing(LeaderChangeContext change) {
    onRoleThread(() -> host.follow(null));
  }

  @Override
  public void onConfigurationCommitted(Configuration configuration) {
    List<Address> replicas = Peers.addresses(configuration);
    onRoleThread(() -> host.setReplicas(replicas));
  }

  /**
   * JRaft reports only a list that came by a replacement, and not one from a {@link BeginHistory}.
   * So its own is taken too, at the moments when that is the group's.
   */
  void takeReplicas() {
    onConfigurationCommitted(raft.getCurrentConf());
  }

  @Override
  public void onError(RaftException error) {
    onFailure.accept(new IOException("Raft failed: " + error.getStatus(), error));
  }

  private void onRoleThread(RoleHost.Step step) {
    host.env.execute(() -> host.guard(step));
  }
}
