package dev.leasehold.api;

import dev.leasehold.testkit.EmbeddedCluster;
import org.junit.jupiter.api.AfterEach;

/** Gives each test a cluster of its own with two members. */
abstract class ClusterTest {
  final EmbeddedCluster cluster = EmbeddedCluster.start();
  final Game a = Game.join(cluster);
  final Game b = Game.join(cluster);

  @AfterEach
  void stopCluster() {
    cluster.close();
  }
}
