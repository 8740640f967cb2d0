// A bank holds a HashSet of 15,000 items, 170 KB in all, each with a transient time of loading. A
// command that only counts them times out.
//
// Promise: docs/values.md: `transient` excuses a field; a sound value that 0.9.1 served.
// Cause: Noise.pairUp is quadratic in a set whose two decodings have different orders.
public class LargeSetWithLoadTimesHangsCommand {
  static final String GAME =
      """
      public class Game {
        static class Item {
          public int n;
          transient long loadedNanos = System.nanoTime();
        }

        static class Bank { public HashSet<Item> items = new HashSet<>(); }

        static final Command<Bank, Void, Long> COUNT =
            new Command<>("count", 1, Codecs.none(), Codecs.int64(),
                (bank, none) -> (long) bank.get().items.size());

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(COUNT);
          Table<Bank> banks = member.table("bank", Codecs.json(Bank.class));
          Bank bank = new Bank();
          for (int i = 0; i < 15_000; i++) {
            Item item = new Item();
            item.n = i;
            bank.items.add(item);
          }
          banks.put("b", bank);
          Edition.serve(member, words -> banks.apply("b", COUNT, null));
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          var game = new Edition(GAME).start("game");
          game.ask("count");
          String got = game.ask("count");
          return Edition.verdict(!got.equals("ok 15000"), "ok 15000", got);
        });
  }
}
