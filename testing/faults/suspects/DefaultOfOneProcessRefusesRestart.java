import java.util.List;

// A left-out field's default is made from the order of a Set.of, which differs in each JVM. A later
// process of the same build is refused. With "control", it is made from a list.
//
// Promise: the Javadoc of dev.leasehold, "a build that was admitted once can always come back". To
// admit that
// process would have it read a missing field in another sense.
public class DefaultOfOneProcessRefusesRestart {
  static final String GAME =
      """
      public class Game {
        @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        static class Player {
          public String land = List.copyOf(KIND.of("a", "b", "c", "d", "e", "f", "g", "h")).get(0);
        }

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Edition.serve(member, words -> {
            Table<Player> players = member.table("player", Codecs.json(Player.class));
            players.putIfAbsent("ada", new Player());
            return players.get("ada").land;
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          Edition build = new Edition(GAME.replace("KIND", control ? "List" : "Set"));
          String first = "ok " + build.start("first").result("get");
          for (String name : List.of("second", "third", "fourth", "fifth", "sixth", "seventh")) {
            var next = build.start(name);
            String got = next.ask("get");
            if (!got.equals(first)) return Edition.verdict(true, first, got);
            next.stop();
          }
          return Edition.verdict(false, first, first);
        });
  }
}
