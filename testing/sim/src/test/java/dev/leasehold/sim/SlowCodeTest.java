package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codec;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Rules;
import dev.leasehold.store.Key;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A owns a guild, which is so large that code on it runs aside. C owns a wallet. */
class SlowCodeTest extends Stage {
  private static final int EXTEND = Rules.Effect.EXTEND.ordinal();
  private static final int[] APPEND_2 = {2, Rules.Temper.WILLING.ordinal(), EXTEND, EXTEND};

  @Override
  boolean isRoomy() {
    return true;
  }

  @BeforeEach
  void placeTheKeys() {
    cluster.services.forEach(SlowCodeTest::guilds);
    cluster.services.forEach(SlowCodeTest::wallets);
    assertThat(finished(guilds(a).async().put("g", new int[] {1}))).isCompleted();
    assertThat(finished(guilds(a).async().prefer("g"))).isCompleted();
    assertThat(finished(wallets(c).async().put("w", new int[] {1}))).isCompleted();
    assertThat(finished(wallets(c).async().prefer("w"))).isCompleted();
    for (Service caller : List.of(a, b)) {
      assertThat(finished(guilds(caller).async().put("g", new int[] {1}))).isCompleted();
      assertThat(finished(wallets(caller).async().put("w", new int[] {1}))).isCompleted();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3300, 4500, 12_000})
  void aSlowCommandCommitsThroughFailFast(int millis) {
    a.slowSideThread(millis * MILLISECOND);

    var command = guilds(b).failFast().async().apply("g", Rules.COMMAND, APPEND_2);

    world.runFor(millis * MILLISECOND + SECOND);
    assertThat(command).isCompleted();
    assertThat(valueOf(guilds(b), "g")).containsExactly(1, 2);
  }

  @Test
  void oneThatHasFailedFastDoesNotUndoTheNextWrite() {
    a.slowSideThread(15 * SECOND);
    var slow = guilds(b).failFast().async().apply("g", Rules.COMMAND, APPEND_2);
    world.runFor(100 * MILLISECOND);
    cutOff(a, List.of(b.machine()), SECOND);
    assertThat(finished(slow)).isCompletedExceptionally();
    a.slowSideThread(0);
    recall(a, new Key("guild", "g"));

    assertThat(finished(guilds(b).async().put("g", new int[] {3}))).isCompleted();
    assertThat(finished(guilds(a).async().prefer("g"))).isCompleted();

    world.runFor(20 * SECOND);
    assertThat(valueOf(guilds(a), "g")).containsExactly(3);
  }

  @Test
  void aSmallWriteUnderAnOldIdDoesNotWaitForIt() {
    world.runFor(2 * SECOND);
    a.slowSideThread(3 * SECOND);
    var slow = guilds(b).async().apply("g", Rules.COMMAND, APPEND_2);
    world.runFor(100 * MILLISECOND);
    a.slowSideThread(0);

    Answer small = cluster.await(b, purchase(), order("placed earlier"));

    assertThat(small.outcome()).isEqualTo(Answer.Outcome.APPLIED);
    assertThat(slow).isNotDone();
    assertThat(finished(slow)).isCompleted();
  }

  @Test
  void aTransactionThatHangsKeepsNoLoanFromAWrite() {
    c.slowSideThread(1000 * SECOND);
    var hung = transfer();
    world.runFor(100 * MILLISECOND);

    var put = guilds(b).async().put("g", new int[] {3});

    world.runFor(6 * SECOND);
    assertThat(put).isCompleted();
    assertThat(hung).isNotDone();
  }

  @Test
  void norFromAnotherTransaction() {
    ownSecondWallet();
    c.slowSideThread(1000 * SECOND);
    var hung = transfer();
    world.runFor(100 * MILLISECOND);

    var other = transferAtB();
    world.runFor(7 * SECOND);

    assertThat(other).isCompleted();
    assertThat(hung).isNotDone();
  }

  @Test
  void twoSlowOnesAtTwoMembersBothCommitInTheEnd() {
    ownSecondWallet();
    b.slowSideThread(6 * SECOND);
    c.slowSideThread(6 * SECOND);
    var first = transfer();
    world.runFor(100 * MILLISECOND);
    var second = transferAtB();
    world.runFor(20 * SECOND);

    assertThat(first).isCompleted();
    assertThat(second).isCompleted();
    assertThat(valueOf(guilds(a), "g")).containsExactly(1, 2, 2);
  }

  private void ownSecondWallet() {
    assertThat(finished(wallets(b).async().put("v", new int[] {1}))).isCompleted();
    assertThat(finished(wallets(b).async().prefer("v"))).isCompleted();
    // A transfer runs at the key that its caller has used most.
    for (int i = 0; i < 10; i++) {
      assertThat(finished(wallets(c).async().put("v", new int[] {1}))).isCompleted();
    }
  }

