import dev.leasehold.*;
import java.util.concurrent.*;
import java.util.function.*;

/**
 * A build adds a rune to swords, sells one, and is rolled back by docs/schemas.md. A further old
 * instance then starts. One of its beans consumes sales, and a later one opens the players' table.
 * The consumer meets the sale from before the rollback, and that instance refuses every purchase,
 * update and put from then on. With "control" the table is opened before the consumer starts.
 */
public class EarlyConsumerStopsRolledBackBuild {
  static <S, P> void play(String[] a, Class<S> sword, Class<P> player, S forged, Function<S, P> arm)
      throws Exception {
    Topic<S> sold = new Topic<>("sold", Codecs.json(sword));
    Command<P, S, Void> buy =
        new Command<>(
            "buy",
            1,
            sold.codec(),
            Codecs.none(),
            (cell, given) -> {
              cell.set(arm.apply(given));
              cell.emit(sold, given);
              return null;
            });
    Leasehold member = Leasehold.builder().coordinators(a[0]).register(buy).start();
    if (a[1].equals("table-first")) member.table("player", Codecs.json(player));
    if (!a[1].equals("no-consumer")) {
      BlockingQueue<S> billed = new LinkedBlockingQueue<>();
      member.events(sold).consume("billing", all -> all.forEach(e -> billed.add(e.value())));
      // Stands for the time that other beans take.
      Estate.need(billed.poll(20, TimeUnit.SECONDS) != null, "the consumer has had the sale");
    }
    Table<P> players = member.table("player", Codecs.json(player));
    Estate.serve(
        member,
        w -> {
          switch (w[0]) {
            case "buy" -> players.apply(w[1], buy, forged);
            case "put" -> players.put(w[1], arm.apply(forged));
            default -> players.update(w[1], same -> same);
          }
          return "done";
        });
  }

  public static class Old {
    public record Sword(String name) {}

    public record Player(Sword sword) {}

    public static void main(String[] a) throws Exception {
      play(a, Sword.class, Player.class, new Sword("sabre"), Player::new);
    }
  }

  public static class New {
    public record Sword(String name, int rune) {}

    public record Player(Sword sword) {}

    public static void main(String[] a) throws Exception {
      play(a, Sword.class, Player.class, new Sword("sabre", 9), Player::new);
    }
  }

  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          e.upSmall();
          var first = e.instance("first", Old.class, "no-consumer");
          first.must("put bo");
          first.close();
          var next = e.instance("new", New.class, "no-consumer");
          next.must("buy ada");

          var spare = e.instance("spare", Old.class, "no-consumer");
          e.retire("player", "$.sword.rune");
          e.retire("player", "$.sword.rune");
          next.close();
          spare.must("update ada");

          var old = e.instance("old", Old.class, e.control ? "table-first" : "consumer-first");
          String got = old.retry(15, "buy bo") + old.show("update bo") + old.show("put cy");
          return new Estate.Verdict(
              got.contains("!"),
              "no failed call of the old build",
              got.contains("!") ? "refusals" : "none");
        });
  }
}
