import dev.leasehold.*;
import java.time.*;

/**
 * During a deploy that changes the type of an indexed field by a declared version, both builds use
 * the index. A drop ends as unknown, since the coordinator is down. The builds go on querying. The
 * exception's retry() then returns, which says that the index is gone, and it is still there. It
 * tests retries.md: "use its retry(), which does what is left". In the control nobody queries
 * between the drop and its retry.
 */
public class RetriedDropLeavesIndex {
  record Player(long points) {}

  record NewPlayer(String points) {}

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          Table<Player> old = site.member().table("player", Codecs.json(Player.class));
          old.put("ada", new Player(10));
          Index<Player> oldIndex = old.index("points").create();
          Codec<NewPlayer> codec =
              Codecs.versioned(
                  Codecs.json(NewPlayer.class),
                  Migration.json(
                      1,
                      player -> player.put("points", player.get("points").asText()),
                      player -> player.put("points", player.get("points").asLong())));
          Table<NewPlayer> fresh = site.member().table("player", codec);
          Index<NewPlayer> newIndex = fresh.index("points");
          Runnable queries =
              () -> {
                Rig.say("old build: " + Site.failureOf(() -> oldIndex.keys(null, 10)));
                Rig.say("new build: " + Site.failureOf(() -> newIndex.keys(null, 10)));
              };
          queries.run();
          Rig.sleep(1500);
          queries.run();
          Rig.say(site.cli("index", "player"));

          site.kill(0);
          RuntimeException failure =
              Site.failureOf(() -> fresh.withTimeout(Duration.ofSeconds(1)).index("points").drop());
          Site.expect(
              failure instanceof OutcomeUnknownException, "the drop is unknown: " + failure);
          site.start(0);
          Site.expect(Site.within(30, () -> old.get("ada") != null), "the cluster is back");
          if (!control) {
            queries.run();
            Rig.sleep(1000);
          }
          for (int tries = 0; failure != null; tries++) {
            Site.expect(
                tries < 20 && failure instanceof OutcomeUnknownException, "it ends: " + failure);
            failure = Site.failureOf(((OutcomeUnknownException) failure)::retry);
          }
          Rig.say("retry() has returned, and the table's indexes are " + fresh.indexes());
          queries.run();
          return !fresh.indexes().isEmpty();
        });
  }
}
