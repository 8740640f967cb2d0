package dev.leasehold.internal.shard;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.Routes;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Scan;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The bundled store, as a member sees it. A commit goes whole to the shard of its first key, which
 * brings in the other shards; that key is never locked, so the most contended one should be first.
 */
public final class ShardedStore extends RemoteStore {
  private static final long DOUBT_NANOS = 5 * Timing.SECOND_NANOS;

  private final Routes shards;
  private final Clock clock;
  private final Set<Rpc.Group> ledByOldRelease = new HashSet<>();

  /** The shards that have taken a commit which only a wholly upgraded group takes. */
  private final BitSet upgraded = new BitSet();

  /** Until when some shard is taken to have a replica of 0.3.0 behind an upgraded leader. */
  private long doubtNanos = Long.MIN_VALUE;

  /** Calls through {@code rpc}, whose messages and turns the caller goes on passing to it. */
  public ShardedStore(Rpc rpc, Layout layout) {
    this.shards = new Routes(rpc, layout, Tier.SHARDS);
    this.clock = rpc.clock();
  }

  /** Calls shards that have no coordinator. */
  public ShardedStore(Rpc rpc, List<List<Address>> shards) {
    this(rpc, new Layout("", List.of(), List.of(), shards, Duration.ZERO));
  }

  @Override
  public Call scan(Scan scan, Consumer<Scan.Page> reply) {
    return MergedScan.start(shards, scan, reply);
  }

  @Override
  public Call commit(Commit commit, Consumer<Boolean> reply) {
    if (!CommitForm.needsUpgradedGroup(commit)) {
      return super.commit(commit, reply);
    }
    return super.commit(
        commit,
        landed -> {
          for (Commit.Write write : commit.writes()) {
            int shard = shards.map().groupOf(write.key());
            if (landed) {
              upgraded.set(shard);
            } else if (!upgraded.get(shard)) {
              doubtNanos = clock.nanos() + DOUBT_NANOS;
            }
          }
          reply.accept(landed);
        });
  }

  /** A shard whose leader is upgraded still rejects an erasure until its other replicas are. */
  @Override
  public boolean canErase() {
    if (!ledByOldRelease.isEmpty()) {
      ledByOldRelease.removeIf(shard -> shard.level().has(Level.V0_4));
    }
    boolean doubted = doubtNanos != Long.MIN_VALUE && clock.nanos() < doubtNanos;
    return (ledByOldRelease.isEmpty() && !doubted) || shards.map().version() > 0;
  }

  @Override
  Call call(Key key, Message request, Consumer<Message> reply) {
    Rpc.Group shard = shards.groupOf(key);
    return shards.call(
        key,
        request,
        answer -> {
          // A cluster whose shape has changed has no server of 0.3.0.
          if (shard != null && shards.map().version() == 0 && !shard.level().has(Level.V0_4)) {
            ledByOldRelease.add(shard);
          }
          reply.accept(answer);
        });
  }
}
