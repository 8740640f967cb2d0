package dev.leasehold.internal.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class TokenListTest {
  /** As 0.12.0 stores it. */
  private static final String STORED =
      """
      {"tokens":{"shop":{"name":"shop","rights":["read:player","run:deposit:player,guild"],
      "digests":["f549d5526bd38344ce0c61e999907d9ca6ac969765862321c5738365a9c4c5c0"]}}}
      """;

  @Test
  void storedTokensKeepTheirSecretsAndRights() {
    TokenList all = Codecs.json(TokenList.class).decode(STORED.getBytes(StandardCharsets.UTF_8));
    Token shop = all.find("lh_shop_00");

    assertThat(all.find("lh_shop_01")).isNull();
    assertThat(shop.mayRead("player")).isTrue();
    assertThat(shop.mayWrite("player")).isFalse();
    assertThat(shop.tablesFor("deposit")).containsExactly(List.of("player", "guild"));
  }
}
