// A small order is stored by the service's own codec with a nonce, as a cipher does. It has a
// transient field that points to the game's static world, which the codec does not store. A true
// retry of one put walks the whole world on the member's engine thread, so all other calls of that
// member stop. No release had it. With "control" the field is null.
//
// Promise: P4, a call ends by its deadline; values.md excuses transient fields.
// Cause: journal/attempts/fields-of-own-collections.patch, now undone, followed transient fields
// with
// Contents.find, which has no bound, and RetryCheck runs on the engine's thread.
import java.util.*;

public class RetryWalksWorldOnEngine {
  static final String GAME =
      """
      public class Game {
        record Tile(int x, int y, List<String> things) {}
        static final class World { final List<Tile> tiles = new ArrayList<>(); }
        static final World WORLD = new World();
        static {
          for (int i = 0; i < SIDE * SIDE; i++) WORLD.tiles.add(new Tile(i / SIDE, i % SIDE, new ArrayList<>()));
        }
        static final class Order { long gold; transient World world = POINTS; }

        static final class OrderCodec implements Codec<Order> {
          public byte[] encode(Order order) { return (UUID.randomUUID() + "," + order.gold).getBytes(); }
          public Order decode(byte[] bytes) {
            Order order = new Order();
            order.gold = Long.parseLong(new String(bytes).split(",")[1]);
            return order;
          }

          public String kind() {
            return "own";
          }
        }

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Table<Order> orders = member.table("order", new OrderCodec()).withTimeout(Duration.ofSeconds(60));
          Table<Long> gold = member.table("gold", Codecs.int64()).withTimeout(Duration.ofSeconds(60));
          RequestId id = RequestId.of("order-1", Instant.now());
          gold.put("bo", 0L);
          AtomicLong slowest = new AtomicLong(), failed = new AtomicLong();
          Thread others = new Thread(() -> {
            for (long n = 0; ; n++) {
              long start = System.nanoTime();
              try { gold.put("bo", n); } catch (RuntimeException e) { failed.incrementAndGet(); }
              slowest.accumulateAndGet((System.nanoTime() - start) / 1_000_000, Math::max);
              java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
            }
          });
          others.setDaemon(true);
          others.start();
          Edition.serve(member, words -> {
            if (words[0].equals("others")) return slowest.getAndSet(0) + " ms, failed " + failed.getAndSet(0);
            Order order = new Order();
            order.gold = 100;
            long start = System.nanoTime();
            orders.put("ada", order, id);
            return (System.nanoTime() - start) / 1_000_000 + " ms";
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String side = List.of(args).contains("small") ? "1000" : "2000";
          String source = GAME.replace("POINTS", control ? "null" : "WORLD").replace("SIDE", side);
          var game = new Edition(source).start("game", "-Xmx2g");
          game.result("put");
          Rig.sleep(1000);
          game.ask("others");
          // The bug shows at every retry, and a busy machine's hiccup does not.
          long least = Long.MAX_VALUE;
          for (int i = 0; i < 3; i++) {
            game.ask("put");
            Rig.sleep(1000);
            least = Math.min(least, Long.parseLong(game.result("others").split(" ")[0]));
          }
          return Edition.verdict(least > 1000, "a retry that holds no put for 1 s", least + " ms");
        });
  }
}
