package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.access.TokenTable;
import dev.leasehold.server.config.Protection;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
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
}
