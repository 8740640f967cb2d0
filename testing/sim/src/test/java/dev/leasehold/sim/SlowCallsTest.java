package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.leasehold.AsyncTable;
import dev.leasehold.CallListener;
import dev.leasehold.RequestId;
import dev.leasehold.SlowCall;
import dev.leasehold.SlowCall.Phase;
import dev.leasehold.Table;
import dev.leasehold.internal.copy.CopyMessage;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.peer.PeerMessage.LoanEnd;
import dev.leasehold.internal.shard.ShardMessages.FindReceipt;
import dev.leasehold.sim.game.Shop;
import dev.leasehold.sim.world.Machine;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants one cause at a time. Member A owns the key, and each call must name what held it up. */
class SlowCallsTest extends Stage {
  private static final long PLANTED = 200 * MILLISECOND;
  private static final String KEY = "ada";

  private final List<SlowCall> slow = new ArrayList<>();

  SlowCallsTest() {
    cluster.services.forEach(this::table);
    succeeds(table(a).prefer(KEY));
    succeeds(table(b).put(KEY, 1L));
    succeeds(table(c).get(KEY));
    world.runFor(SECOND);
    for (Service member : cluster.services) {
      member
          .leasehold()
          .onCall(
              new CallListener() {
                @Override
                public void ended(
                    String table,
                    String call,
                    String procedure,
                    long nanos,
                    @Nullable RuntimeException failure) {}

                @Override
                public void slow(SlowCall call) {
                  slow.add(call);
                }
              });
    }
  }

  private AsyncTable<Long> table(Service member) {
    return Shop.open(member.leasehold()).async();
  }

  private void succeeds(CompletableFuture<?> call) {
    assertThat(finished(call)).isCompleted();
  }

  private CompletableFuture<?> sell(Service member) {
    return table(member).apply(KEY, Shop.SELL, false);
  }

  /** Makes a call, whose phases must add up to what it took by the world's clock. */
  private SlowCall timed(Supplier<CompletableFuture<?>> call) {
    long began = world.now();
    List<SlowCall> own = new ArrayList<>();
    succeeds(call.get().handle((answer, failure) -> own.add(slow.get(slow.size() - 1))));
    long sum = own.get(0).phases().values().stream().mapToLong(Duration::toNanos).sum();
    assertThat(sum).isCloseTo(world.now() - began, withinPercentage(1));
    return own.get(0);
  }

  private SlowCall blames(Phase cause, Supplier<CompletableFuture<?>> call) {
    SlowCall told = timed(call);
    assertThat(told.phases().getOrDefault(cause, Duration.ZERO))
        .as("%s", told)
        .isGreaterThan(told.took().multipliedBy(9).dividedBy(10));
    return told;
  }

  private void slowDisks(long nanos) {
    cluster.servers.shardGroups.values().forEach(shard -> shard.slowRounds(nanos));
  }

  private void pauseLeaders() {
    cluster
        .servers
        .shardGroups
        .values()
        .forEach(shard -> Objects.requireNonNull(shard.leader()).machine().pause(PLANTED));
  }

  @Test
  void aQuickCallIsNotReported() {
    succeeds(sell(b));
    succeeds(table(b).get(KEY));

    assertThat(slow).isEmpty();
  }

  @Test
  void aSlowFunction() {
    a.hangNextFunction(PLANTED);

    SlowCall told = blames(Phase.FUNCTION, () -> sell(b));

    assertThat(List.of(told.key(), told.call(), told.procedure(), told.failure()))
        .containsExactly(KEY, "apply", Shop.SELL.name(), "");
    assertThat(told.bytes()).isGreaterThanOrEqualTo(Long.BYTES);
  }

  @Test
  void aSlowLambdaAtItsCaller() {
    b.hangNextFunction(PLANTED);

    blames(Phase.FUNCTION, () -> table(b).update(KEY, gold -> gold));
  }

  @Test
  void aSlowLinkToTheOwner() {
    delay(b, Forward.class, PLANTED, SECOND);

    blames(Phase.NETWORK, () -> sell(b));
    blames(Phase.NETWORK, () -> table(b).update(KEY, gold -> gold));
  }

