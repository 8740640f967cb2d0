package dev.leasehold.internal.placement;

import dev.leasehold.internal.key.StorePace;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Holds back a move that only reads have earned until the key's shard answers. Reads do not show
 * that the shard is down, and the heir could not load a key which this member can still serve.
 */
final class ShardProbes {
  private final Context context;
  private final StorePace pace;
  private final Map<Integer, Probe> out = new HashMap<>();

  ShardProbes(Context context, StorePace pace) {
    this.context = context;
    this.pace = pace;
  }

  /** Makes a move now, or once the shard has answered. If that is slow, the move is dropped. */
  void whenAnswering(Key key, Runnable move) {
    int shard = context.shards.of(key);
    if (pace.heardSince(shard, context.now() - Tuning.SHARD_HEARD_NANOS)) {
      move.run();
    } else {
      out.computeIfAbsent(shard, unused -> new Probe(shard, key)).moves.put(key, move);
    }
  }

  private final class Probe extends Timer {
    final Map<Key, Runnable> moves = new LinkedHashMap<>();
    private final int shard;
    private final Call read;

    Probe(int shard, Key key) {
      this.shard = shard;
      read = context.store().read(key, unused -> answered());
      context.timers.set(this, context.now() + Tuning.SLOW_SERVER_NANOS);
    }

    private void answered() {
      if (!context.isAbandoned()) {
        context.timers.cancel(this);
        out.remove(shard);
        pace.heard(shard);
        moves.values().forEach(Runnable::run);
      }
    }

    @Override
    protected void due(long nowNanos) {
      read.cancel();
      out.remove(shard);
    }
  }
}
