package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Calls other than {@code get} that show something of a key are in its order too. */
class ReadOrderTest extends Stage {
  private static String addAddress(String name) {
    return name + "@example.com";
  }

  @BeforeEach
  void letEveryMemberFindTheServers() {
    assertThat(world.runUntil(b::steady, 5 * SECOND)).isTrue();
    world.runFor(SECOND);
  }

  private static AsyncTable<int[]> table(Service through) {
    return Request.open(through.leasehold(), 0).table().async();
  }

  /** Has a commit land, while its owner does not hear so and goes on showing the old value. */
  private void landUnheard(Request request) {
    int commits = cluster.servers.durable.commits(0);
    holdBackVerdicts(200 * MILLISECOND);
    start(a, request, null);
    assertThat(world.runUntil(() -> cluster.servers.durable.commits(0) > commits, SECOND)).isTrue();
  }

  @Test
  void theOwnerShowsNoOlderValueThanAScanHas() {
    landUnheard(purchase());

    int[] scanned = finished(table(b).scan("k", null, 10)).join().items().get(0).value();

    assertThat(scanned).hasSize(2);
    assertThat(read(a)).isEqualTo(scanned);
  }

  @Test
  void theOwnerShowsNoKeyThatAListHasLeftOut() {
    landUnheard(cluster.request(Kind.DELETE, Temper.WILLING, 0));

    assertThat(finished(table(b).keys("k", null, 10)).join().items()).isEmpty();

    assertThat(read(a)).isNull();
  }

  /** Lets B take key 0 from A, which goes on running and can still reach the store. */
  private void depose() {
    cutOff(a, cluster.servers.coordinatorMachines, 60 * SECOND);
    cutOff(a, List.of(b.machine(), c.machine()), 60 * SECOND);
    world.runFor(5 * SECOND);
    write(b);
  }

  private static Table<String> profiles(Service through) {
    return through.leasehold().table("profile", Codecs.string());
  }

  /** Returns the id of an update at A that lands, but ends as unknown. Its receipt stays there. */
  private RequestId updateInDoubt() {
    finished(profiles(a).async().put("ada", "ada")).join();
    finished(profiles(a).async().prefer("ada")).join();
    holdBackVerdicts(300 * MILLISECOND);
    Table<String> hasty = profiles(a).withTimeout(Duration.ofMillis(200));
    Throwable failure =
        catchThrowable(
            finished(hasty.async().update("ada", "add address", ReadOrderTest::addAddress, null))
                ::join);
    world.runFor(SECOND);
    return ((OutcomeUnknownException) failure.getCause()).requestId();
  }

  @Test
  void aDeposedOwnerDoesNotRepeatAResultThatHasBeenErased() {
    RequestId id = updateInDoubt();
    depose();
    finished(profiles(b).async().erase("ada")).join();

    assertThat(
            finished(
                profiles(a).async().update("ada", "add address", ReadOrderTest::addAddress, id)))
        .isCompletedExceptionally();
  }

  @Test
  void anOwnerWithoutALeaseStillRepeatsAResultThatStands() {
    RequestId id = updateInDoubt();
    cutOff(a, cluster.servers.coordinatorMachines, 60 * SECOND);
    world.runFor(5 * SECOND);

    assertThat(
            finished(
                profiles(a).async().update("ada", "add address", ReadOrderTest::addAddress, id)))
        .isCompletedWithValue("ada@example.com");
  }

  @Test
  void aDeposedOwnerDoesNotSayThatItOwnsTheKey() {
    depose();

    assertThat(finished(table(a).owner(Request.key(0).name()))).isCompletedExceptionally();
  }
}