  @Test
  void aSlowLinkToTheStore() {
    cluster.slowStore(PLANTED, SECOND);

    blames(Phase.NETWORK, () -> sell(b));
    blames(Phase.NETWORK, () -> table(b).get("nobody's"));
  }

  @ParameterizedTest
  @ValueSource(longs = {200, 900})
  void slowDisksAlsoIfTheCallIsSentAgainMeanwhile(long millis) {
    slowDisks(millis * MILLISECOND);

    blames(Phase.REPLICATION, () -> sell(b));
    blames(Phase.REPLICATION, () -> sell(a));
  }

  @Test
  void aShardsLeaderThatIsBusy() {
    pauseLeaders();

    blames(Phase.SHARD_QUEUE, () -> sell(b));
  }

  @Test
  void anOwnerThatIsBusy() {
    a.hangEngine(PLANTED);

    blames(Phase.OWNER_BUSY, () -> sell(b));
  }

  @Test
  void aCallerThatIsBusy() {
    b.hangEngine(PLANTED);

    blames(Phase.CALLER, () -> sell(b));
  }

  @Test
  void theKeysEarlierCommit() {
    slowDisks(PLANTED);
    var unused = sell(c);
    world.runFor(5 * MILLISECOND);
    slowDisks(0);

    blames(Phase.EARLIER_COMMIT, () -> sell(b));
  }

  @Test
  void anotherCallersFunction() {
    a.slowSideThread(PLANTED);
    var unused =
        table(c)
            .apply(
                KEY,
                Shop.SELL,
                false,
                RequestId.of("retried", Instant.ofEpochMilli(Machine.START_MILLIS - 60_000)));
    world.runFor(20 * MILLISECOND);

    blames(Phase.OTHER_FUNCTION, () -> sell(b));
  }

  @Test
  void anEarlierWriteOfItsThread() {
    b.hangNextFunction(PLANTED);
    var unused = table(b).update(KEY, gold -> gold);

    blames(Phase.EARLIER_WRITE, () -> sell(b));
  }

  @Test
  void aSlowLookUpOfItsId() {
    for (int i = 0; i < 100; i++) {
      succeeds(table(b).put(KEY, 3L, order("order-" + i)));
      world.runFor(SECOND / 10);
    }
    delay(a, FindReceipt.class, PLANTED, SECOND);

    blames(Phase.RECEIPT, () -> table(b).put(KEY, 3L, order("order-0")));
  }

  @Test
  void aReadCopyThatIsSlowToBeDropped() {
    for (int i = 0; i < 2000 && c.leasehold().stats().copyReads() == 0; i++) {
      succeeds(table(b).get(KEY));
      succeeds(table(c).get(KEY));
    }
    delay(a, CopyMessage.Revoke.class, PLANTED, SECOND);

    blames(Phase.READ_COPIES, () -> sell(a));
  }

  @Test
  void aKeyThatIsLent() {
    succeeds(table(c).prefer("bo"));
    Table<Long> shop = Shop.open(c.leasehold());
    cluster.network.delay(p -> p.body() instanceof LoanEnd, PLANTED, SECOND);
    succeeds(c.leasehold().transactAsync(Shop.BARTER, shop.key("bo"), shop.key(KEY), false));

    Stream<SlowCall> both =
        Stream.of(KEY, "bo")
            .map(
                key -> {
                  slow.clear();
                  succeeds(table(b).apply(key, Shop.SELL, false));
                  return slow.isEmpty() ? null : slow.get(0);
                })
            .filter(Objects::nonNull);

    assertThat(both)
        .singleElement()
        .satisfies(told -> assertThat(told.phases().keySet()).startsWith(Phase.LOAN));
  }

  @Test
  void anOwnerThatHasCrashed() {
    a.crash();

    SlowCall told =
        timed(
            () ->
                Shop.open(b.leasehold()).withTimeout(Duration.ofMillis(3900)).async().put(KEY, 2L));

    assertThat(told.phases().keySet()).as("%s", told).startsWith(Phase.TAKEOVER);
  }

  @Test
  void anOwnWriteThatTimesOutWhileTheStoreIsAway() {
    cutOff(a, cluster.servers.storeMachines, 4 * SECOND);

    assertThat(blames(Phase.STORE, () -> sell(a)).failure()).isEqualTo("OutcomeUnknownException");
  }
}
