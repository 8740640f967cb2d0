package dev.leasehold.http;

import static dev.leasehold.http.Client.KEY;
import static dev.leasehold.http.Client.newKey;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Table;
import java.util.Base64;
import java.util.List;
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

  static final class Reward {
    private final long gold;

    @JsonCreator
    Reward(@JsonProperty("gold") long gold) {
      this.gold = Math.min(gold, 100);
    }

    public long getGold() {
      return gold;
    }
  }

  static final class Fighter {
    private int health;
    private int most;
    public Reward reward;

    public int getHealth() {
      return health;
    }

    public void setHealth(int value) {
      health = Math.max(0, Math.min(value, most));
    }

    public int getMost() {
      return most;
    }

    public void setMost(int value) {
      most = value;
    }
  }

  @Test
  void aClientMakesNoObjectThatTheClassCannot() {
    Table<Fighter> fighters = game.member.table("it", Codecs.json(Fighter.class));
    client.put("it/a", "{'health':5,'most':9,'reward':{'gold':100}}").is(204);
    assertThat(fighters.get("a").health).isEqualTo(5);
    client.put("it/a", "{'health':-5,'most':9,'reward':null}").is(400, "bad-value");
    client.put("it/a", "{'health':10,'most':9,'reward':null}").is(400, "bad-value");
    client.put("it/a", "{'health':5,'most':9,'reward':{'gold':101}}").is(400, "bad-value");
  }

  record Idler(double coins, float rate) {}

  @Test
  void aFractionMayBeSpeltAsOtherLanguagesPrintIt() {
    Table<Idler> idlers = game.member.table("it", Codecs.json(Idler.class));
    for (String coins : List.of("829871234567891200", "2e+23", "0.10000000000000001")) {
      client.put("it/a", "{'coins':" + coins + ",'rate':0.10000000149011612}").is(204);
      assertThat(idlers.get("a")).isEqualTo(new Idler(Double.parseDouble(coins), 0.1f));
    }
    for (String lost : List.of("9007199254740993", "1e999", "1e-999")) {
      client.put("it/a", "{'coins':" + lost + ",'rate':0}").is(400, "bad-value");
    }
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
