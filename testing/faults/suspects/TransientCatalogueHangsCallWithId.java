// An inventory is stored with Gson, through a codec of the service's own. Each item has a transient
// field that points to the game's static catalogue. A put of 200 items under a request id takes
// milliseconds on 0.10.0. On 0.11.0 the caller's thread computes for far longer than
// the call's timeout before anything is sent, at each such call. With "tree" the field is a node of
// a crafting tree of 100 recipes instead, and the call never returns. With "control" it has no id.
//
// Promise: a call ends within its timeout; values.md, "Your own codec", excuses transient fields.
// Cause: since 95c5bab7 KeptCall.of takes ArgumentState.digestOfAllFields of an own codec's
// argument
// of over 1 KiB. That follows transient fields, along every path, and remembers no object. The
// measure of 83ddc270 (Contents.fitsIn) guards only DecodedState.
import java.util.*;

public class TransientCatalogueHangsCallWithId {
  static final String GAME =
      """
      public class Game {
        record Kind(int id, String name, String text) {}
        static final class Catalogue { final Map<Integer, Kind> kinds = new HashMap<>(); }
        static final class Recipe { final List<Recipe> needs = new ArrayList<>(); }
        static final Catalogue CATALOGUE = new Catalogue();
        static final List<Recipe> RECIPES = new ArrayList<>();
        static {
          for (int id = 0; id < 50_000; id++)
            CATALOGUE.kinds.put(id, new Kind(id, "item " + id, "A fine item of the realm. ".repeat(8) + id));
          for (int id = 0; id < 100; id++) { // 25 tiers of four
            Recipe recipe = new Recipe();
            int below = id / 4 * 4 - 4;
            for (int i = 0; below >= 0 && i < 2 + id % 2; i++) recipe.needs.add(RECIPES.get(below + (id + i) % 4));
            RECIPES.add(recipe);
          }
        }
        static final class Item { int kind; int count = 1; transient SHARED; }
        static final class Inventory { List<Item> items = new ArrayList<>(); }

        static final class InventoryCodec implements Codec<Inventory> {
          static final com.google.gson.Gson GSON = new com.google.gson.Gson();
          public byte[] encode(Inventory value) { return GSON.toJson(value).getBytes(); }
          public Inventory decode(byte[] bytes) { return GSON.fromJson(new String(bytes), Inventory.class); }

          public String kind() {
            return "own";
          }
        }

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Table<Inventory> bags = member.table("bag", new InventoryCodec());
          Edition.serve(member, words -> {
            Inventory bag = new Inventory();
            for (int i = 0; i < Integer.parseInt(words[1]); i++) {
              Item item = new Item();
              item.kind = i;
              bag.items.add(item);
            }
            long start = System.nanoTime();
            FutureTask<Void> call = new FutureTask<>(() -> {
              if (words[0].equals("plain")) bags.put("ada", bag);
              else bags.put("ada", bag, RequestId.of("save-" + UUID.randomUUID(), Instant.now()));
              return null;
            });
            new Thread(call).start();
            call.get(25, TimeUnit.SECONDS);
            return (System.nanoTime() - start) / 1_000_000;
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String shared =
              List.of(args).contains("tree")
                  ? "Recipe recipe = RECIPES.get(99)"
                  : "Catalogue catalogue = CATALOGUE";
          var game = new Edition(GAME.replace("SHARED", shared)).start("game");
          game.result("plain 200");
          game.result("id 10");
          String got = game.ask(control ? "plain 200" : "id 200");
          boolean late = !got.startsWith("ok ") || Long.parseLong(got.substring(3)) > 3000;
          return Edition.verdict(late, "the put to end within its 3000 ms", got);
        });
  }
}
