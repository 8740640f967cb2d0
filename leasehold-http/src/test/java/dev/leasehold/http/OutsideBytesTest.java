package dev.leasehold.http;

import static dev.leasehold.http.Client.KEY;
import static dev.leasehold.http.Client.newKey;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import java.util.Base64;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** No body changes what its member writes afterwards. */
@Timeout(120)
class OutsideBytesTest {
  record Hero(int fame) {
    public boolean isVip() {
      return fame > 9;
    }
  }

  record Sparse(int level, @JsonInclude(JsonInclude.Include.NON_NULL) String title) {}

  record Wrapped(int level) {}

  @AutoClose final Game game = new Game();
  final Client client = game.client("shop", "read:it", "write:it");

  @Test
  void aComputedGetterThatABodyNamesStaysUnstored() {
    Codec<Hero> codec = Codecs.json(Hero.class);
    game.member.table("it", codec);
    client.put("it/a", "{'fame':1,'vip':false}", KEY, newKey(), "If-Match", "\"x\"").is(412);
    assertThat(codec.encode(new Hero(10))).asString(UTF_8).isEqualTo("{\"fame\":10}");
    assertThat(client.put("it/a", "{'fame':10,'vip':true}").is(400, "bad-value").text())
        .contains("$.vip");
  }

  @Test
  void aDefaultThatABodySpellsOutIsStillLeftOut() {
    Codec<Sparse> codec = Codecs.json(Sparse.class);
    game.member.table("it", codec);
    client.put("it/a", "{'level':1,'title':null}").is(204);
    assertThat(codec.encode(new Sparse(2, null))).asString(UTF_8).isEqualTo("{\"level\":2}");
  }

  @Test
  void anUnknownFieldBehindAnApplicationsCodecStopsNoWrite() {
    Codec<Wrapped> json = Codecs.json(Wrapped.class);
    game.member.table(
        "it",
        new Codec<Wrapped>() {
          @Override
          public byte[] encode(Wrapped value) {
            return json.encode(value);
          }

          @Override
          public Wrapped decode(byte[] bytes) {
            return json.decode(bytes);
          }

          @Override
          public String kind() {
            return "wrapped";
          }
        });
    String body = Base64.getEncoder().encodeToString("{\"level\":1,\"gems\":2}".getBytes(UTF_8));
    assertThat(client.put("it/a", "'" + body + "'").is(400, "bad-value").text()).contains("gems");
    assertThat(json.encode(new Wrapped(2))).asString(UTF_8).isEqualTo("{\"level\":2}");
  }
}
