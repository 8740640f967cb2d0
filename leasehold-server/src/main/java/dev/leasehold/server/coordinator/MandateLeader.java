package dev.leasehold.server.coordinator;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.server.coordinator.Mandate.Stage;
import dev.leasehold.server.coordinator.Mandate.State;
import dev.leasehold.server.fence.FenceMessages.Fence;
import dev.leasehold.server.fence.FenceMessages.FenceIs;
import dev.leasehold.server.fence.Generation;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of obtaining and keeping the {@link Mandate}. Each stage is logged before a shard hears
 * of it, so the next leader goes on from there.
 */
final class MandateLeader {
  /** A predecessor that was left running renews leases until it next asks a shard. */
  static final long EARLIER_LEASES_NANOS =
      Timing.surelyAfter(Timing.REBUILD_GAP_NANOS + 2 * ShardFences.ASK_GAP_NANOS);

  private static final long EXPLAIN_GAP_NANOS = 5 * Timing.SECOND_NANOS;
  private static final long NEVER = Long.MAX_VALUE;
  private static final Logger LOG = LoggerFactory.getLogger(MandateLeader.class);

  private final Mandate mandate;
  private final LeasePart.Context context;
  final ShardFences shards;
  private final Consumer<RangeMap> heardMap;
  private boolean logging;
  private long grantNanos = NEVER;
  private long explainNanos;

  MandateLeader(Mandate mandate, Rpc rpc, Consumer<RangeMap> heardMap) {
    this.mandate = mandate;
    this.context = mandate.context;
    this.shards = new ShardFences(mandate, rpc);
    this.heardMap = heardMap;
    this.explainNanos = rpc.now() + EXPLAIN_GAP_NANOS;
  }

  /** Does what is due, and returns when to call it again. */
  long endTurn() {
    long now = context.env().clock().nanos();
    long askNanos = mandate.hasShards ? shards.run(now) : NEVER;
    Stage stage = mandate.state().stage();
    if (mandate.hasShards && !mandate.isHeld()) {
      // The cluster file may be from before a shard was added or removed.
      heardMap.accept(shards.map());
    }
    if (shards.anyMatch(this::supersedes)) {
      enter(Stage.SUPERSEDED);
    } else if (mandate.mayHaveUnfencedSuccessor()) {
      explain(now, "the coordinators run on the folders of their last rebuild, or are rebuilt");
    } else if (stage == Stage.NONE) {
      begin(now);
    } else if (stage == Stage.FENCING || stage == Stage.UPGRADING) {
      finish(stage, now);
    }
    return Math.min(askNanos, grantNanos > now ? grantNanos : NEVER);
  }

  /**
   * One that loses the race for a generation does not try the next, or the folders of an abandoned
   * rebuild would take the store from the coordinator that serves. One that has served before any
   * shard had a fence can only find a successor's there.
   */
  private boolean supersedes(FenceIs shard) {
    State own = mandate.state();
    if (shard.fence().equals(own.fence()) || shard.fence().equals(Fence.NONE)) {
      return false;
    }
    return switch (own.stage()) {
      case NONE, UPGRADING -> mandate.hasHadMembers();
      case FENCING, GRANTED, SUPERSEDED -> shard.fence().generation() >= own.fence().generation();
    };
  }

  private void begin(long now) {
    if (mandate.isHeld()) {
      choose(mandate.hasShards ? Stage.UPGRADING : Stage.GRANTED, mandate.generation());
      return;
    }
    List<Integer> silent = shards.notYet(shard -> true);
    int generation = Math.max(mandate.listed, shards.highest() + 1);
    if (!silent.isEmpty()) {
      explain(now, "shards " + silent + " have said which generation they serve");
    } else if (generation > Generation.LAST) {
      explain(now, "a backup is restored into a new cluster, since every generation has been used");
    } else {
      choose(Stage.FENCING, generation);
    }
  }

  private void finish(Stage stage, long now) {
    Fence own = mandate.state().fence();
    List<Integer> open = shards.notYet(shard -> shard.fence().equals(own));
    if (!open.isEmpty()) {
      if (stage == Stage.FENCING) {
        explain(now, "shards " + open + " are fenced");
      }
      return;
    }
    if (grantNanos == NEVER) {
      boolean hadPredecessor = own.generation() > Generation.FIRST;
      grantNanos = stage == Stage.FENCING && hadPredecessor ? now + EARLIER_LEASES_NANOS : now;
    }
    if (now >= grantNanos) {
      enter(Stage.GRANTED);
    }
  }

  private void explain(long now, String condition) {
    if (now >= explainNanos) {
      explainNanos = now + EXPLAIN_GAP_NANOS;
      LOG.warn("No member is admitted until {}", condition);
    }
  }

  private void choose(Stage stage, int generation) {
    log(new State(stage, new Fence(generation, context.env().random().nextLong())));
  }

  private void enter(Stage stage) {
    log(new State(stage, mandate.state().fence()));
  }

  /** A state that cannot be logged yet comes up again in a later turn. */
  private void log(State next) {
    if (logging || mandate.state().stage() == Stage.SUPERSEDED) {
      return;
    }
    logging = true;
    Runnable applied =
        () -> {
          logging = false;
          if (next.stage() == Stage.GRANTED) {
            LOG.info("This coordinator serves as generation {}", next.fence().generation());
          }
        };
    context.log().append(next.toBytes(), applied);
  }
}
