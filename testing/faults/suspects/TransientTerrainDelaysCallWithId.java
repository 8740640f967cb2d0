// TransientCatalogueHangsCallWithId, which is fixed, with one change: each item's transient field
// points to the world's static BitSet of walkable tiles (4096 x 4096). A put of 200 items under an
// id computes for far longer than its timeout, at each call. 0.10.0 takes
// milliseconds. With "control" the put has no id.
//
// Promise: a call ends within its timeout; 93209e55's "bound what transient fields reach".
// Cause: Digest.lengthOf counts a JDK object as one step, whatever ofSerialForm then serializes. So
// the bound is never reached, and the object is too "small" to be digested only once.
import java.util.*;

public class TransientTerrainDelaysCallWithId {
  static final String GAME =
      """
      public class Game {
        static final BitSet WALKABLE = new BitSet();
        static { WALKABLE.set(0, 4096 * 4096); }
        static final class Item { int kind; int count = 1; transient BitSet walkable = WALKABLE; }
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
          var game = new Edition(GAME).start("game");
          game.result("plain 200");
          game.result("id 10");
          String got = game.ask(control ? "plain 200" : "id 200");
          boolean late = !got.startsWith("ok ") || Long.parseLong(got.substring(3)) > 3000;
          return Edition.verdict(late, "the put to end within its 3000 ms", got);
        });
  }
}
