package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.wire.Level;
import org.junit.jupiter.api.Test;

/** An erasure that is still owed moves to a shard that has a replica of the last release. */
class OwedErasureInRollTest extends ThreeShards {
  private final HistoryCluster history = new HistoryCluster(cluster);

  private int owed() {
    return other.count(OwedErasures.START, Database.Range.startingWith(OwedErasures.START).to());
  }

  @Test
  void itIsFinishedOnlyOnceAllReplicasKnowThatStep() {
    history.set(HistoryCluster.setting(1, 1, 3_600_000)).join();
    other.level = Level.V0_12;
    home.storages.forEach(storage -> storage.put(OwedErasures.of(a), Records.numberValue(1)));
    history.move(0, 1);
    cluster.pass(1000);
    assertThat(history.hasMoved(0)).isTrue();

    cluster.pass(1000);
    assertThat(owed()).isOne();

    other.level = Level.CURRENT;
    cluster.pass(1000);
    assertThat(owed()).isZero();
  }
}
