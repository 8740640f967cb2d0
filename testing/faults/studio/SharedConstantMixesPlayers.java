// An immutable Wallet has a factory, which returns the constant EMPTY for no gold and overlooks the
// gems. Such a wallet cannot read back, so its write should be refused. Instead the gems are put
// into EMPTY itself. So ada's 500 gems show in every new player's wallet, and once bo has stored 2,
// her next update stores 2 for her. There is one build, one member and no fault. With "control",
// the factory always makes a new wallet, and still overlooks the gems.
//
// Promise: P1, and P8: a value reads back as it was written, or its write fails and changes
// nothing.
// Cause: Settling puts a stored field back into whatever the creator has returned, even into the
// final field of a shared object. The check after the write then finds no difference.
import java.util.*;

public class SharedConstantMixesPlayers {
  static final String GAME =
      """
      public class Game {
        static final class Wallet {
          static final Wallet EMPTY = new Wallet(0, 0);
          private final long gold, gems;

          private Wallet(long gold, long gems) { this.gold = gold; this.gems = gems; }

          @JsonCreator
          static Wallet of(@JsonProperty("gold") long gold, @JsonProperty("gems") long gems) {
            return gold == 0 ? %s : new Wallet(gold, gems);
          }
          Wallet plus(long gold, long gems) { return new Wallet(this.gold + gold, this.gems + gems); }
          public long getGold() { return gold; }
          public long getGems() { return gems; }
        }

        public static void main(String[] args) throws Exception {
          Leasehold member = GameBuild.join();
          GameBuild.serve(member, words -> {
            Table<Wallet> wallets = member.table("wallet", Codecs.json(Wallet.class));
            wallets.prefer(words[1]);
            switch (words[0]) {
              case "gems" -> wallets.put(words[1], new Wallet(0, Long.parseLong(words[2])));
              case "sign-up" -> wallets.put(words[1], Wallet.EMPTY);
              default -> wallets.update(words[1], wallet -> wallet.plus(10, 0));
            }
            return wallets.get(words[1]).getGems() + " gems";
          });
        }
      }
      """;

  public static void main(String[] args) {
    GameBuild.check(
        rig -> {
          String empty = List.of(args).contains("control") ? "new Wallet(0, 0)" : "EMPTY";
          var game = new GameBuild(GAME.formatted(empty)).start("game");
          String put = game.ask("gems ada 500");
          if (put.startsWith("CodecException")) {
            System.out.println("expected 500 gems or a refusal, got a refusal");
            return false;
          }
          if (!put.equals("ok 500 gems")) throw new IllegalStateException(put);
          String cy = game.ask("sign-up cy");
          game.require("gems bo 2", "2 gems");
          game.require("earn ada", "gems");
          String ada = rig.cli("get", "wallet/ada").replaceAll("(?s).*value +", "");
          if (!ada.startsWith("{")) throw new IllegalStateException(ada);
          System.out.printf(
              "expected 500 gems stored for ada and 0 for cy, got %s and %s%n", ada, cy);
          return !ada.contains("\"gems\":500") || cy.equals("ok 500 gems");
        });
  }
}
