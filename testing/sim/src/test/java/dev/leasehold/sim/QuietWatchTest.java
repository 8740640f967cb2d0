package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.leasehold.Stats;
import dev.leasehold.TableKey;
import dev.leasehold.Watch;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Watches on keys that nobody else uses. Key 0 has a value, and key 1 has none. */
class QuietWatchTest extends Stage {
  @BeforeEach
  void freeTheKey() {
    cluster.await(a, cluster.request(Kind.RELEASE, Temper.WILLING, 0), null);
    world.runFor(SECOND);
  }

  private Watch<int[]> watch(Service through, int key) {
    TableKey<int[]> named = Request.open(through.leasehold(), key);
    Watch<int[]> watch = named.table().watch(named.key());
    finished(watch.nextAsync()).join();
    return watch;
  }

  private List<Long> work() {
    return cluster.services.stream()
        .map(service -> service.leasehold().stats())
        .map(each -> each.claims() + each.lookups() + each.directReads() + each.forwards())
        .toList();
  }

  private void assertComesPromptly(CompletableFuture<int[]> next) {
    assertThat(world.runUntil(next::isDone, 100 * MILLISECOND)).isTrue();
    assertThat(next.join()).isEqualTo(stored());
  }

  @Test
  void oneThatIsPolledWithNoWaitComesToTheNewestState() throws InterruptedException {
    Watch<int[]> watch = watch(b, 0);
    write(c);

    int[] polled = null;
    for (int i = 0; i < 4 && polled == null; i++) {
      world.runFor(50 * MILLISECOND);
      try {
        polled = watch.next(Duration.ZERO);
      } catch (TimeoutException e) {
        // The next poll may have it.
      }
    }

    assertThat(polled).isEqualTo(stored());
  }

  @Test
  void oneHasOneListenerAtATime() {
    Watch<int[]> watch = watch(b, 0);
    CompletableFuture<Void> listening = watch.forEach(state -> {}, Runnable::run);

    assertThatIllegalStateException().isThrownBy(() -> watch.forEach(state -> {}, Runnable::run));

    listening.cancel(false);
    assertThat(watch.forEach(state -> {}, Runnable::run)).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theyHoldNoValueAndAskForNothing(int key) {
    var next = List.of(watch(b, key).nextAsync(), watch(c, key).nextAsync());
    List<Long> before = work();

    world.runFor(60 * SECOND);

    assertThat(work()).isEqualTo(before);
    assertThat(next).noneMatch(CompletableFuture::isDone);
    assertThat(cluster.services)
        .map(each -> each.leasehold().stats())
        .map(Stats::ownedBytes)
        .containsOnly(0L);
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "LAMBDA", "PUT", "DELETE"})
  void theFirstWriterGetsTheKeyAndAllHearOfItsWrite(Kind kind) {
    var next = List.of(watch(b, 0).nextAsync(), watch(c, 0).nextAsync());
    world.runFor(10 * SECOND);

    cluster.await(a, cluster.request(kind, Temper.WILLING, 0), null);

    next.forEach(this::assertComesPromptly);
    assertThat(cluster.ownerOf(0)).isSameAs(a);
  }

  @Test
  void aWriteWhereTheKeyIsParkedIsHeard() {
    var next = List.of(watch(b, 0).nextAsync(), watch(c, 0).nextAsync());

    write(b);

    next.forEach(this::assertComesPromptly);
  }

  @Test
  void aWriteIsHeardAfterTheKeyWasRecalledFromWhereItWasParked() {
    CompletableFuture<int[]> next = watch(b, 0).nextAsync();
    cutOff(b, List.of(a.machine()), 60 * SECOND);

    write(a);

    assertThat(finished(next).join()).isEqualTo(stored());
  }

  @Test
  void aWriteIsHeardAfterTheMemberThatParkedTheKeyLostItsLease() {
    watch(b, 0);
    CompletableFuture<int[]> next = watch(c, 0).nextAsync();
    cutOff(b, cluster.servers.coordinatorMachines, 5 * SECOND);
    world.runFor(8 * SECOND);

    write(a);

    assertComesPromptly(next);
  }

  @Test
  void theKeyIsFreeOnceItsWatchesHaveClosed() {
    watch(b, 0).close();

    world.runFor(11 * SECOND);

    TableKey<int[]> named = Request.open(a.leasehold(), 0);
    assertThat(finished(named.table().async().owner(named.key())).join()).isEmpty();
  }
}
