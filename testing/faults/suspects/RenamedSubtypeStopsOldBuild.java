// A deploy renames a subtype's class and keeps its id, with names = {"g", "Gold"} as CHANGELOG.md
// and schemas.md say. The table admits both builds, and they read each other's values. The canary
// emits one event and sets one timer, and is rolled back. The old build's consumer is stuck on that
// event, with all later ones of its part, and the timer never pays. New in 0.11.0.
// With "control" the class keeps its name.
//
// Promise: P8, P13; schemas.md: "If a subtype's class only has a new name, list it with names",
// and "A build that was admitted once can always come back".
// Cause: the legend has only the writer's class name, and not the former names that it declared.
// LegendCheck.isAnother looks for that name among the reader's aliases, which an old build lacks.
import java.util.*;

public class RenamedSubtypeStopsOldBuild {
  static final String GAME =
      """
      public class Game {
        @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
        @JsonSubTypes(@JsonSubTypes.Type(value = CLASS.class, NAMES))
        interface Loot { int count(); }
        record CLASS(int count) implements Loot {}
        record Prize(Loot loot) {}

        static final Codec<Prize> PRIZE = Codecs.json(Prize.class);
        static final Topic<Prize> WON = new Topic<>("won", PRIZE);
        static final Command<Long, Prize, Void> PAY =
            new Command<>("pay", 1, PRIZE, Codecs.none(), (purse, prize) -> {
              purse.set(purse.get() + prize.loot().count());
              return null;
            });
        static final Command<Long, Void, Void> WIN =
            new Command<>("win", 1, Codecs.none(), Codecs.none(), (purse, none) -> {
              purse.set(0L);
              purse.emit(WON, new Prize(new CLASS(100)));
              purse.schedule("payout", purse.now().plusSeconds(5), PAY, new Prize(new CLASS(100)));
              return null;
            });

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(PAY, WIN);
          Table<Long> purses = member.table("purse", Codecs.int64());
          Table<Prize> shelf = member.table("shelf", PRIZE);
          AtomicLong billed = new AtomicLong();
          Edition.serve(member, words -> {
            switch (words[0]) {
              case "win" -> {
                shelf.put("ada", new Prize(new CLASS(100)));
                purses.apply("ada", WIN, null);
              }
              case "shelf" -> { return shelf.get("ada").loot().count(); }
              case "consume" -> member.events(WON).consume("billing",
                  events -> events.forEach(each -> billed.addAndGet(each.value().loot().count())));
              case "billed" -> { return billed.get(); }
            }
            return purses.get("ada");
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String before = GAME.replace("CLASS", "Gold").replace("NAMES", "name = \"g\"");
          String after =
              GAME.replace("CLASS", "Coins").replace("NAMES", "names = {\"g\", \"Gold\"}");
          var old = new Edition(before).start("old");
          var canary = new Edition(control ? before : after).start("canary");
          canary.result("win");
          canary.stop();
          old.require("shelf", "100");
          old.result("consume");
          String got = old.askWhile("purse", "ok 0", 14) + ", " + old.askWhile("billed", "ok 0", 3);
          Rig.say(rig.cli("timers"));
          return Edition.verdict(!got.equals("ok 100, ok 100"), "100 paid and 100 billed", got);
        });
  }
}
