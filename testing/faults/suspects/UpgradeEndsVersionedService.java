import dev.leasehold.*;
import java.util.*;

/**
 * Two services share a table of version 1 on 0.12.0. The game's class gives new heroes 3 lives, and
 * the shop's has no default. Both always store that field, so tables without versions admit both
 * too. They are rebuilt with the new library and no other change, and both start and serve. A
 * minute later the cluster's level rises, which cannot be undone. One of them then fails every
 * call, is not live, and is refused at each restart. It tests upgrading.md: "A cluster of 0.12.0
 * rolls to 0.13.0 while it serves". With "setting" they are two instances of one build, whose
 * serializer holds the service's settings. The control declares no version.
 */
public class UpgradeEndsVersionedService {
  static final String GAME =
      """
      public class Game {
        static class Hero {
          public int level;
          public int lives LIVES;
          public Long gold;
        }

        static class Out extends com.fasterxml.jackson.databind.JsonSerializer<Long> {
          final Map<String, String> settings = Map.of("format", "%d", "instance", System.getProperty("name"));

          public void serialize(Long gold, com.fasterxml.jackson.core.JsonGenerator out,
              com.fasterxml.jackson.databind.SerializerProvider unused) throws java.io.IOException {
            out.writeString(settings.get("format").formatted(gold));
          }
        }

        static final Codec<Hero> PLAIN = Codecs.json(MAPPER Hero.class);

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Edition.serve(member, words -> {
            if (words[0].equals("health")) return member.isLive() + " " + member.problems();
            Hero hero = new Hero();
            hero.lives = 2;
            member.table("hero", CODEC).put(words[1], hero);
            return member.table("hero", CODEC).get(words[1]).lives;
          });
        }
      }
      """;

  public static void main(String[] args) {
    String old = System.getenv("JARS_0_12_0");
    boolean setting = List.of(args).contains("setting");
    Edition.checkFrom(
        old,
        args,
        (rig, control) -> {
          String mapper =
              "new ObjectMapper().registerModule(new SimpleModule().addSerializer(Long.class, new Out())),";
          String both =
              GAME.replace("CODEC", control ? "PLAIN" : "Codecs.versioned(PLAIN, 1)")
                  .replace("MAPPER", setting ? mapper : "");
          String game = both.replace("LIVES", "= 3");
          String shop = setting ? game : both.replace("LIVES", "");
          var oldGame = new Edition(game, old).start("old game", "-Dname=a");
          oldGame.require("put ada", "2");
          var oldShop = new Edition(shop, old).start("old shop", "-Dname=b");
          oldShop.require("put bo", "2");
          oldGame.stop();
          oldShop.stop();

          Edition newGame = new Edition(game), newShop = new Edition(shop);
          rig.upgrade();
          var services =
              List.of(newGame.start("game", "-Dname=a"), newShop.start("shop", "-Dname=b"));
          for (var each : services) each.require("put ada", "2");
          Edition.need(
              Site.within(120, () -> Rig.metric(0, "leasehold_upgrade_pending") == 0), "the level");
          Rig.sleep(5000);
          List<String> got = new ArrayList<>();
          for (var each : services) got.add(each.ask("put ada"));
          for (var each : services) each.ask("health");
          got.add(newGame.start("game again", "-Dname=a").ask("put ada"));
          got.add(newShop.start("shop again", "-Dname=b").ask("put ada"));
          return Edition.verdict(!got.stream().allMatch("ok 2"::equals), "that all serve", got);
        });
  }
}
