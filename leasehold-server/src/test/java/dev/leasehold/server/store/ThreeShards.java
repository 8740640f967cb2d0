package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.Key;
import org.junit.jupiter.api.AfterEach;

/** Keys a, b and c are on shards 0, 1 and 2. */
abstract class ThreeShards {
  final TestShards cluster = new TestShards(3);
  final TestShards.Shard home = cluster.shards.get(0);
  final TestShards.Shard other = cluster.shards.get(1);
  final Key a = cluster.claimed(0, "a");
  final Key b = cluster.claimed(1, "b");
  final Key c = cluster.claimed(2, "c");

  @AfterEach
  void noLockOrDecisionIsLeft() {
    cluster.resume();
    cluster.pass(3000);
    for (TestShards.Shard shard : cluster.shards) {
      assertThat(shard.summary().prepared).isEmpty();
      assertThat(shard.summary().staged).isEmpty();
      assertThat(shard.summary().decided).isEmpty();
    }
  }
}
