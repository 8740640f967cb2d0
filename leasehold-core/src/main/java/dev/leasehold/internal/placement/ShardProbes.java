package dev.leasehold.internal.placement;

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
  private final Map<Integer, Probe> out = new HashMap<>();

  ShardProbes(Context context) {
    this.context = context;
  }

  /** Makes a move now, or once the shard has answered. If that is slow, the move is dropped. */
  void whenAnswering(Key key, Runnable move) {
    int shard = context.shards.of(key);
    if (context.reach.heardSince(shard, context.now() - Tuning.SHARD_HEARD_NANOS)) {
      move.run();
    } else {
      out.computeIfAbsent(shard, unused -> new Probe(shard)).moves.put(key, move);
    }
  }

  private final class Probe extends Timer {
    final Map<Key, Runnable> moves = new LinkedHashMap<>();
    private final int shard;
    private final Call read;

    Probe(int shard) {
      this.shard = shard;
      read = context.reach.whenHeard(shard, this::answered);
      context.timers.set(this, context.now() + Tuning.SLOW_SERVER_NANOS);
    }

    private void answered() {
      context.timers.cancel(this);
      out.remove(shard);
      // The answer may be one that a key is in the middle of taking.
      context.timers.set(Timer.of(unused -> moves.values().forEach(Runnable::run)), context.now());
    }

    @Override
    protected void due(long nowNanos) {
      read.cancel();
      out.remove(shard);
    }
  }
}
