// SlotBagPassesAsRetry with Codecs.json: a converter stores the bag's slots and gold. A put with
// 500
// gold, under the id of a put with 100, returns normally and stores nothing. So it does in 0.11.0
// . With "control" the gold is not transient.
//
// Promise: P1, and the guide: other arguments under a used id throw.
// Cause: RetryCheck.compare sees only the elements of a collection that keeps its own.
import java.util.*;

public class JsonSlotBagPassesAsRetry {
  static final String GAME =
      """
      public class Game {
        @JsonSerialize(converter = Out.class) @JsonDeserialize(converter = In.class)
        static final class Bag extends AbstractList<String> {
          transient String[] slots;
          GOLD;
          Bag(long gold, List<String> items) { this.gold = gold; slots = items.toArray(String[]::new); }
          public String get(int i) { return slots[i]; }
          public int size() { return slots.length; }
        }
        record Stored(long gold, List<String> items) {}
        static final class Out extends StdConverter<Bag, Stored> {
          public Stored convert(Bag bag) { return new Stored(bag.gold, List.of(bag.slots)); }
        }
        static final class In extends StdConverter<Stored, Bag> {
          public Bag convert(Stored stored) { return new Bag(stored.gold(), stored.items()); }
        }
        record Player(Bag bag) {}

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Table<Player> players = member.table("player", Codecs.json(Player.class));
          RequestId id = RequestId.of("save-1", Instant.now());
          Edition.serve(member, words -> {
            players.put("ada", new Player(new Bag(Long.parseLong(words[1]), List.of("sword"))), id);
            return players.get("ada").bag().gold;
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String gold = control ? "long gold" : "transient long gold";
          var game = new Edition(GAME.replace("GOLD", gold)).start("game");
          game.require("put 100", "100");
          String got = game.ask("put 500");
          return Edition.verdict(got.equals("ok 100"), "a reused or unverified id", got);
        });
  }
}
