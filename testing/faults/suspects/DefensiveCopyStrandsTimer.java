// A record that is only an event and a timer's argument has a Map. A deploy adds the usual
// defensive copy to its constructor, items = Map.copyOf(items), and changes no type. The new build
// starts with no warning. It never runs the old build's waiting timers, and its consumer is stuck
// on the old build's events. With "control" there is no copy. With "hash" the old build declares a
// HashMap and the new one a Map, and it is the new one's timer and event that the old one cannot
// read after a rollback. With "check" both builds copy, and the deploy only drops a check for an
// empty map, so both decode alike.
//
// Promise: P8, P13; a sound deploy that worked on 0.10.0. schemas.md speaks only of a changed kind,
// "a list to an unordered set".
// Cause: decf3692 puts the kinds "set" and "unordered-map" into legends, and ContainerOutline takes
// those from what the constructor keeps. The declared type, and whether any order is used, are not
// looked at. A table refuses such a build at its start, but a payload has no such check.
import java.util.*;

public class DefensiveCopyStrandsTimer {
  static final String GAME =
      """
      public class Game {
        record Prize(long gold, TYPE<String, Integer> items) { COPY }

        static final Codec<Prize> PRIZE = Codecs.json(Prize.class);
        static final Topic<Prize> WON = new Topic<>("won", PRIZE);
        static final Command<Long, Prize, Void> PAY =
            new Command<>("pay", 1, PRIZE, Codecs.none(), (purse, prize) -> {
              purse.set(purse.get() + prize.gold());
              return null;
            });
        static final Command<Long, Void, Void> WIN =
            new Command<>("win", 1, Codecs.none(), Codecs.none(), (purse, none) -> {
              Prize prize = new Prize(100, new HashMap<>(Map.of("sword", 1, "potion", 3)));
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
          boolean hash = List.of(args).contains("hash");
          String plain = GAME.replace("TYPE", "Map").replace("COPY", "");
          String other =
              GAME.replace("TYPE", hash ? "HashMap" : "Map")
                  .replace("COPY", hash ? "" : "Prize { items = Map.copyOf(items); }");
          if (List.of(args).contains("check")) {
            String check = "if (items.isEmpty()) throw new IllegalArgumentException();";
            plain = other.replace("items = Map.copyOf", check + " items = Map.copyOf");
          }
          var writer = new Edition(plain).start("writer");
          var reader = new Edition(control ? plain : other).start("reader");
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
