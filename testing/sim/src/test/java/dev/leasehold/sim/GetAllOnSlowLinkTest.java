package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.FOREVER;
import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.internal.shard.ShardMessages.KeyRead;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A table's last value was small, so a {@code getAll} asks for 7 s of large ones at once. */
class GetAllOnSlowLinkTest extends Stage {
  private static final long NANOS_PER_VALUE = 70 * MILLISECOND;

  private long linkFreeNanos;

  @Override
  boolean isRoomy() {
    return true;
  }

  @Test
  void itGoesOnWhileItsLaterRoundsQueueBehindTheValuesThatCameTooLate() {
    List<String> keys = IntStream.range(0, 100).mapToObj(i -> "k" + i).toList();
    keys.forEach(key -> assertThat(finished(table(a).put(key, new byte[300 << 10]))).isCompleted());
    assertThat(finished(table(a).put("small", new byte[1]))).isCompleted();
    a.close(() -> {});
    world.runFor(2 * SECOND);
    assertThat(finished(table(b).get("small"))).isCompleted();
    sendValuesOneAfterAnother();

    var all = table(b).getAll(keys);

    assertThat(world.runUntil(all::isDone, 60 * SECOND)).isTrue();
    assertThat(all.join().keySet()).containsExactlyElementsOf(keys);
  }

  /** A rule has one delay, so each bit of a value's wait for the link gets a rule. */
  private void sendValuesOneAfterAnother() {
    b.backUpLinks(60 * SECOND);
    cluster.network.watch(
        packet -> {
          if (packet.body() instanceof KeyRead) {
            linkFreeNanos = Math.max(linkFreeNanos, world.now()) + NANOS_PER_VALUE;
          }
        },
        FOREVER);
    for (int bit = 20; bit < 36; bit++) {
      long nanos = 1L << bit;
      cluster.network.delay(
          packet ->
              packet.body() instanceof KeyRead && ((linkFreeNanos - world.now()) & nanos) != 0,
          nanos,
          FOREVER);
    }
  }

  private static AsyncTable<byte[]> table(Service member) {
    return member.leasehold().table("blob", Codecs.bytes()).async();
  }
}
