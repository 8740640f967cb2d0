package dev.leasehold.http;

import static dev.leasehold.http.Client.KEY;
import static dev.leasehold.http.Client.newKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.Migration;
import dev.leasehold.Table;
import dev.leasehold.internal.access.TokenTable;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A client goes back and forth between two builds, of which one has added a field. */
@Timeout(120)
class DeployTest {
  private static final String VERSION = "Leasehold-Version";

  /** Gold in version 0, and silver in version 1. */
  record Purse(long coins) {}

  private static final Codec<Purse> SILVER =
      Codecs.versioned(
          Codecs.json(Purse.class),
          Migration.json(
              1,
              purse -> purse.put("coins", purse.path("coins").asLong() * 100),
              purse -> purse.put("coins", purse.path("coins").asLong() / 100)));

  static final class Old {
    record Hero(long gold) {}

    record Order(String item) {}
  }

  static final class New {
    record Hero(long gold, int fame) {}

    record Order(String item, int count) {}
  }

  @AutoClose final Game game = new Game();

  private Client serve(Leasehold member, String secret) {
    return new Client(game.serve(member, LeaseholdHttp.Builder::start).port(), secret);
  }

  @Test
  void clientsSeeABuildsNewestVersionWhicheverIsStored() {
    String secret = game.tokens.add("client", "read:hero", "write:hero");
    Table<Old.Hero> old = game.join().table("hero", Codecs.json(Old.Hero.class));
    old.put("ada", new Old.Hero(1));
    Leasehold newBuild = game.join();
    Migration fame = Migration.json(1, hero -> {}, hero -> hero.remove("fame"));
    newBuild.table("hero", Codecs.versioned(Codecs.json(New.Hero.class), fame));
    Client client = serve(newBuild, secret);

    assertThat(client.get("hero/ada").text()).isEqualTo("{'gold':'1','fame':0}");
    client.put("hero/ada", "{'gold':2,'fame':0}", KEY, newKey(), VERSION, "1").is(204);
    client
        .put("hero/ada", "{'gold':3,'fame':5}", KEY, newKey(), VERSION, "1")
        .is(503, "incompatible");
    assertThat(old.get("ada").gold()).isEqualTo(2);
  }

  @Test
  void aValueIsNeverTakenInAnotherVersionThanItWasReadIn() {
    String secret = game.tokens.add("client", "read:purse", "write:purse");
    Leasehold oldBuild = game.join();
    oldBuild.table("purse", Codecs.json(Purse.class));
    Client viaOld = serve(oldBuild, secret);
    viaOld.put("purse/ada", "{'coins':500}").is(204);
    Leasehold newBuild = game.join();
    newBuild.table("purse", SILVER);
    Client viaNew = serve(newBuild, secret);

    Client.Reply gold = viaOld.get("purse/ada");
    viaNew.put("purse/ada", gold.text()).is(409, "wrong-version");
    Client.Reply silver = viaNew.get("purse/ada");
    viaOld.put("purse/ada", silver.text()).is(409, "wrong-version");
    assertThat(gold.header(VERSION)).isEqualTo("0");
    assertThat(silver.header(VERSION)).isEqualTo("1");

    viaNew.put("purse/ada", gold.text(), KEY, newKey(), VERSION, "0").is(409, "wrong-version");
    viaOld.put("purse/ada", silver.text(), KEY, newKey(), VERSION, "1").is(409, "wrong-version");
    viaNew.get("purse/ada", VERSION, "0").is(409, "wrong-version");
    viaOld.put("purse/ada", gold.text(), KEY, newKey(), VERSION, "0").is(204);
    viaNew.put("purse/ada", silver.text(), KEY, newKey(), VERSION, "1").is(204);
    viaNew
        .put("purse/ada", silver.text(), KEY, newKey(), "If-Match", silver.header("etag"))
        .is(204);
    assertThat(viaOld.get("purse/ada").text()).isEqualTo(gold.text());

    // An empty purse looks the same in both versions.
    String tag = viaOld.put("purse/bo", "{'coins':0}", KEY, newKey(), VERSION, "0").header("etag");
    viaNew.put("purse/bo", "{'coins':500}", KEY, newKey(), "If-Match", tag).is(412);
  }

