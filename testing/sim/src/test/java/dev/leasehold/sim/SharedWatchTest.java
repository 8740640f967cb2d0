package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Table;
import dev.leasehold.Watch;
import dev.leasehold.internal.peer.AlarmMessages.Ring;
import dev.leasehold.internal.peer.PeerMessage.Response;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.Network.Packet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Member B watches a catalogue that A owns. */
class SharedWatchTest extends Stage {
  private static final String KEY = "catalogue";
  private static final int BYTES = 20_000;

  private int fetches;

  @Override
  boolean isRoomy() {
    return true;
  }

  @BeforeEach
  void giveTheCatalogueToA() {
    finished(config(a).async().prefer(KEY)).join();
    change(1);
    cluster.network.watch(p -> fetches += isCatalogue(p) ? 1 : 0, 600 * SECOND);
  }

  @Test
  void aChangeIsFetchedOnceForAllOfAMembersWatches() {
    List<CompletableFuture<byte[]>> next = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      next.add(watch(b).nextAsync());
    }
    fetches = 0;

    change(2);
    world.runFor(3 * SECOND);

    assertThat(next).allMatch(state -> state.isDone() && state.join()[0] == 2);
    assertThat(fetches).isOne();
  }

  @Test
  void aNewWatchGetsThePresentStateThoughTheOthersHaveYetToHearOfIt() {
    CompletableFuture<byte[]> older = watch(b).nextAsync();
    delay(a, Ring.class, SECOND, SECOND / 10);
    change(2);

    assertThat(finished(config(b).watch(KEY).nextAsync()).join()[0]).isEqualTo((byte) 2);
    assertThat(finished(older).join()[0]).isEqualTo((byte) 2);
  }

  @Test
  void anotherKeysCallPassesTheWatchesThatAreBeingTold() {
    List<Watch<byte[]>> watches = new ArrayList<>();
    for (int i = 0; i < 5000; i++) {
      watches.add(config(b).watch(KEY));
    }
    watches.stream().map(Watch::nextAsync).toList().forEach(first -> finished(first).join());
    List<CompletableFuture<byte[]>> next = watches.stream().map(Watch::nextAsync).toList();
    var unused = config(a).async().put(KEY, catalogue(2));
    assertThat(world.runUntil(next.get(0)::isDone, SECOND)).isTrue();

    cluster.await(b, cluster.request(Kind.COMMAND, Temper.WILLING, 0), null);

    assertThat(next.stream().filter(CompletableFuture::isDone).count()).isLessThan(2500);
    world.runFor(100 * MILLISECOND);
    assertThat(next).allMatch(state -> state.isDone() && state.join()[0] == 2);
  }

  @Test
  void anAnswerThatTakesLongerThanACallsTimeoutIsUsed() {
    CompletableFuture<byte[]> next = watch(b).nextAsync();
    cluster.network.delay(this::isCatalogue, 5 * SECOND, 60 * SECOND);
    b.backUpLinks(6 * SECOND);
    long readsOfTheStore = b.leasehold().stats().directReads();
    fetches = 0;

    change(2);
    world.runFor(6 * SECOND);

    assertThat(next).isDone();
    assertThat(fetches).isOne();
    assertThat(b.leasehold().stats().directReads()).isEqualTo(readsOfTheStore);
  }

  @Test
  void theAnswerToAReadThatWasSentAgainIsUsedAndItsAlarmStands() {
    Watch<byte[]> watch = watch(b);
    CompletableFuture<byte[]> next = watch.nextAsync();
    cluster.network.delay(this::isCatalogue, 1500 * MILLISECOND, 2 * SECOND);
    cutOff(b, cluster.servers.storeMachines, 60 * SECOND);

    change(2);
    world.runFor(1600 * MILLISECOND);
    assertThat(next).isDone();

    world.runFor(SECOND);
    CompletableFuture<byte[]> third = watch.nextAsync();
    change(3);
    assertThat(world.runUntil(third::isDone, 100 * MILLISECOND)).isTrue();
  }

  /** Returns a watch that has got its first state. */
  private Watch<byte[]> watch(Service member) {
    Watch<byte[]> watch = config(member).watch(KEY);
    finished(watch.nextAsync()).join();
    return watch;
  }

  private void change(int round) {
    finished(config(a).async().put(KEY, catalogue(round))).join();
  }

  private boolean isCatalogue(Packet packet) {
    return packet.body() instanceof Response response
        && response.result() instanceof Result.Found found
        && found.value().size() >= BYTES;
  }

  private static byte[] catalogue(int round) {
    byte[] bytes = new byte[BYTES];
    bytes[0] = (byte) round;
    return bytes;
  }

  private static Table<byte[]> config(Service member) {
    return member.leasehold().table("config", Codecs.bytes());
  }
}
