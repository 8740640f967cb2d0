// A factory hands out two shared wallets in turn, and decoding fills whichever it gets. Reading
// others then changes the wallet that the program holds for Ada. With "control", the factory makes
// each wallet.
//
// Promise: P8. No design can tell; see journal/values/shared-objects.md.
public class PoolsObjectsAreFilled {
  static final String GAME =
      """
      public class Game {
        static class Wallet {
          static final Deque<Wallet> POOL = new ArrayDeque<>(List.of(new Wallet(), new Wallet()));
          public long gems;

          @JsonCreator static synchronized Wallet next() {
            POOL.add(POOL.remove());
            return WALLET;
          }
        }

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Edition.serve(member, words -> {
            Table<Wallet> wallets = member.table("wallet", Codecs.json(Wallet.class));
            Wallet ada = wallets.get("ada");
            wallets.get("bo");
            return ada.gems;
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          rig.cli("put", "wallet/ada", "{\"gems\":500}");
          rig.cli("put", "wallet/bo", "{\"gems\":2}");
          String game = GAME.replace("WALLET", control ? "new Wallet()" : "POOL.peek()");
          String gems = new Edition(game).start("game").result("get");
          return Edition.verdict(!gems.equals("500"), "500 gems", gems);
        });
  }
}
