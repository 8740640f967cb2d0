package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.MovePolicy;
import dev.leasehold.Table;
import dev.leasehold.Transfer;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A function blocks in the engine's turn. Its member keeps its lease, and serves its other keys.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class StuckFunctionTest {
  private static final long BAD = -1;
  private static final String CALLER = "a caller that takes the turn";

  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private final Semaphore stuck = new Semaphore(0);

  private final Command<Long, Long, Long> set =
      new Command<>(
          "set",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (cell, gold) -> {
            stickIf(gold == BAD || Thread.currentThread().getName().equals(CALLER));
            cell.set(gold);
            return gold;
          });

  private final Transfer<Long, Long, Long, Long> pay =
      new Transfer<>(
          "pay",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (from, to, gold) -> {
            stickIf(from.get() == BAD);
            to.set(to.get() + gold);
            return to.get();
          });

  private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final Leasehold owner = member();
  private final Leasehold other = member();

  StuckFunctionTest() {
    for (String key : List.of("guild", "ada")) {
      banks(owner).put(key, 0L);
      banks(owner).prefer(key);
    }
  }

  @AfterEach
  void noMemberHasSuffered() {
    try (cluster) {
      released.complete(null);
      assertThat(List.of(owner, other))
          .allMatch(each -> each.isLive() && each.stats().expiries() == 0);
    }
  }

  @Test
  void aCommandCommitsWithoutASecondRunOnceItReturns() {
    var command = banks(other).async().apply("guild", set, BAD);
    awaitStuckAndWriteAnotherKey();

    released.complete(null);

    assertThat(command.join()).isEqualTo(BAD);
    assertThat(banks(other).get("guild")).isEqualTo(BAD);
    assertThat(stuck.availablePermits()).isZero();
  }

  @Test
  void theWaitsForCommandsThatBlockTogetherDoNotAddUpToATimeout() {
    List<String> keys = IntStream.range(0, 8).mapToObj(i -> "bank" + i).toList();
    keys.forEach(banks(owner)::prefer);
    for (String key : keys) {
      var unused = banks(owner).withTimeout(Duration.ofMinutes(1)).async().apply(key, set, BAD);
    }

    banks(owner).withTimeout(Duration.ofSeconds(3)).put("ada", 7L);

    assertThat(banks(other).get("ada")).isEqualTo(7);
  }

  @Test
  void aLambdaKeepsItsPlaceAmongThoseOfItsThread() {
    var banks = banks(other).async();
    var unused = banks.update("guild", gold -> 10 * gold + 1);
    unused =
        banks.update(
            "guild",
            gold -> {
              stickIf(true);
              return 10 * gold + 2;
            });
    var last = banks.update("guild", gold -> 10 * gold + 3);
    awaitStuckAndWriteAnotherKey();

    released.complete(null);

    assertThat(last.join()).isEqualTo(123);
  }

  @Test
  void aCommandThatBlocksItsCallersThreadHoldsUpNoOther() {
    CompletableFuture<Long> last =
        CompletableFuture.supplyAsync(
            () -> {
              long gold = 0;
              while (!released.isDone()) {
                banks(owner).apply("guild", set, ++gold);
                // Calls that come in a burst are left to the engine's thread.
                LockSupport.parkNanos(100_000);
              }
              return gold;
            },
            task -> new Thread(task, CALLER).start());
    awaitStuckAndWriteAnotherKey();

    released.complete(null);

    assertThat(last.join()).isEqualTo(banks(other).get("guild"));
  }

  @Test
  void aWalletThatHasStoppedTwoTransfersStopsNoThirdAndOthersStillPay() {
    banks(other).put("thief", BAD);
    banks(other).prefer("thief");
    Leasehold hurried = other.withTimeout(Duration.ofSeconds(3));
    var thief = banks(other).key("thief");
    var guild = banks(other).key("guild");
    while (stuck.availablePermits() < 2) {
      assertThat(hurried.transactAsync(pay, thief, guild, 1L).exceptionally(e -> BAD).join())
          .isEqualTo(BAD);
    }

    assertThatThrownBy(() -> hurried.transact(pay, thief, guild, 1L))
        .hasMessageContaining("earlier calls of its function, which have not returned");
    assertThat(stuck.availablePermits()).isEqualTo(2);
    assertThat(other.transact(pay, banks(other).key("ada"), guild, 1L)).isEqualTo(1);
  }

  private void awaitStuckAndWriteAnotherKey() {
    stuck.acquireUninterruptibly();
    assertThat(banks(other).apply("ada", set, 7L)).isEqualTo(7);
    assertThat(banks(owner).apply("ada", set, 8L)).isEqualTo(8);
  }

  private void stickIf(boolean sticks) {
    if (sticks) {
      stuck.release();
      released.join();
    }
  }

  private Leasehold member() {
    return cluster.member(
        builder ->
            builder
                .register(set, pay)
                .movePolicy(MovePolicy.NEVER_MOVE)
                .timeout(Duration.ofSeconds(30)));
  }

  private static Table<Long> banks(Leasehold member) {
    return member.table("bank", Codecs.int64());
  }
}
