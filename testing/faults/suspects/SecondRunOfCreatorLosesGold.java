// A hero's factory adopts the items that have no owner yet. Selling an item pays its owner.
// Decoding runs the factory twice on the same items, which stay with the hero that is thrown away.
// So the sale is confirmed, the sword is gone, and no gold is paid. With "party", a factory takes
// the leader off its list, and a value that 0.9.1 stored cannot be read. With "control", all runs
// on 0.9.1.
//
// Promise: P8; a sound class that 0.9.1 took.
// Cause: Ownership.make gives both runs of a creator the same mutable arguments.
import java.util.List;

public class SecondRunOfCreatorLosesGold {
  static final String GAME =
      """
      public class Game {
        static class Item {
          public int price = 100;
          transient Hero owner;

          void sell() { owner.gold += price; }
        }

        static class Hero {
          public final List<Item> items = new ArrayList<>();
          public int gold;

          @JsonCreator
          static Hero of(@JsonProperty("items") List<Item> items) {
            Hero hero = new Hero();
            for (Item item : items) {
              if (item.owner == null) item.owner = hero;
              hero.items.add(item);
            }
            return hero;
          }
        }

        static class Party {
          private String leader;
          private List<String> others;
          public int level;

          @JsonCreator
          static Party of(@JsonProperty("members") List<String> members) {
            Party party = new Party();
            party.leader = members.remove(0);
            party.others = members;
            return party;
          }

          public List<String> getMembers() {
            List<String> all = new ArrayList<>(others);
            all.add(0, leader);
            return all;
          }
        }

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Table<Hero> heroes = member.table("hero", Codecs.json(Hero.class));
          Table<Party> parties = member.table("party", Codecs.json(Party.class));
          Edition.serve(member, words -> {
            if (words[0].equals("party")) return parties.get("a").getMembers();
            if (words[0].equals("create")) {
              heroes.put("ada", Hero.of(List.of(new Item())));
              parties.put("a", Party.of(new ArrayList<>(List.of("ada", "bo"))));
            } else {
              heroes.update("ada", ada -> { ada.items.remove(0).sell(); return ada; });
            }
            Hero ada = heroes.get("ada");
            return ada.items.size() + " items, " + ada.gold + " gold";
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.checkFrom(
        System.getenv("JARS_0_9_1"),
        args,
        (rig, control) -> {
          Edition released = new Edition(GAME, rig.jars);
          var before = released.start("0.9.1");
          before.require("create", "1 items, 0 gold");
          before.stop();
          if (!control) rig.upgrade();
          var after = (control ? released : new Edition(GAME)).start("next");
          boolean party = List.of(args).contains("party");
          String expected = party ? "ok [ada, bo]" : "ok 0 items, 100 gold";
          String got = after.ask(party ? "party" : "sell");
          return Edition.verdict(!got.equals(expected), expected, got);
        });
  }
}
