package dev.leasehold.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.testkit.Build;
import dev.leasehold.testkit.EmbeddedCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Compiles the manual's recipe, and follows its steps beside a build with the same names. */
@Timeout(180)
class MigrationManualTest {
  private static final String OLD_PLAYERS =
      """
      import dev.leasehold.*;
      public class Players {
        record Player(String name, long gold) {}
        static Table<Player> open(Leasehold leasehold) {
          return leasehold.table("player", Codecs.json(Player.class));
        }
      }
      """;

  private static final String SHOP =
      """
      import dev.leasehold.*;
      class Shop {
        final Table<Players.Player> players;
        Shop(Leasehold leasehold) { players = Players.open(leasehold); }
        long earn(String key, long gold, long gems) {
          return players.update(key, p -> new Players.Player(p.name(), %s))%s;
        }
      }
      """;

  interface Shop {
    long earn(String key, long gold, long gems);
  }

  @Test
  void theRecipeMovesTheGoldAndRollsItBack(@TempDir Path folder) throws Exception {
    Matcher recipe =
        Pattern.compile("(?s)```java\n(.*?)```")
            .matcher(Files.readString(Path.of("..", "docs", "migrations.md")));
    assertThat(recipe.find()).isTrue();
    assertThat(recipe.group(1).lines()).hasSizeLessThan(30);
    String wallet = "new Players.Wallet(p.wallet().gold() + gold, p.wallet().gems() + gems)";

    try (Build first =
            compile(folder, "1", OLD_PLAYERS, SHOP.formatted("p.gold() + gold", ".gold()"));
        Build second =
            compile(folder, "2", recipe.group(1), SHOP.formatted(wallet, ".wallet().gold()"));
        EmbeddedCluster cluster = EmbeddedCluster.start()) {
      Table<byte[]> raw = cluster.member().table("player", Codecs.raw());
      raw.put("ada", "{\"name\":\"Ada\",\"gold\":100}".getBytes(UTF_8));
      Leasehold oldMember = cluster.member();
      Shop old = first.create(Shop.class, "Shop", oldMember);
      Shop fresh = second.create(Shop.class, "Shop", cluster.member());

      assertThat(fresh.earn("ada", 1, 0)).isEqualTo(101);
      assertThat(old.earn("ada", 1, 0)).isEqualTo(102);
      assertThatThrownBy(() -> fresh.earn("ada", 0, 1))
          .hasMessageContainingAll("player/ada", "gems", "leasehold migrate player --to 1");

      oldMember.close();
      cluster.migrate("player", 1);
      assertThat(raw.get("ada"))
          .asString()
          .isEqualTo("{\"@leasehold.v\":1,\"name\":\"Ada\",\"wallet\":{\"gold\":102,\"gems\":0}}");
      assertThatThrownBy(() -> first.create(Shop.class, "Shop", cluster.member()))
          .hasMessageContaining("leasehold migrate player --to 0");

      fresh.earn("ada", 0, 1);
      assertThatThrownBy(() -> cluster.migrate("player", 0)).hasMessageContainingAll("ada", "gems");
      fresh.earn("ada", 10, -1);
      cluster.migrate("player", 0);
      assertThat(first.create(Shop.class, "Shop", cluster.member()).earn("ada", 1, 0))
          .isEqualTo(113);
    }
  }

  private static Build compile(Path parent, String name, String players, String shop)
      throws Exception {
    Path folder = Files.createDirectory(parent.resolve(name));
    Jvm.run(
        folder,
        "javac",
        "-proc:none",
        "-cp",
        System.getProperty("java.class.path"),
        Files.writeString(folder.resolve("Players.java"), players).toString(),
        Files.writeString(folder.resolve("Shop.java"), shop).toString());
    return Build.of(folder);
  }
}
