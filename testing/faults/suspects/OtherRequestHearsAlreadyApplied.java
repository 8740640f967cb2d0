// A deposit of 5 is applied. A deploy adds a constant to an enum in the argument. A deposit of 500
// under the same id then throws AlreadyAppliedException, which the guide says to treat as a
// success,
// though it never ran. With "upgrade", no class changes, and the library goes from 0.8.0 to this
// release. With "control", nothing changes, and the id is called reused.
//
// Promise: docs/retries.md's table of outcomes: AlreadyAppliedException means "It took effect". The
// same
// page admits this case further down.
// Cause: Arguments.judge says UNCOMPARED when the form differs, and that has no exception of its
// own.
import java.util.*;

public class OtherRequestHearsAlreadyApplied {
  static final String GAME =
      """
      public class Game {
        enum Coin { GOLD }
        record Deposit(Coin coin, long amount) {}

        static final Command<Long, Deposit, Long> DEPOSIT =
            new Command<>("deposit", 1, Codecs.json(Deposit.class), Codecs.int64(), (purse, d) -> {
              purse.set((purse.get() == null ? 0 : purse.get()) + d.amount());
              return purse.get();
            });

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(DEPOSIT);
          Table<Long> purses = member.table("purse", Codecs.int64());
          Edition.serve(member, words -> words[0].equals("get")
              ? purses.get("ada")
              : purses.apply("ada", DEPOSIT, new Deposit(Coin.GOLD, Long.parseLong(words[1])),
                  RequestId.of("order-1", Instant.parse(words[2]))));
        }
      }
      """;

  public static void main(String[] args) {
    boolean upgrade = List.of(args).contains("upgrade");
    Edition.checkFrom(
        upgrade ? System.getenv("JARS_0_8_0") : Rig.CP,
        args,
        (rig, control) -> {
          var time = java.time.Instant.now();
          var old = new Edition(GAME, rig.jars).start("old");
          old.require("deposit 5 " + time, "5");
          old.stop();
          if (upgrade) rig.upgrade();
          String source = control || upgrade ? GAME : GAME.replace("{ GOLD }", "{ GOLD, GEMS }");
          var next = new Edition(source).start("new");
          String heard = next.ask("deposit 500 " + time).split(":")[0];
          next.require("get", "5");
          return Edition.verdict(
              heard.matches("AlreadyAppliedException|ok .*"),
              "to hear that the deposit of 500 did not run",
              heard);
        });
  }
}
