package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.reshape.Move;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move makes way for commits. The clock is scripted, so nothing else makes a move take time. */
class YieldingMoveTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void slowCommitsAtEitherEndSlowAMoveButDoNotStopIt(int shard) {
    assertThat(millisOfMove(shard, 10)).isZero();
    assertThat(millisOfMove(shard, 30)).isBetween(30L, 999L);
  }

  /** Moves 60 MB from shard 0 to shard 1, just after one of them had commits that took so long. */
  private static long millisOfMove(int shard, long commitMillis) {
    try (TestShards cluster = new TestShards(2)) {
      Row large = new Row(1, 0, new byte[0], new byte[60_000]);
      for (int i = 0; i < 1000; i++) {
        Key key = cluster.claimed(0, "large-" + i + "-");
        assertThat(cluster.commit(cluster.commitOf(large, List.of(), key)).join()).isTrue();
      }
      List<Key> keys =
          IntStream.range(0, 200).mapToObj(i -> cluster.claimed(shard, i + "-")).toList();
      cluster.shards.get(shard).pause();
      keys.forEach(key -> cluster.commit(1, key));
      cluster.spend(commitMillis * Timing.MILLISECOND_NANOS);
      cluster.shards.get(shard).resume();

      RangeMap map = cluster.map();
      // The source hears of the target's commits in an answer, and reviews its pace every 100 ms.
      cluster.stop(body -> isA("Shipment", body));
      cluster.order(Move.of(map, 0, 1, map.share(0)));
      cluster.pass(100);
      cluster.resume();
      long millis = 0;
      for (; millis < 1000 && !isAdopted(cluster); millis++) {
        cluster.pass(1);
      }
      return millis;
    }
  }

  private static boolean isAdopted(TestShards cluster) {
    return cluster.delivered.stream().anyMatch(packet -> isA("Adopt", packet.body()));
  }

  private static boolean isA(String name, Message body) {
    return body.getClass().getSimpleName().equals(name);
  }
}
