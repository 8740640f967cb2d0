package dev.leasehold.http;

import static dev.leasehold.http.Client.KEY;
import static dev.leasehold.http.Client.newKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Migration;
import dev.leasehold.Table;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A client goes back and forth between two builds, of which one has added a field. */
@Timeout(120)
class DeployTest {
  static final class Old {
    record Hero(long gold) {}
  }

  static final class New {
    record Hero(long gold, int fame) {}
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
    client.put("hero/ada", "{'gold':2,'fame':0}", KEY, newKey()).is(204);
    client.put("hero/ada", "{'gold':3,'fame':5}", KEY, newKey()).is(503, "incompatible");
    assertThat(old.get("ada").gold()).isEqualTo(2);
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
