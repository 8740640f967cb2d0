package dev.leasehold.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.AsyncTable;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Limits;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.TableKey;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Answer.Outcome;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Mistakes in a game's own code, and builds that differ. */
class GameScenarioTest extends Stage {
  /** This key's table gives every reader a copy, and every {@link Request} scribbles on it. */
  private static final int MUTABLE_KEY = 1;

  record OldHero(long gold) {}

  record NewHero(long gold, String title) {}

  @Test
  void neitherAThrowingUpdateNorAnEditedValueChangesAnything() {
    Request put = cluster.request(Kind.PUT, Temper.WILLING, MUTABLE_KEY);
    cluster.await(a, put, null);
    for (Service caller : List.of(a, b)) {
      for (Kind kind : List.of(Kind.LAMBDA, Kind.COMMAND)) {
        assertThat(
                cluster
                    .await(caller, cluster.request(kind, Temper.THROWING, MUTABLE_KEY), null)
                    .outcome())
            .isEqualTo(Outcome.FAILED);
        assertThat(
                cluster
                    .await(caller, cluster.request(Kind.GET, Temper.WILLING, MUTABLE_KEY), null)
                    .text())
            .isEqualTo("<" + put.number() + ">");
      }
    }
    assertThat(cluster.servers.durable.trail(MUTABLE_KEY)).containsExactly(put.number());
  }

  @Test
  void aValueThatCannotBeStoredFailsAloneAmongNinetyNine() {
    AsyncTable<byte[]> blobs = a.leasehold().table("blobs", Codecs.bytes()).async();
    finished(blobs.put("x", new byte[0])).join();
    long commits = a.leasehold().stats().commits();
    List<CompletableFuture<byte[]>> updates = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      int growth = i == 50 ? Limits.MAX_VALUE_BYTES : 1;
      updates.add(blobs.update("x", old -> new byte[old.length + growth]));
    }
    assertThat(
            updates.stream()
                .map(this::finished)
                .filter(CompletableFuture::isCompletedExceptionally))
        .containsExactly(updates.get(50));
    assertThatThrownBy(updates.get(50)::join).hasCauseInstanceOf(UpdateFailedException.class);
    assertThat(finished(blobs.get("x")).join()).hasSize(99);
    assertThat(a.leasehold().stats().commits() - commits).isLessThan(5);
  }

  @Test
  void aCommandThatTheOwnerLacksRunsOnceAndTheKeyStays() {
    a.close(() -> cluster.replace(a, true));
    assertThat(world.runUntil(() -> cluster.services.get(0).up(), World.SECOND)).isTrue();
    Service old = cluster.services.get(0);
    read(old);
    assertThat(List.of(write(b), write(c), write(b)))
        .isEqualTo(Arrays.stream(stored()).skip(1).boxed().toList());
    assertThat(cluster.ownerOf(0)).isSameAs(old);
    assertThat(old.leasehold().stats().claims()).isOne();
  }

  @Test
  void aThreadsTransfersShareCommitsThoughOneKeysOwnerLacksTheProcedure() {
    a.close(() -> cluster.replace(a, true));
    assertThat(world.runUntil(() -> cluster.services.get(0).up(), World.SECOND)).isTrue();
    write(cluster.services.get(0));
    write(b);
    cluster.await(b, cluster.request(Request.Kind.PUT, Rules.Temper.WILLING, 1), null);
    cluster.slowStore(100 * World.MILLISECOND, 5 * World.SECOND);
    long commits = b.leasehold().stats().commits();

    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      b.call(
          cluster.request(Request.Kind.TRANSFER, Rules.Temper.WILLING, 0, 1), null, answers::add);
    }
    world.runFor(4 * World.SECOND);

    assertThat(answers).hasSize(40).allMatch(Answer::settled);
    assertThat(b.leasehold().stats().commits() - commits).isLessThan(10);
  }

  @Test
  void aFieldThatANewBuildAddedSurvivesAnOldBuildsWrites() {
    AsyncTable<NewHero> newer = a.leasehold().table("heroes", Codecs.json(NewHero.class)).async();
    finished(newer.put("ada", new NewHero(1, "Countess"))).join();
    AsyncTable<OldHero> older = b.leasehold().table("heroes", Codecs.json(OldHero.class)).async();
    assertThatThrownBy(finished(older.update("ada", hero -> new OldHero(hero.gold() + 1)))::join)
        .hasRootCauseInstanceOf(CodecException.class);
    assertThatThrownBy(finished(older.put("ada", new OldHero(3)))::join)
        .hasRootCauseInstanceOf(CodecException.class);
    assertThat(finished(newer.get("ada")).join()).isEqualTo(new NewHero(1, "Countess"));
  }

  @Test
  void aTradeWithOneKeyOnBothSidesIsRefused() {
    TableKey<int[]> key = Request.open(b.leasehold(), 0);
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> b.leasehold().transactAsync(Rules.TRANSFER, key, key, new int[] {9, 0, 1, 1}));
    assertThat(read(b)).containsExactly(first);
  }

  @Test
  void anIdThatIsReusedWithOtherArgumentsChangesNothing() {
    Request original = purchase();
    cluster.await(b, original, order("17"));
    assertThatThrownBy(finished(purchase().call(c.leasehold(), order("17")))::join)
        .hasCauseInstanceOf(RequestIdReusedException.class)
        .hasMessageContaining("with other arguments, and that request took effect");
    assertThat(read(c)).containsExactly(first, original.number());
  }
}
