// A bag extends ArrayList, and has a transient field for its gold, which the service's own codec
// stores. Its items take over 1 KiB. A put with 500 gold, under the id of a put with 100, returns
// normally and stores nothing. With "control" the bag is small, and the put is told of the reuse.
//
// Promise: P1; the changelog's "Another request no longer passes for a retry by an added or
// transient field". The known issue names only "a sorted set's comparator or the like".
// Cause: ArgumentState.hidesField sees that the digest lacks the field, but digestOfAllFields lacks
// it too, since Digest takes only a collection's elements. RetryCheck.areStatesWhole trusts that.
import java.util.*;

public class LargeBagPassesAsRetry {
  static final String GAME =
      """
      public class Game {
        static final class Bag extends ArrayList<String> { transient long gold; }

        static final class BagCodec implements Codec<Bag> {
          public byte[] encode(Bag bag) { return (bag.gold + "," + String.join(",", bag)).getBytes(); }
          public Bag decode(byte[] bytes) {
            List<String> parts = List.of(new String(bytes).split(","));
            Bag bag = new Bag();
            bag.gold = Long.parseLong(parts.get(0));
            bag.addAll(parts.subList(1, parts.size()));
            return bag;
          }

          public String kind() {
            return "own";
          }
        }

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Table<Bag> bags = member.table("bag", new BagCodec());
          RequestId id = RequestId.of("save-1", Instant.now());
          Edition.serve(member, words -> {
            if (words[0].equals("put")) {
              Bag bag = new Bag();
              bag.gold = Long.parseLong(words[1]);
              for (int i = 0; i < Integer.parseInt(words[2]); i++) bag.add("sword-" + i);
              bags.put("ada", bag, id);
            }
            return bags.get("ada").gold;
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          var game = new Edition(GAME).start("game");
          int items = control ? 5 : 200;
          game.require("put 100 " + items, "100");
          String got = game.ask("put 500 " + items);
          return Edition.verdict(got.equals("ok 100"), "a reused or unverified id", got);
        });
  }
}