  private CompletableFuture<String> transferAtB() {
    return c.leasehold()
        .withTimeout(Duration.ofSeconds(30))
        .transactAsync(Rules.TRANSFER, guilds(c).key("g"), wallets(c).key("v"), APPEND_2, null);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 1500})
  void aSlowUpdateCommitsOnItsSecondRunThoughOthersKeepWriting(int millis) {
    b.slowSideThread(millis * MILLISECOND);
    AtomicInteger runs = new AtomicInteger();
    var update = guilds(b).async().update("g", guild -> new int[] {runs.incrementAndGet()});
    List<CompletableFuture<?>> puts = new ArrayList<>();
    for (int i = 0; i < 25; i++) {
      puts.add(guilds(a).async().put("g", new int[] {9}));
      world.runFor(200 * MILLISECOND);
    }

    assertThat(update).isCompleted();
    assertThat(runs).hasValue(2);
    assertThat(puts).allSatisfy(put -> assertThat(put).isCompleted());
  }

  @Test
  void oneThatIsOnlySlowLosesNoLoanToReads() {
    c.slowSideThread(8 * SECOND);
    var slow = transfer();

    for (int i = 0; i < 90; i++) {
      var unused = guilds(a).async().get("g");
      world.runFor(100 * MILLISECOND);
    }

    assertThat(slow).isCompleted();
    assertThat(valueOf(wallets(c), "w")).containsExactly(1, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2000, 5000})
  void twoSlowOnesDoNotVoidEachOther(int gapMillis) {
    c.slowSideThread(6 * SECOND);
    var first = transfer();
    world.runFor(gapMillis * MILLISECOND);
    var second = transfer();

    world.runFor(14 * SECOND);

    assertThat(first).isCompleted();
    assertThat(second).isCompleted();
    assertThat(valueOf(wallets(c), "w")).containsExactly(1, 2, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2000, 5000})
  void aWriteThatVoidsOneSlowRunFailsNoTransaction(int gapMillis) {
    c.slowSideThread(6 * SECOND);
    var first = transfer();
    world.runFor(gapMillis * MILLISECOND);
    var second = transfer();
    world.runFor(100 * MILLISECOND);
    var put = guilds(b).async().put("g", new int[] {3});

    world.runFor(29 * SECOND);

    assertThat(put).isCompleted();
    assertThat(first).isCompleted();
    assertThat(second).isCompleted();
    assertThat(valueOf(wallets(c), "w")).containsExactly(1, 2, 2);
  }

  /** A copy of the second gets its keys while that one's own first run is still under way. */
  @Test
  void norOneWhoseIdIsOldEnoughToBeARetry() {
    world.runFor(2 * SECOND);
    cluster.network.delay(p -> p.body() instanceof Verdict, 20 * MILLISECOND, 60 * SECOND);
    c.slowSideThread(12 * SECOND);
    var first = transfer(order("first"), 90);
    world.runFor(3 * SECOND);
    var second = transfer(order("second"), 90);
    world.runFor(SECOND);
    var unused = guilds(c).async().put("g", new int[] {3});
    world.runFor(3 * SECOND);
    unused = guilds(a).async().put("g", new int[] {3});
    world.runFor(2 * SECOND);
    c.slowSideThread(18 * SECOND);
    unused = wallets(b).async().put("w", new int[] {3});
    world.runFor(4 * SECOND);
    c.slowSideThread(6 * SECOND);
    unused = guilds(c).async().put("g", new int[] {3});

    world.runFor(70 * SECOND);

    assertThat(first).isCompleted();
    assertThat(second).isCompleted();
  }

  @Test
  void aRetryWithMoreTimeWaitsForTheRunOfItsFirstTry() {
    c.slowSideThread(6 * SECOND);
    var hurried = transfer(order("trade"), 2);
    world.runFor(3 * SECOND);
    assertThat(hurried).isCompletedExceptionally();

    var retry = transfer(order("trade"));

    world.runFor(29 * SECOND);
    assertThat(retry).isCompleted();
    assertThat(valueOf(wallets(c), "w")).containsExactly(1, 2);
  }

  @Test
  void theRetryOfOneThatNeverReturnsFails() {
    world.runFor(2 * SECOND);
    c.slowSideThread(1000 * SECOND);
    var hung = transfer(order("trade"));
    world.runFor(30 * SECOND);
    assertThat(hung.handle((result, failure) -> failure).getNow(null))
        .isInstanceOf(OutcomeUnknownException.class);

    var retry = transfer(order("trade"));

    world.runFor(3 * SECOND);
    assertThat(retry.handle((result, failure) -> failure).getNow(null))
        .isInstanceOf(UpdateFailedException.class)
        .hasMessageContaining("does not return");
  }

  private CompletableFuture<String> transfer() {
    return transfer(null);
  }

  private CompletableFuture<String> transfer(RequestId id) {
    return transfer(id, 30);
  }

  /** It runs at C, which borrows the guild. */
  private CompletableFuture<String> transfer(RequestId id, int timeoutSeconds) {
    return a.leasehold()
        .withTimeout(Duration.ofSeconds(timeoutSeconds))
        .transactAsync(Rules.TRANSFER, guilds(a).key("g"), wallets(a).key("w"), APPEND_2, id);
  }

  private int[] valueOf(Table<int[]> table, String key) {
    return finished(table.async().get(key)).join();
  }

  private static Table<int[]> guilds(Service member) {
    return table(member, "guild", 200_000);
  }

  private static Table<int[]> wallets(Service member) {
    return table(member, "wallet", 10);
  }

  private static Table<int[]> table(Service member, String name, int bytes) {
    return member.leasehold().table(name, new Padded(bytes)).withTimeout(Duration.ofSeconds(30));
  }

  /** Holds small positive numbers. */
  private record Padded(int size) implements Codec<int[]> {
    @Override
    public byte[] encode(int[] numbers) {
      byte[] bytes = new byte[size];
      for (int i = 0; i < numbers.length; i++) {
        bytes[i] = (byte) numbers[i];
      }
      return bytes;
    }

    @Override
    public int[] decode(byte[] bytes) {
      int[] numbers = new int[10];
      Arrays.setAll(numbers, i -> bytes[i]);
      return Arrays.stream(numbers).filter(number -> number != 0).toArray();
    }
  }
}
