// LargeBagPassesAsRetry, which is fixed, with one change: the bag extends AbstractList and keeps
// its slots in a transient array, as collections that serialize themselves do. Its codec stores
// slots and gold. A put with 500 gold, under the id of a put with 100, returns normally and stores
// nothing. With "small" the bag is under 1 KiB. With "captured" the bag is an ordinary class whose
// transient field holds an anonymous object that has captured the gold. With "control" the bag
// extends ArrayList.
//
// Promise: P1; the changelog's "Another request no longer passes for a retry by an added or
// transient field". The known issues name such a collection only for compareAndSet.
// Cause: ArgumentState.hidesField is false for a collection unless addsFieldsToCollection, so the
// digest of the elements counts as whole. For "captured", Digest.ofAllFields takes
// Structure.declared(), which drops the synthetic fields that hold captured values.
import java.util.*;

public class SlotBagPassesAsRetry {
  static final String GAME =
      """
      public class Game {
        BAG

        static final class BagCodec implements Codec<Bag> {
          public byte[] encode(Bag bag) { return (bag.gold() + "," + String.join(",", bag.items())).getBytes(); }
          public Bag decode(byte[] bytes) {
            List<String> parts = List.of(new String(bytes).split(","));
            return new Bag(Long.parseLong(parts.get(0)), parts.subList(1, parts.size()));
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
            List<String> items = new ArrayList<>();
            for (int i = 0; i < Integer.parseInt(words[2]); i++) items.add("sword-" + i);
            bags.put("ada", new Bag(Long.parseLong(words[1]), items), id);
            return bags.get("ada").gold();
          });
        }
      }
      """;

  static final String SLOTS =
      """
      static final class Bag extends AbstractList<String> {
        transient String[] slots;
        transient long gold;
        Bag(long gold, List<String> items) { this.gold = gold; slots = items.toArray(String[]::new); }
        public String get(int i) { return slots[i]; }
        public int size() { return slots.length; }
        long gold() { return gold; }
        List<String> items() { return this; }
      }
      """;

  static final String CAPTURED =
      """
      static final class Bag {
        List<String> items;
        transient LongSupplier gold;
        Bag(long coins, List<String> items) { this.items = new ArrayList<>(items); gold = fixed(coins); }
        static LongSupplier fixed(long coins) { return new LongSupplier() { public long getAsLong() { return coins; } }; }
        long gold() { return gold.getAsLong(); }
        List<String> items() { return items; }
      }
      """;

  static final String CONTROL =
      """
      static final class Bag extends ArrayList<String> {
        transient long gold;
        Bag(long gold, List<String> items) { super(items); this.gold = gold; }
        long gold() { return gold; }
        List<String> items() { return this; }
      }
      """;

  public static void main(String[] args) {
    List<String> words = List.of(args);
    Edition.check(
        args,
        (rig, control) -> {
          String bag = control ? CONTROL : words.contains("captured") ? CAPTURED : SLOTS;
          var game = new Edition(GAME.replace("BAG", bag)).start("game");
          int items = words.contains("small") ? 5 : 200;
          game.require("put 100 " + items, "100");
          String got = game.ask("put 500 " + items);
          return Edition.verdict(got.equals("ok 100"), "a reused or unverified id", got);
        });
  }
}
