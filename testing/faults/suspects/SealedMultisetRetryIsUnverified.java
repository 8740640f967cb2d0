// A small bag is stored by the service's own codec with a nonce, as a cipher does. A true retry of
// its put, in the same process, throws UnverifiedRetryException. 0.11.0 gives the
// first
// outcome. The bag holds a Guava HashMultiset. With "wrapper" it holds a list of the game's own
// whose only field is not transient. With "cache" it holds an ArrayList, and an unstored transient
// field points to a Guava cache. With "order" there is no nonce: the codec writes a set in the
// order
// given, and the retry's order is another. With "control" the bag holds only an ArrayList.
//
// Promise: P6, and the guide: "The order ... of a set or of a map does not matter, nor does a
// cipher".
// Cause: journal/attempts/fields-of-own-collections.patch, now undone, took an UNKNOWN digest for a
// difference. Digest gives none for any own collection with a field that is not transient.
import java.util.*;

public class SealedMultisetRetryIsUnverified {
  static final String GAME =
      """
      public class Game {
        static final Object CACHE = com.google.common.cache.CacheBuilder.newBuilder().build();
        static final class Items extends AbstractList<String> {
          final List<String> all;
          Items(List<String> all) { this.all = new ArrayList<>(all); }
          public String get(int i) { return all.get(i); }
          public int size() { return all.size(); }
        }
        static final class Bag {
          Collection<String> items;
          Set<String> tags;
          transient Object prices = PRICES;
          Bag(List<String> given, List<String> tags) { items = ITEMS; this.tags = new LinkedHashSet<>(tags); }
        }
        static final class BagCodec implements Codec<Bag> {
          public byte[] encode(Bag bag) {
            return (NONCE + ";" + String.join(",", bag.items) + ";" + String.join(",", bag.tags)).getBytes();
          }
          public Bag decode(byte[] bytes) {
            String[] parts = new String(bytes).split(";");
            return new Bag(List.of(parts[1].split(",")), List.of(parts[2].split(",")));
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
            bags.put("ada", new Bag(List.of("sword", "shield"), List.of(words[1].split(","))), id);
            return "saved";
          });
        }
      }
      """;

  public static void main(String[] args) {
    List<String> words = List.of(args);
    Edition.check(
        args,
        (rig, control) -> {
          boolean order = words.contains("order"), cache = words.contains("cache");
          String items =
              control || cache
                  ? "new ArrayList<>(given)"
                  : words.contains("wrapper")
                      ? "new Items(given)"
                      : "com.google.common.collect.HashMultiset.create(given)";
          String source =
              GAME.replace("ITEMS", items)
                  .replace("PRICES", cache && !control ? "CACHE" : "null")
                  .replace("NONCE", order ? "0" : "UUID.randomUUID()");
          var game = new Edition(source).start("game");
          game.require("put new,rare", "saved");
          String got = game.ask(order ? "put rare,new" : "put new,rare");
          return Edition.verdict(!got.equals("ok saved"), "the first outcome", got);
        });
  }
}
