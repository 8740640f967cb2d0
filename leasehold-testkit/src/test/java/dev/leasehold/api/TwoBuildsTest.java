package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.MovePolicy;
import dev.leasehold.Procedure;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An old build owns a key in which a new one has given items an enchantment. */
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

  @AutoClose private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final Table<OldPlayer> older = open(OldPlayer.class, OLD_STRIKE, OLD_PRICE);
  private final Table<NewPlayer> newer = open(NewPlayer.class, NEW_STRIKE, NEW_PRICE);

  private <V> Table<V> open(Class<V> type, Procedure<?, ?>... procedures) {
    return cluster
        .member(builder -> builder.register(procedures).movePolicy(MovePolicy.NEVER_MOVE))
        .table("players", Codecs.json(type));
  }

  @BeforeEach
  void storeAtTheOldBuild() {
    older.put("ada", new OldPlayer(0, null));
    newer.put("ada", new NewPlayer(1, new NewItem(7, 0, 9)));
    assertThat(older.owner("ada").orElseThrow().local()).isTrue();
  }

  @Test
  void aWriteInDoubtRunsAtANewCallerAndFailsForAnOldOne() {
    newer.apply("ada", NEW_STRIKE, null, RequestId.of("strike", Instant.now()));
    assertThatThrownBy(() -> older.apply("ada", OLD_STRIKE, null))
        .isInstanceOf(UpdateFailedException.class)
        .hasMessageContaining("@Identity");
    assertThat(newer.get("ada")).isEqualTo(new NewPlayer(1, new NewItem(7, 1, 9)));
  }

  @Test
  void anArgumentWhoseNewFieldTheOwnerWouldDropRunsAtItsCaller() {
    assertThat(newer.apply("ada", NEW_PRICE, new NewItem(7, 0, 9))).isEqualTo(16);
  }

  @Test
  void anOldBuildsPutsKeepTheFieldWhereverTheKeyIs() {
    Table<OldPlayer> anotherOld = open(OldPlayer.class);
    anotherOld.put("ada", new OldPlayer(2, anotherOld.get("ada").hand()));
    anotherOld.put("bob", anotherOld.get("ada"));
    newer.prefer("ada");
    OldPlayer read = older.get("ada");
    assertThat(older.compareAndSet("ada", read, new OldPlayer(3, read.hand()))).isTrue();
    older.put("ada", new OldPlayer(4, read.hand()));
    assertThatThrownBy(() -> older.put("ada", new OldPlayer(5, new OldItem(7, 0))))
        .isInstanceOf(UpdateFailedException.class);
    assertThat(newer.get("ada")).isEqualTo(new NewPlayer(4, new NewItem(7, 0, 9)));
    assertThat(newer.get("bob")).isEqualTo(new NewPlayer(2, new NewItem(7, 0, 9)));
  }
}
