package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Twenty calls on A's large values are more than B has room for. C owns one, and stays healthy. */
class LostOwnerOfLargeValuesTest extends Stage {
  private static final byte[] LARGE = new byte[300 << 10];

  private final List<String> keys = IntStream.range(0, 20).mapToObj(i -> "k" + i % 5).toList();
  private final AsyncTable<byte[]> caller = table(withRoomForCalls(b));

  @Override
  boolean isRoomy() {
    return true;
  }

  @BeforeEach
  void theCallerKnowsTheOwners() {
    keys.stream().distinct().forEach(key -> own(a, key));
    own(c, "healthy");
  }

  @Test
  void readsThatTheStoreHasAnsweredLeaveRoomForOthers() {
    a.machine().pause(10 * SECOND);
    world.runFor(10 * MILLISECOND);

    List<CompletableFuture<byte[]>> reads = keys.stream().map(caller::get).toList();
    CompletableFuture<byte[]> healthy = caller.get("healthy");

    world.runFor(500 * MILLISECOND);
    assertThat(reads.stream().filter(read -> !read.isDone()).count()).isZero();
    reads.forEach(read -> assertThat(read.join()).isEqualTo(LARGE));
    assertThat(healthy).isCompleted();
  }

  @Test
  void writesThatWaitForItsLeaseLeaveRoomForReads() {
    a.crash();
    for (String key : keys) {
      var unused = caller.put(key, LARGE);
      world.runFor(MILLISECOND);
    }

    CompletableFuture<byte[]> healthy = caller.get("healthy");

    world.runFor(100 * MILLISECOND);
    assertThat(healthy).isCompleted();
  }

  @Test
  void theyLeaveRoomForLargeWritesToOtherOwnersToo() {
    a.crash();
    for (String key : Stream.concat(keys.stream(), keys.stream()).toList()) {
      var unused = caller.put(key, LARGE);
      world.runFor(MILLISECOND);
    }

    CompletableFuture<?> healthy = caller.put("healthy", LARGE);

    world.runFor(500 * MILLISECOND);
    assertThat(healthy).isCompleted();
  }

  private Service withRoomForCalls(Service member) {
    cluster.maxInFlight = 16_384;
    member.crash();
    Service next = cluster.replace(member, false);
    assertThat(world.runUntil(next::up, 5 * SECOND)).isTrue();
    return next;
  }

  private void own(Service owner, String key) {
    assertThat(finished(table(owner).put(key, LARGE))).isCompleted();
    assertThat(finished(table(owner).prefer(key))).isCompleted();
    assertThat(finished(caller.put(key, LARGE))).isCompleted();
    assertThat(finished(caller.get(key))).isCompleted();
  }

  private static AsyncTable<byte[]> table(Service member) {
    return member.leasehold().table("blob", Codecs.bytes()).async();
  }
}
