// A bag's items are of an inner class of the shop. The shop has a field whose class is of a
// dependency that this service leaves out. Once the bag is over 1 KiB, every put with an id throws
// NoClassDefFoundError and stores nothing. 0.11.0 stores it. With "control" the class
// is there.
//
// Promise: the changelog's "This release only fixes bugs"; a call throws only the guide's outcomes.
// Cause: with journal/attempts/fields-of-own-collections.patch, now undone, Digest.ofAllFields
// followed
// this$0, captured values and an own collection's fields. Structure.of throws there.
import java.util.*;

public class AbsentClassBehindOuterFailsCallWithId {
  static final String GAME =
      """
      public class Game {
        static class Report {}
        static final class Shop {
          Report report;
          final class Item { String name; Item(String name) { this.name = name; } }
        }
        static final Shop SHOP = new Shop();
        record Bag(List<Shop.Item> items) {
          static Bag of(List<String> names) { return new Bag(names.stream().map(name -> SHOP.new Item(name)).toList()); }
        }
        static final class BagCodec implements Codec<Bag> {
          public byte[] encode(Bag bag) { return String.join(",", bag.items().stream().map(item -> item.name).toList()).getBytes(); }
          public Bag decode(byte[] bytes) { return Bag.of(List.of(new String(bytes).split(","))); }

          public String kind() {
            return "own";
          }
        }
        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Table<Bag> bags = member.table("bag", new BagCodec());
          Edition.serve(member, words -> {
            Bag bag = Bag.of(Collections.nCopies(Integer.parseInt(words[1]), "sword"));
            try {
              if (words[0].equals("plain")) bags.put("ada", bag);
              else bags.put("ada", bag, RequestId.of("save-" + UUID.randomUUID(), Instant.now()));
            } catch (LinkageError e) {
              return e;
            }
            return bags.get("ada").items().size();
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          Edition build = new Edition(GAME);
          if (!control)
            Rig.sh("rm " + System.getProperty("java.io.tmpdir") + "/build*/'Game$Report.class'");
          var game = build.start("game");
          game.require("plain 300", "300");
          game.require("id 10", "10");
          String got = game.ask("id 200");
          return Edition.verdict(!got.equals("ok 200"), "the put to succeed", got);
        });
  }
}
