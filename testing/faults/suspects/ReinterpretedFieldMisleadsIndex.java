import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * A deploy makes an Integer an int, and a long of seconds an Instant. It lists both fields in
 * Reinterpreted, as the library's refusals suggest. Get shows Ada's fame as 0, and her ban's end as
 * an Instant. But a new index and a new ranking on fame lack her, and no range of times finds her
 * ban. It tests P14, P15, "An index reads each value as your class does" (indexes.md) and "A
 * ranking reads the fields as get does" (ranking.md). In the control the new build has stored her.
 */
public class ReinterpretedFieldMisleadsIndex {
  record OldPlayer(long level, Integer fame, long bannedUntil) {}

  @Reinterpreted({"fame", "bannedUntil"})
  record Player(long level, int fame, Instant bannedUntil) {}

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          try (Leasehold old = site.member()) {
            old.table("player", Codecs.json(OldPlayer.class))
                .put("ada", new OldPlayer(99, null, 4_000_000_000L));
          }
          Table<Player> players = site.member().table("player", Codecs.json(Player.class));
          players.changes().keepFor(Duration.ofMinutes(10));
          Player ada = players.get("ada");
          Site.expect(ada.equals(new Player(99, 0, Instant.ofEpochSecond(4_000_000_000L))), "Ada");
          if (control) players.put("ada", new Player(100, ada.fame(), ada.bannedUntil()));
          Rig.say("get shows " + players.get("ada"));

          List<Supplied> answers =
              List.of(
                  () -> players.index("fame").create().where(0).keys(null, 9).items(),
                  () ->
                      players
                          .index("bannedUntil")
                          .create()
                          .above(Instant.now())
                          .keys(null, 9)
                          .items(),
                  () -> players.ranking("level", "fame").top(9));
          boolean wrong = false;
          for (Supplied answer : answers) {
            try {
              List<?> found = answer.get();
              Rig.say("found " + found);
              wrong |= found.isEmpty();
            } catch (IllegalStateException | IllegalArgumentException refused) {
              Rig.say("refused: " + refused);
            }
          }
          return wrong;
        });
  }

  interface Supplied {
    List<?> get();
  }
}
