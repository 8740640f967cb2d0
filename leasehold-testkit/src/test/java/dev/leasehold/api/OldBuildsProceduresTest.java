package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.internal.codec.OutdatedTypes;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Calls of an old build that a new field must not stop. */
class OldBuildsProceduresTest {
  record OldItem(String kind) {}

  record Old(long level, OldItem item) {}

  record NewItem(String kind, long level) {}

  record New(long level, NewItem item) {}

  record Emoting(long level, OldItem item, Set<String> emotes) {
    Emoting {
      emotes = emotes == null ? new HashSet<>(List.of("BB", "Aa")) : emotes;
    }
  }

  @AutoClose private final EmbeddedCluster cluster = EmbeddedCluster.start();

  private final class Build<P> {
    final Command<P, Long, P> change;
    final Table<P> players;

    Build(Class<P> type, BiFunction<P, Long, P> code, boolean returnsTheValue) {
      change =
          new Command<>(
              "change",
              1,
              Codecs.int64(),
              Codecs.json(type),
              (cell, number) -> {
                cell.set(code.apply(cell.get(), number));
                return returnsTheValue ? cell.get() : code.apply(cell.get(), number + 1);
              });
      players =
          cluster
              .member(builder -> builder.register(change).timeout(Duration.ofSeconds(30)))
              .table("heroes", Codecs.json(type));
    }
  }

  /** A read in part outdates its class in the whole JVM. */
  @AfterEach
  void giveUpAllFields() {
    OutdatedTypes.retired("heroes", field -> true);
  }

  @Test
  void oneMayChangeANamesakeOfAMissedFieldButNotThatField() {
    var canary =
        new Build<>(New.class, (p, level) -> new New(p.level + 1, new NewItem("axe", level)), true);
    canary.players.put("ada", new New(1, new NewItem("axe", 5)));
    var old = new Build<>(Old.class, (p, level) -> new Old(p.level + 1, p.item), true);
    assertThat(old.players.get("ada").level).isEqualTo(1);

    assertThat(old.players.apply("ada", old.change, 5L).level).isEqualTo(2);
    assertThatThrownBy(() -> old.players.apply("ada", old.change, 0L))
        .isInstanceOf(UpdateFailedException.class);
    assertThat(canary.players.get("ada")).isEqualTo(new New(2, new NewItem("axe", 5)));
  }

  @Test
  void oneGetsAResultWhoseNewHashSetIsUnset() {
    var canary = new Build<>(Emoting.class, (p, level) -> new Emoting(level, null, null), false);
    RequestId id = RequestId.of("order", Instant.now());
    assertThat(canary.players.apply("ada", canary.change, 7L, id).level).isEqualTo(8);

    var old = new Build<>(Old.class, (p, level) -> new Old(level, null), false);
    assertThat(old.players.apply("ada", old.change, 7L, id).level).isEqualTo(8);
  }
}
