// An enum that is stored by ordinals renames DEFAULT to NONE, with @JsonAlias as schemas.md says.
// Another enum in the same event has always had a NONE. The canary emits an event and sets a timer,
// and is rolled back. The old build's consumer is stuck, and the timer never pays. With "control"
// the other enum calls its constant PLAIN. The same holds for a place of an array that is renamed
// to a name which another class of the payload has.
//
// Promise: P8, P13; schemas.md: "If one only has a new name, put the former in its @JsonAlias".
// Cause: 22d253ba's wasFormerly holds only if PayloadType.hasName is false, and that searches all
// enums and arrays of the payload, not only the one at fault.
import java.util.*;

public class RenameBesideNamesakeStopsOldBuild {
  static final String GAME =
      """
      public class Game {
        @JsonFormat(shape = JsonFormat.Shape.NUMBER) enum Boost { FIRST, DOUBLE }
        @JsonFormat(shape = JsonFormat.Shape.NUMBER) enum Skin { OTHER, GOLDEN }
        record Prize(long gold, Boost boost, Skin skin) {}

        static final Codec<Prize> PRIZE = Codecs.json(Prize.class);
        static final Topic<Prize> WON = new Topic<>("won", PRIZE);
        static final Command<Long, Prize, Void> PAY =
            new Command<>("pay", 1, PRIZE, Codecs.none(), (purse, prize) -> {
              purse.set(purse.get() + prize.gold());
              return null;
            });
        static final Command<Long, Void, Void> WIN =
            new Command<>("win", 1, Codecs.none(), Codecs.none(), (purse, none) -> {
              Prize prize = new Prize(100, Boost.values()[0], Skin.GOLDEN);
              purse.set(0L);
              purse.emit(WON, prize);
              purse.schedule("payout", purse.now().plusSeconds(5), PAY, prize);
              return null;
            });

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(PAY, WIN);
          Table<Long> purses = member.table("purse", Codecs.int64());
          AtomicLong billed = new AtomicLong();
          Edition.serve(member, words -> {
            switch (words[0]) {
              case "win" -> purses.apply("ada", WIN, null);
              case "consume" -> member.events(WON).consume("billing",
                  events -> events.forEach(each -> billed.addAndGet(each.value().gold())));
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
          String game = GAME.replace("OTHER", control ? "PLAIN" : "NONE");
          var reader = new Edition(game.replace("FIRST", "DEFAULT")).start("old");
          var writer =
              new Edition(game.replace("FIRST", "@JsonAlias(\"DEFAULT\") NONE"), Rig.CP)
                  .start("canary");
          writer.result("win");
          writer.stop();
          reader.result("consume");
          String got =
              reader.askWhile("purse", "ok 0", 12) + ", " + reader.askWhile("billed", "ok 0", 3);
          Rig.say(rig.cli("timers"));
          return Edition.verdict(!got.equals("ok 100, ok 100"), "100 paid and 100 billed", got);
        });
  }
}
