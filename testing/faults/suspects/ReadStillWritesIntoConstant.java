// Each hero starts with a copy of a static map of stats, and stored ones are merged into it.
// Reading Ada writes her 900 hit points into the static default, and a new player is stored with
// them. With "back", a factory returns its constant for an empty slot, and decoding sets that
// constant's @JsonBackReference: after a read of Bo, the slot of Ada belongs to Bo. With "control",
// nothing is shared. 0.9.1 has both.
//
// Promise: the Javadoc of Codecs.json, rule 5: "Decoding changes nothing that your program shares".
// Cause: Ownership.separate looks only at the merged map itself, not at the values that Jackson
// merges into. The back reference is set by the holder, after the child's own check.
import java.util.List;

public class ReadStillWritesIntoConstant {
  static final String GAME =
      """
      public class Game {
        static class Stats { public int points = 10; }

        static final Map<String, Stats> BASE = Map.of("health", new Stats());

        static class Hero {
          @JsonMerge public Map<String, Stats> stats = new HashMap<>(DEFAULTS);
        }

        static class Slot {
          static final Slot EMPTY = new Slot("");
          public final String item;
          @JsonBackReference public Knight owner;

          Slot(String item) { this.item = item; }

          @JsonCreator
          static Slot of(@JsonProperty("item") String item) {
            return item.isEmpty() ? NOTHING : new Slot(item);
          }
        }

        static class Knight {
          public String name;
          @JsonManagedReference public Slot hand;
        }

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Table<Hero> heroes = member.table("hero", Codecs.json(Hero.class));
          Table<Knight> knights = member.table("knight", Codecs.json(Knight.class));
          Edition.serve(member, words -> {
            switch (words[0]) {
              case "create-merge" -> {
                Hero ada = new Hero();
                ada.stats.put("health", new Stats());
                ada.stats.get("health").points = 900;
                heroes.put("ada", ada);
              }
              case "merge" -> {
                heroes.get("ada");
                heroes.put("bo", new Hero());
                return heroes.get("bo").stats.get("health").points;
              }
              case "create-back" -> {
                for (String name : List.of("ada", "bo")) {
                  Knight knight = new Knight();
                  knight.name = name;
                  knight.hand = new Slot("");
                  knight.hand.owner = knight;
                  knights.put(name, knight);
                }
              }
              default -> {
                Knight ada = knights.get("ada");
                knights.get("bo");
                return ada.hand.owner.name;
              }
            }
            return "created";
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String kind = List.of(args).contains("back") ? "back" : "merge";
          Edition game =
              new Edition(
                  GAME.replace("DEFAULTS", control ? "Map.of(\"health\", new Stats())" : "BASE")
                      .replace("NOTHING", control ? "new Slot(item)" : "EMPTY"));
          var writer = game.start("writer");
          String created = writer.ask("create-" + kind);
          if (Edition.isRefusal(created)) return Edition.verdict(false, "no mixing", "a refusal");
          writer.stop();
          String expected = kind.equals("back") ? "ada" : "10";
          String got = game.start("reader").result(kind);
          return Edition.verdict(!got.equals(expected), expected, got);
        });
  }
}
