// A bag extends ArrayList, is stored by the service's own codec, and has a transient field that
// points to the game's price list: a Map that only looks up, and whose entrySet() throws. Once the
// bag is over 1 KiB, every put with an id throws that exception, and stores nothing. With "plain"
// the bag is an ordinary class. 0.10.0 stores both. With "control" the put has no id.
//
// Promise: values.md, "Your own codec", excuses transient fields; a call throws only the outcomes
// of the guide. Cause: ArgumentState.digestOfAllFields runs size() and forEach() of whatever
// transient fields reach, and catches only ConcurrentModificationException. 93209e55 extends that
// walk to the fields that a collection adds.
import java.util.*;

public class TransientLookupFailsCallWithId {
  static final String GAME =
      """
      public class Game {
        static final Map<String, Integer> PRICES = new AbstractMap<>() {
          public Integer get(Object item) { return item.toString().length(); }
          public Set<Entry<String, Integer>> entrySet() { throw new UnsupportedOperationException("only lookups"); }
        };
        static final class Bag SHAPE transient Map<String, Integer> prices = PRICES; }

        static final class BagCodec implements Codec<Bag> {
          public byte[] encode(Bag bag) { return String.join(",", bag.items()).getBytes(); }
          public Bag decode(byte[] bytes) {
            Bag bag = new Bag();
            bag.items().addAll(List.of(new String(bytes).split(",")));
            return bag;
          }

          public String kind() {
            return "own";
          }
        }

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Table<Bag> bags = member.table("bag", new BagCodec());
          Edition.serve(member, words -> {
            Bag bag = new Bag();
            for (int i = 0; i < Integer.parseInt(words[1]); i++) bag.items().add("sword-" + i);
            if (words[0].equals("plain")) bags.put("ada", bag);
            else bags.put("ada", bag, RequestId.of("save-" + UUID.randomUUID(), Instant.now()));
            return bags.get("ada").items().size();
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String shape =
              List.of(args).contains("plain")
                  ? "{ List<String> items = new ArrayList<>(); List<String> items() { return items; }"
                  : "extends ArrayList<String> { List<String> items() { return this; }";
          var game = new Edition(GAME.replace("SHAPE", shape)).start("game");
          game.require("plain 300", "300");
          game.require("id 10", "10");
          String got = game.ask(control ? "plain 200" : "id 200");
          return Edition.verdict(!got.equals("ok 200"), "the put to succeed", got);
        });
  }
}
