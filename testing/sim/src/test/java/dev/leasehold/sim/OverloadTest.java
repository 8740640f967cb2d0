package dev.leasehold.sim;

import static dev.leasehold.sim.KnownIssuesTest.expectedToFail;
import static dev.leasehold.sim.world.World.FOREVER;
import static dev.leasehold.sim.world.World.MICROSECOND;
import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.NotAppliedException;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.world.Cores;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Busy keys are offered more than they can do. */
class OverloadTest extends SlowMembers {
  private final Set<Long> encoded = new HashSet<>();
  private final Codec<Long> noting =
      new Codec<>() {
        @Override
        public byte[] encode(Long value) {
          encoded.add(value);
          return Codecs.int64().encode(value);
        }

        @Override
        public Long decode(byte[] bytes) {
          return Codecs.int64().decode(bytes);
        }
      };

  @ParameterizedTest
  @ValueSource(ints = {3, 10})
  void commandsOnOneKey(int times) {
    overload(4000, times, () -> call(Kind.COMMAND, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 10})
  void lambdasOnOneKeyWithALongRoundTrip(int times) {
    cluster.network.delay(packet -> true, 5 * MILLISECOND, FOREVER);
    overload(200, times, () -> call(world.chance(0.05) ? Kind.LAMBDA : Kind.COMMAND, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 10})
  void aMarket(int times) {
    overload(
        3000,
        times,
        () -> {
          int from = skewedAccount();
          int to = skewedAccount();
          return call(Kind.TRANSFER, from, to == from ? (from + 1) % ACCOUNTS : to);
        });
  }

  /** The first account is drawn one time in four, and the others ever less often. */
  private int skewedAccount() {
    return (int) Math.pow(ACCOUNTS, Math.pow(world.random().nextDouble(), 1.5)) - 1;
  }

  /** Offers a rate that fits, then so many times that, and then half of it. */
  private void overload(int rate, int times, Supplier<CompletableFuture<?>> call) {
    offer(rate / 2, 2, call);
    Offered usual = offer(rate, 2, call);
    Offered onset = offer(times * rate, 4, call);
    Offered quietAtOnset = quiet;
    Offered lasting = offer(times * rate, 3, call);
    Offered quietLater = quiet;
    offer(rate / 2, 2, call);
    Offered afterwards = offer(rate / 2, 1, call);
    world.runFor(3 * SECOND);

    assertThat(usual.failed()).isZero();
    assertThat(onset.answered() / 4).isGreaterThan(rate * 9 / 10);
    assertThat(lasting.answered() / 3).isGreaterThan(rate * 9 / 10);
    assertThat(lasting.failures).allMatch(NotAppliedException.class::isInstance);
    // The first writes reach so slow an owner before any answer can warn their callers.
    assertThat(quietAtOnset.failed()).isLessThan(quietAtOnset.answered() / 50);
    assertThat(quietLater.failed()).isZero();
    assertThat(quietLater.millis(99)).isLessThan(250);
    assertThat(afterwards.failed()).isZero();
    assertThat(afterwards.millis(99)).isLessThan(usual.millis(99) + 100);
  }

  /** An open bug of the known issues. On some seeds a move of the key is such a pause. */
  @Test
  void aShortPauseJustAfterAnOverload() {
    assertThat(failedInAPause()).isZero();

    offer(12_000, 4, () -> call(Kind.COMMAND, 0));

    expectedToFail("it costs no call", failedInAPause() == 0);
  }

  private int failedInAPause() {
    world.runFor(SECOND / 2);
    cluster.slowStore(800 * MILLISECOND, 800 * MILLISECOND);
    Offered calls = offer(4000, 1, () -> call(Kind.COMMAND, 0));
    world.runFor(3 * SECOND);
    assertThat(calls.failures).allMatch(NotAppliedException.class::isInstance);
    return calls.failed();
  }

  @Test
  void theFirstSecondsOfASuddenOverload() {
    offer(2000, 2, () -> call(Kind.COMMAND, 0));
    assertThat(quiet.millis(99)).isLessThan(250);

    offer(40_000, 2, () -> call(Kind.COMMAND, 0));
    world.runFor(3 * SECOND);

    assertThat(quiet.failed()).isZero();
    assertThat(quiet.millis(99)).isLessThan(250);
  }

  @Test
  void aWriteThatItsKeyRefusesIsNotEncoded() {
    refusedWritesAreNotEncoded(this::anyMember, () -> "bank");
  }

  @Test
  void norIsOneThatItsOwnerHasNoRoomFor() {
    AsyncTable<Long> atOwner = noted(0);
    for (int key = 0; key < 2000; key++) {
      quiet.add(atOwner.put("owned" + key, 0L));
      quiet.add(atOwner.prefer("owned" + key));
      world.runFor(MILLISECOND);
    }
    offer(2000, 10, () -> noted(world.random().nextInt(1, MEMBERS)).put(ownedKey(), 0L));
    cluster.services.get(0).machine().runOn(new Cores(world, 1, 0, 200 * MICROSECOND), FOREVER);

    refusedWritesAreNotEncoded(
        () -> {
          int member = world.random().nextInt(1, MEMBERS);
          if (world.chance(0.05)) {
            // Their quick answers keep the shard's lane open.
            quiet.add(
                gold(member).put("quiet" + (member + MEMBERS * world.random().nextInt(50)), 1L));
          }
          return member;
        },
        this::ownedKey);
  }

  private String ownedKey() {
    return "owned" + world.random().nextInt(2000);
  }

  private AsyncTable<Long> noted(int member) {
    return cluster.services.get(member).leasehold().table("noted", noting).async();
  }

  private void refusedWritesAreNotEncoded(IntSupplier member, Supplier<String> key) {
    long[] made = {0};
    Supplier<CompletableFuture<?>> put = () -> noted(member.getAsInt()).put(key.get(), ++made[0]);
    offer(20_000, 4, put);
    encoded.clear();

    Offered lasting = offer(20_000, 1, put);
    world.runFor(3 * SECOND);

    assertThat(lasting.failed()).isGreaterThan(10_000);
    assertThat(lasting.failures).allMatch(NotAppliedException.class::isInstance);
    assertThat(encoded).hasSizeLessThan(10_000);
  }

  @Test
  void aBurstOnOneKeyIsTakenWhole() {
    Offered burst = new Offered(world);
    for (int i = 0; i < MAX_IN_FLIGHT / 2; i++) {
      for (int member = 0; member < MEMBERS; member++) {
        burst.add(gold(member).put("bank", 1L));
      }
    }
    Offered meanwhile = offer(500, 3, () -> gold(anyMember()).put("bank", 2L));

    assertThat(burst.answered()).isEqualTo(MEMBERS * MAX_IN_FLIGHT / 2);
    assertThat(meanwhile.failed()).isZero();
  }

  @Test
  void aProgramThatKeepsManyWritesInFlightOnOneKeyIsRefusedNone() {
    Offered calls = new Offered(world);
    for (int i = 0; i < 600 * MEMBERS; i++) {
      putAgainAndAgain(i % MEMBERS, calls, world.now() + 6 * SECOND);
    }
    world.runFor(9 * SECOND);

    assertThat(calls.failed()).isZero();
    assertThat(calls.answered()).isGreaterThan(6 * 4000);
  }

  private void putAgainAndAgain(int member, Offered calls, long untilNanos) {
    CompletableFuture<Void> put = gold(member).put("bank", 1L);
    calls.add(put);
    if (world.now() < untilNanos) {
      var unused = put.thenRun(() -> putAgainAndAgain(member, calls, untilNanos));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesToOrphansLeaveRoomForTheOthers(boolean callerKnowsOwner) {
    int orphans = MAX_IN_FLIGHT * 3 / 2;
    cluster.services.forEach(member -> member.machine().runOn(new Cores(world, 1, 0, 0), 0));
    for (int member : callerKnowsOwner ? List.of(3, 0) : List.of(3)) {
      for (int key = 0; key < orphans; key++) {
        quiet.add(gold(member).put("orphan" + key, 1L));
        if (member == 3) {
          quiet.add(gold(member).prefer("orphan" + key));
        }
        world.runFor(200 * MICROSECOND);
      }
      world.runFor(SECOND);
    }
    cluster.services.get(3).machine().pause(60 * SECOND);

    Offered toOrphans = new Offered(world);
    Offered others = new Offered(world);
    for (int key = 0; key < orphans; key++) {
      toOrphans.add(gold(0).put("orphan" + key, 2L));
      if (key % 20 == 0) {
        others.add(gold(0).put("quiet" + MEMBERS * (key % 49), 2L));
      }
      world.runFor(200 * MICROSECOND);
    }

    assertThat(toOrphans.failed()).isPositive();
    assertThat(others.failed()).isZero();
  }

  @Test
  void aKeyThatAnswersNothingLeavesRoomForTheOthers() {
    cluster.network.delay(
        packet -> packet.body().toString().contains("stuck"), 60 * SECOND, FOREVER);

    offer(3000, 5, () -> gold(0).put("stuck", 1L));

    assertThat(quiet.failed()).isZero();
  }
}
