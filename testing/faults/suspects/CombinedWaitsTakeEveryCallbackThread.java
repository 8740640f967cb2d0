// 5,000 players log in at once. Each login's callback waits for the shop, which is two asynchronous
// reads that are combined, and that the first such callback starts. Those reads are answered, but
// their
// futures wait in the middle of the callbacks' queue. No login ends, and the member still says that
// it is
// live. With "control", the callbacks wait for each read by itself.
//
// Promise: P4 and docs/internals/member.md, "Threads": a call ends by its deadline. The guide
// advises an own
// executor for callbacks that wait for "anything else" than a call's future or a stage of it.
// Cause: CallbackPool relieves the queue only from its two ends, with 1,024 threads at most.
public class CombinedWaitsTakeEveryCallbackThread {
  static final String GAME =
      """
      public class Game {
        static AsyncTable<Long> gold;
        static CompletableFuture<Long> price, tax, shop;

        static synchronized void openShop() {
          if (shop != null) return;
          price = gold.get("price");
          tax = gold.get("tax");
          shop = price.thenCombine(tax, (one, other) -> 0L);
        }

        static void greet(Long player) {
          openShop();
          if (Boolean.getBoolean("control")) {
            price.join();
            tax.join();
          } else {
            shop.join();
          }
        }

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          gold = member.table("gold", Codecs.int64()).async();
          Edition.serve(member, words -> switch (words[0]) {
            case "logins" -> {
              CountDownLatch open = new CountDownLatch(5000);
              for (int i = 0; i < 5000; i++)
                gold.get("player-" + i).thenAccept(Game::greet)
                    .whenComplete((none, failure) -> open.countDown());
              open.await(30, TimeUnit.SECONDS);
              yield open.getCount();
            }
            case "health" -> "live " + member.isLive() + ", problems " + member.problems()
                + ", price read " + price.isDone() + ", callback threads "
                + Thread.getAllStackTraces().keySet().stream()
                    .filter(thread -> thread.getName().equals("leasehold-callback")).count();
            default -> {
              CountDownLatch ended = new CountDownLatch(1);
              gold.get("later").whenComplete((value, failure) -> ended.countDown());
              yield ended.await(6, TimeUnit.SECONDS);
            }
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          var game = new Edition(GAME).start("game", "-Dcontrol=" + control);
          String open = game.result("logins");
          game.ask("anotherEnds");
          game.ask("health");
          return Edition.verdict(!open.equals("0"), "no login open after 30 s", open);
        });
  }
}
