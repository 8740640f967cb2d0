package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.access.TokenTable;
import dev.leasehold.server.config.Protection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class TokensCommandTest {
  @Test
  void aTokenIsAddedRotatedChangedAndWithdrawn(@TempDir Path root) throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1, Protection.LOOPBACK)) {
      TokenTable tokens =
          new TokenTable(cluster.member(builder -> builder.timeout(Duration.ofSeconds(30))));
      assertThat(cluster.run("tokens list").out()).contains("no tokens");
      String first = cluster.run("tokens add", "shop", "read:player").out().strip();
      assertThat(tokens.read().join().find(first).mayRead("player")).isTrue();
      assertThat(cluster.run("tokens add", "shop", "read:x").err()).contains("exists already");
      assertThat(cluster.run("tokens add", "x", "erase:x").err()).contains("is not a right");

      String second = cluster.run("tokens rotate", "shop").out().strip();
      assertThat(cluster.run("tokens rotate", "shop").err()).contains("two secrets");
      assertThat(tokens.read().join().find(first)).isNotNull();
      assertThat(cluster.run("tokens withdraw", "shop", "--old").status()).isZero();
      assertThat(tokens.read().join().find(first)).isNull();

      cluster.run("tokens set", "shop", "run:buy:player");
      assertThat(tokens.read().join().find(second).rights()).containsExactly("run:buy:player");
      assertThat(cluster.run("tokens list").out()).contains("shop", "run:buy:player");
      assertThat(cluster.run("get", "leasehold.tokens/all", "--json").out())
          .contains("shop")
          .doesNotContain(second.substring("lh_shop_".length()));

      assertThat(cluster.run("tokens withdraw", second).err()).isNotEmpty().doesNotContain(second);
      assertThat(cluster.run("tokens withdraw", "shop").status()).isZero();
      assertThat(tokens.read().join().find(second)).isNull();
      assertThat(cluster.run("tokens withdraw", "shop").status()).isEqualTo(1);
    }
  }

  @Test
  void tokensWaitForTheOperatorAfterEachRestore(@TempDir Path root) throws IOException {
    String backup = root.resolve("backup-0").toString();
    try (TestCluster cluster = cluster(root, "old")) {
      cluster.run("tokens add", "shop", "read:player");
      cluster.run("tokens add", "leaked", "read:player");
      assertThat(areUsable(cluster)).isTrue();
      assertThat(cluster.run("backup", backup).status()).isZero();
    }
    for (int round = 1; round <= 2; round++) {
      try (TestCluster cluster = cluster(root, "restored-" + round)) {
        assertThat(cluster.run("restore", backup).status()).isZero();
        assertThat(areUsable(cluster)).isFalse();
        AtomicBoolean isUpgraded = new AtomicBoolean();
        TokenTable rolling =
            new TokenTable(cluster.member(builder -> builder), table -> isUpgraded.get());
        assertThat(rolling.read().thenCompose(rolling::areUsable).join()).isTrue();
        isUpgraded.set(true);
        assertThat(rolling.read().thenCompose(rolling::areUsable).join()).isFalse();
        cluster.run("tokens withdraw", "leaked");
        cluster.run("tokens add", "later-" + round, "read:player");
        assertThat(areUsable(cluster)).isFalse();
        assertThat(cluster.run("tokens list").out()).contains("No token works");

        assertThat(cluster.run("tokens confirm").out()).contains("shop").doesNotContain("No token");
        cluster.run("tokens rotate", "later-" + round);
        assertThat(areUsable(cluster)).isTrue();
        backup = root.resolve("backup-" + round).toString();
        assertThat(cluster.run("backup", backup).status()).isZero();
      }
    }
  }

  @Test
  void aFirstTokenNeedsNoConfirmationOfAnEarlierRestore(@TempDir Path root) throws IOException {
    String backup = root.resolve("backup").toString();
    try (TestCluster cluster = cluster(root, "old")) {
      assertThat(cluster.run("backup", backup).status()).isZero();
    }
    try (TestCluster cluster = cluster(root, "restored")) {
      assertThat(cluster.run("restore", backup).status()).isZero();
      cluster.run("tokens add", "shop", "read:player");
      assertThat(areUsable(cluster)).isTrue();
    }
  }

  private static TestCluster cluster(Path root, String name) throws IOException {
    return new TestCluster(Files.createDirectory(root.resolve(name)), 1, Protection.LOOPBACK);
  }

  private static boolean areUsable(TestCluster cluster) {
    TokenTable tokens = new TokenTable(cluster.member(builder -> builder));
    return tokens.read().thenCompose(tokens::areUsable).join();
  }
}