  @Test
  void aClientNeedsNoVersionWhileTheLastReleaseMayRun() {
    Leasehold member = game.join();
    member.table("purse", SILVER);
    AtomicBoolean isUpgraded = new AtomicBoolean();
    TokenTable tokens = new TokenTable(member, table -> isUpgraded.get());
    int port = game.serve(member, http -> http.start(new Capacity(9), tokens)).port();
    Client client = new Client(port, game.tokens.add("client", "read:purse", "write:purse"));

    client.put("purse/ada", "{'coins':100}").is(204);
    client.get("purse/ada").is(200);
    assertThat(member.table("leasehold.http-versions", Codecs.int64()).get("purse")).isNull();
    isUpgraded.set(true);
    client.put("purse/ada", "{'coins':100}").is(409, "wrong-version");
  }

  @Test
  void anArgumentNamesItsVersionToo() {
    Command<Long, Purse, Long> earn =
        new Command<>("earn", 1, SILVER, Codecs.int64(), (cell, purse) -> purse.coins);
    Leasehold member = game.cluster.member(builder -> builder.register(earn));
    member.table("gold", Codecs.int64());
    Client client = serve(member, game.tokens.add("client", "run:earn:gold"));
    String body = "{'keys':[{'table':'gold','key':'a'}],'argument':{'coins':100}}";
    client.send("POST", "procedures/earn/1", body, KEY, newKey()).is(409, "wrong-version");
    client.send("POST", "procedures/earn/1", body, KEY, newKey(), VERSION, "1").is(200);
  }

  private <A> Client shop(Class<A> order, String secret) {
    Command<Long, A, Void> buy =
        new Command<>(
            "buy",
            1,
            Codecs.json(order),
            Codecs.none(),
            (cell, unused) -> {
              cell.set(1L);
              return null;
            });
    Leasehold member = game.cluster.member(builder -> builder.register(buy));
    member.table("gold", Codecs.int64());
    return serve(member, secret);
  }

  @Test
  void anArgumentOfALaterBuildIsLeftOutOfHistoryAndStopsNoCall() {
    game.gold.history().keepFor(Duration.ofDays(1));
    String secret = game.tokens.add("shop", "run:buy:gold", "history:gold");
    Client viaOld = shop(Old.Order.class, secret);
    shop(New.Order.class, secret)
        .run(newKey(), "buy", "{'item':'a','count':3}", "gold/ada")
        .is(200);

    assertThat(viaOld.history("gold/ada").is(200).text())
        .contains("'buy'")
        .doesNotContain("argument");
    viaOld.run(newKey(), "buy", "{'item':'a'}", "gold/bo").is(200);
    assertThat(viaOld.history("gold/bo").text()).contains("'argument':{'item':'a'}");
  }

  @Test
  void retriesAndTagsHoldAcrossBuildsAndTheNewFieldIsKept() {
    String secret = game.tokens.add("client", "read:hero", "write:hero");
    Leasehold oldBuild = game.join();
    oldBuild.table("hero", Codecs.json(Old.Hero.class));
    Leasehold newBuild = game.join();
    Table<New.Hero> heroes = newBuild.table("hero", Codecs.json(New.Hero.class));
    Client viaOld = serve(oldBuild, secret);
    Client viaNew = serve(newBuild, secret);

    String key = newKey();
    viaOld.put("hero/ada", "{'gold':1}", KEY, key).is(204);
    heroes.put("ada", new New.Hero(2, 0));
    viaNew.put("hero/ada", "{'gold':1}", KEY, key).is(204);
    assertThat(heroes.get("ada").gold()).isEqualTo(2);

    String tag = viaNew.get("hero/ada").header("etag");
    viaOld.put("hero/ada", "{'gold':3,'fame':0}", KEY, newKey(), "If-Match", tag).is(204);

    String early = newKey();
    viaNew.put("hero/ada", "{'gold':3,'fame':5}", KEY, early).is(503, "incompatible");
    oldBuild.close();
    while (viaNew.put("hero/ada", "{'gold':3,'fame':5}", KEY, early).status() == 503) {
      Thread.onSpinWait();
    }
    viaNew.put("hero/ada", "{'gold':4}").is(409, "would-drop-fields");
    assertThat(heroes.get("ada")).isEqualTo(new New.Hero(3, 5));
  }
}
