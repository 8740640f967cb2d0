package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.AlreadyAppliedException;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.MovePolicy;
import dev.leasehold.Procedure;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An old build has come back, and owns a key in which a new one has given items an enchantment. */
class TwoBuildsTest {
  record OldItem(int kind, int wear) {}

  record OldPlayer(long gold, OldItem hand) {}

  record NewItem(int kind, int wear, int enchant) {}

  record NewPlayer(long gold, NewItem hand) {}

  private static final Command<OldPlayer, Void, Void> OLD_STRIKE =
      new Command<>(
          "strike",
          1,
          Codecs.none(),
          Codecs.none(),
          (cell, none) -> {
            OldItem hand = cell.get().hand();
            cell.set(new OldPlayer(cell.get().gold(), new OldItem(hand.kind(), hand.wear() + 1)));
            return null;
          });
  private static final Command<NewPlayer, Void, Void> NEW_STRIKE =
      new Command<>(
          "strike",
          1,
          Codecs.none(),
          Codecs.none(),
          (cell, none) -> {
            NewItem hand = cell.get().hand();
            cell.set(
                new NewPlayer(
                    cell.get().gold(), new NewItem(hand.kind(), hand.wear() + 1, hand.enchant())));
            return null;
          });
  private static final Command<OldPlayer, OldItem, Integer> OLD_PRICE =
      new Command<>(
          "price",
          1,
          Codecs.json(OldItem.class),
          Codecs.json(Integer.class),
          (cell, item) -> item.kind());
  private static final Command<NewPlayer, NewItem, Integer> NEW_PRICE =
      new Command<>(
          "price",
          1,
          Codecs.json(NewItem.class),
          Codecs.json(Integer.class),
          (cell, item) -> item.kind() + item.enchant());

  private static final Command<OldPlayer, Void, OldItem> OLD_TAKE =
      new Command<>(
          "take", 1, Codecs.none(), Codecs.json(OldItem.class), (cell, none) -> cell.get().hand());
  private static final Command<NewPlayer, Void, NewItem> NEW_TAKE =
      new Command<>(
          "take",
          1,
          Codecs.none(),
          Codecs.json(NewItem.class),
          (cell, none) -> {
            NewItem held = cell.get().hand();
            cell.set(new NewPlayer(cell.get().gold(), null));
            return held;
          });
  private static final NewPlayer ADA = new NewPlayer(1, new NewItem(7, 0, 9));

  @AutoClose private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final Table<NewPlayer> newer = open(NewPlayer.class, NEW_STRIKE, NEW_PRICE, NEW_TAKE);
  private final Table<OldPlayer> older = open(OldPlayer.class, OLD_STRIKE, OLD_PRICE, OLD_TAKE);

  private <V> Table<V> open(Class<V> type, Procedure<?, ?>... procedures) {
    return cluster
        .member(builder -> builder.register(procedures).movePolicy(MovePolicy.NEVER_MOVE))
        .table("players", Codecs.json(type));
  }

  @BeforeEach
  void storeAtTheOldBuild() {
    older.put("ada", new OldPlayer(0, null));
    newer.put("ada", ADA);
    assertThat(older.owner("ada").orElseThrow().local()).isTrue();
  }

  @Test
  void aNewBuildsCallsRunAtTheirCaller() {
    assertThat(newer.apply("ada", NEW_PRICE, new NewItem(7, 0, 9))).isEqualTo(16);
    newer.apply("ada", NEW_STRIKE, null);
    assertThat(newer.compareAndSet("ada", new NewPlayer(1, new NewItem(7, 1, 9)), ADA)).isTrue();
    assertThat(newer.apply("ada", NEW_TAKE, null)).isEqualTo(ADA.hand());
    assertThat(newer.get("ada")).isEqualTo(new NewPlayer(1, null));
  }

  @Test
  void anOldBuildsLambdaIsRefusedAndLeavesItsIdToANewOne() {
    RequestId strike = RequestId.of("strike", Instant.now());
    RequestId update = RequestId.of("update", Instant.now());
    assertRefused(() -> older.update("ada", "change", player -> player, update));
    assertThat(newer.get("ada")).isEqualTo(ADA);
    older.apply("ada", OLD_STRIKE, null, strike);
    newer.apply("ada", NEW_STRIKE, null, strike);
    assertThat(newer.update("ada", "change", player -> new NewPlayer(2, player.hand()), update))
        .isEqualTo(new NewPlayer(2, new NewItem(7, 1, 9)));
  }

  @Test
  void anOldBuildsPutsAreRefusedWhereverTheKeyIs() {
    OldPlayer alike = new OldPlayer(1, new OldItem(7, 0));
    Table<OldPlayer> anotherOld = open(OldPlayer.class);
    for (Table<?> owner : List.of(older, anotherOld, newer)) {
      owner.prefer("ada");
      assertRefused(() -> older.put("ada", alike));
      assertRefused(() -> older.compareAndSet("ada", alike, null));
      assertThat(older.putIfAbsent("ada", alike)).isFalse();
    }
    assertThat(newer.get("ada")).isEqualTo(ADA);
  }

  @Test
  void aResultThatAnOldCallerWouldSeeInPartIsKeptForARetryThroughANewOne() {
    newer.prefer("ada");
    RequestId id = RequestId.of("take", Instant.now());
    assertThatThrownBy(() -> older.apply("ada", OLD_TAKE, null, id))
        .isInstanceOf(AlreadyAppliedException.class)
        .hasCauseInstanceOf(CodecException.class);
    assertThat(newer.apply("ada", NEW_TAKE, null, id)).isEqualTo(ADA.hand());
  }

  /** Reading outdates a class in the whole JVM, so no other test uses this one. */
  record Reader(long gold) {}

  @Test
  void anOldBuildThatHasReadTheValueNeitherCopiesNorDeletesIt() {
    Table<Reader> reader = open(Reader.class);
    reader.prefer("ada");
    Reader read = reader.get("ada");
    assertThat(read).isEqualTo(new Reader(1));
    assertThatThrownBy(() -> reader.put("bo", new Reader(read.gold())))
        .isInstanceOf(CodecException.class);
    assertThatThrownBy(() -> reader.delete("ada")).isInstanceOf(CodecException.class);
    newer.apply("ada", NEW_STRIKE, null);
    assertThat(newer.getAll(List.of("ada", "bo")))
        .isEqualTo(Map.of("ada", new NewPlayer(1, new NewItem(7, 1, 9))));
    reader.erase("ada");
    assertThat(newer.get("ada")).isNull();
  }

  private static void assertRefused(ThrowingCallable write) {
    assertThatThrownBy(write)
        .isInstanceOf(UpdateFailedException.class)
        .hasCauseInstanceOf(CodecException.class)
        .hasMessageContainingAll("[enchant]", "newer build", "@Retired");
  }
}
