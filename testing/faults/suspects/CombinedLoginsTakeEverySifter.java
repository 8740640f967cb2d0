// CombinedWaitsTakeEveryCallbackThread, which is fixed, where each of 5,000 logins is itself an
// allOf
// of two reads. Its callback waits for the shop, another allOf, which starts amid the logins. No
// stage
// is derived from any call. The shop's reads never end, nor does any login, and the member says
// that
// it is live. With "control" a login is one read with a stage, as in the fixed program.
//
// Promise: P4; guide.md, "Threads": further threads "end the calls from whose futures no stage is
// derived, such as the parts of an allOf". The known issue needs stages "derived from those calls".
// Cause: the logins' reads are bare too. Each of the 16 sifters ends one, runs the callback of its
// allOf, and waits there, before any comes to the shop's reads.
public class CombinedLoginsTakeEverySifter {
  static final String GAME =
      """
      public class Game {
        static AsyncTable<Long> gold;
        static CompletableFuture<Long> price, tax;
        static final CompletableFuture<Void> SHOP = new CompletableFuture<>();
        static Thread caller;

        static void openShop() {
          price = gold.get("price");
          tax = gold.get("tax");
          CompletableFuture.allOf(price, tax).whenComplete((none, failure) -> SHOP.complete(null));
        }

        static void greet() {
          if (Thread.currentThread() != caller) SHOP.join();
        }

        static CompletableFuture<?> load(int player) {
          return Boolean.getBoolean("control")
              ? gold.get("player-" + player)
              : CompletableFuture.allOf(gold.get("player-" + player), gold.get("bag-" + player));
        }

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          gold = member.table("gold", Codecs.int64()).async();
          Edition.serve(member, words -> switch (words[0]) {
            case "logins" -> {
              CountDownLatch open = new CountDownLatch(5000);
              caller = Thread.currentThread();
              for (int i = 0; i < 5000; i++) {
                if (i == 2500) openShop();
                load(i).thenRun(Game::greet)
                    .whenComplete((none, failure) -> open.countDown());
              }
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
