package dev.leasehold.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.leasehold.Codecs;
import dev.leasehold.Ranking;
import dev.leasehold.Table;
import dev.leasehold.testkit.EmbeddedCluster;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kotlin's value classes are stored as their bare bits, which may sort otherwise than they do. */
class KotlinIndexTest {
  private static final String SOURCE =
      """
      import kotlin.time.Duration
      class Game { @JvmInline value class Fame(val points: UShort) }
      data class Hero(
          val level: UByte, val fame: Game.Fame, val points: UInt, val gold: ULong,
          val ban: Duration = Duration.ZERO)
      fun low() = Hero(1u, Game.Fame(1u), 1u, 1u)
      fun high() = Hero(200u, Game.Fame(60_000u), 3_000_000_000u, ULong.MAX_VALUE)
      fun bound(): Any = 100u
      """;

  @Test
  @SuppressWarnings("unchecked") // The class is known only at run time.
  void unsignedNumbersSortByTheirValueAndADurationIsRefused(@TempDir Path folder) throws Exception {
    Path source = Files.writeString(folder.resolve("Game.kt"), SOURCE);
    try (URLClassLoader classes = KotlinTest.compile(source, folder);
        EmbeddedCluster cluster = EmbeddedCluster.start()) {
      Class<?> game = classes.loadClass("GameKt");
      Table<Object> heroes =
          cluster
              .member(builder -> builder.timeout(Duration.ofSeconds(30)))
              .table("hero", Codecs.json((Class<Object>) classes.loadClass("Hero")));
      heroes.changes().keepFor(Duration.ofHours(1));
      heroes.put("low", game.getMethod("low").invoke(null));
      heroes.put("high", game.getMethod("high").invoke(null));
      Object hundred = game.getMethod("bound").invoke(null);

      for (String field : List.of("level", "fame", "points", "gold")) {
        assertThat(heroes.index(field).create().above(hundred).keys(null, 5).items())
            .as(field)
            .containsExactly("high");
        assertThat(heroes.index(field).above(-1).keys(null, 5).items())
            .containsExactly("low", "high");
      }
      try (Ranking board = heroes.ranking("gold")) {
        assertThat(board.top(1).get(0).score()).isEqualByComparingTo("18446744073709551615");
      }
      assertThatIllegalArgumentException()
          .isThrownBy(() -> heroes.index("ban").create())
          .withMessageContaining("Duration");
    }
  }
}
