// A canary passes a sword with a held field to a command that only charges for it. That is not
// refused, and history keeps the argument. An old instance shows that history, as docs/history.md
// says, and then refuses every player's updates. With "row", the canary only emits an event, whose
// class is stored as an array and has gained a place that is unset; the old instance reads it, and
// can pass no such argument any more. With "control", the canary is of the old build.
//
// Promise: S7, "a canary makes no call of the old builds fail".
// Cause: TableCalls.calling adds a legend but checks no hold. LegendCheck.guests sees no unknown
// place of an array, since StoredFields lists none.
import java.util.List;

public class CanaryArgumentStopsOldWrites {
  static final String GAME =
      """
      public class Game {
        record Sword(String name«, int rune») {}
        record Player(long gold, Sword sword) {}
        @JsonFormat(shape = JsonFormat.Shape.ARRAY) record Order(int price«, int discount») {}

        static final Topic<Order> ORDERS = new Topic<>("orders", Codecs.json(Order.class));
        static final Command<Player, Sword, Void> APPRAISE =
            new Command<>("appraise", 1, Codecs.json(Sword.class), Codecs.none(), (player, sword) -> {
              player.set(new Player(player.get().gold() - 1, player.get().sword()));
              return null;
            });
        static final Command<Player, Order, Void> BUY =
            new Command<>("buy", 1, Codecs.json(Order.class), Codecs.none(), (player, order) -> {
              player.emit(ORDERS, order);
              return null;
            });

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(APPRAISE, BUY);
          Table<Player> players = member.table("player", Codecs.json(Player.class));
          Edition.serve(member, words -> {
            switch (words[0]) {
              case "keep" -> players.history().keepFor(Duration.ofDays(1));
              case "put" -> players.put(words[1], new Player(9, null));
              case "appraise" -> players.apply("ada", APPRAISE, new Sword("a"«, 7»));
              case "buy" -> players.apply(words[1], BUY, new Order(5«, 0»));
              case "events" -> member.events(ORDERS).forEach(Feed.Event::value);
              default -> APPRAISE.argument().decode(
                  players.history().list("ada", null, 1).entries().get(0).argument());
            }
            return "done";
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          boolean row = List.of(args).contains("row");
          var old = new Edition(GAME.replaceAll("«.*?»", "")).start("old");
          old.require("keep", "done");
          old.require("put ada", "done");
          Edition next = new Edition(GAME.replaceAll("«(.*?)»", control ? "" : "$1"), Rig.CP);
          String called = next.start("canary").ask(row ? "buy cy" : "appraise");
          if (!row && Edition.isRefusal(called)) return Edition.verdict(false, "no harm", "a hold");
          Edition.need(called.equals("ok done"), "the canary's call");
          old.require(row ? "events" : "history", "done");
          Rig.sleep(2000);
          String got = old.ask(row ? "buy bo" : "put bo");
          return Edition.verdict(!got.equals("ok done"), "ok done", got);
        });
  }
}
