import dev.leasehold.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A game keeps players that hold a sword, and emits the sword of each purchase as an event, which
 * its own instances consume. A canary adds a field to the sword and never sets it, as
 * docs/schemas.md asks. It sells one sword. Once an old instance's handler has read that event, the
 * instance refuses every put and update of every player. That lasts after the canary has left and
 * `schema --retire` has run. Only a restart ends it. The control's canary sells nothing.
 *
 * <p>Promise (the Javadoc of dev.leasehold): old builds handle every value in which an added field
 * is unset, "so a canary makes no call of the old builds fail". After `--retire` "no process needs
 * a restart".
 *
 * <p>Cause: RunContext.emit encodes with the topic's plain codec, which writes the unset field.
 * FeedItems.EventItem.value decodes with Value.decode, which notes a read in part under no table
 * (OutdatedTypes.SOME_TABLE). Neither what a table's entry says is unset nor a retirement ever
 * clears that note. Results of procedures avoid this by JsonCodec.forResults and the table's
 * guests.
 */
public class CanaryEventStopsOldWrites {
  public static class Old {
    public record Sword(String name) {}

    public record Player(long gold, Sword sword) {}

    static final Topic<Sword> SOLD = new Topic<>("sold", Codecs.json(Sword.class));
    static final Command<Player, String, Void> BUY =
        new Command<>(
            "buy",
            1,
            Codecs.string(),
            Codecs.none(),
            (player, name) -> {
              player.set(new Player(player.get().gold() - 10, new Sword(name)));
              player.emit(SOLD, player.get().sword());
              return null;
            });

    public static void main(String[] a) {
      Leasehold member = Leasehold.builder().coordinators(a[0]).register(BUY).start();
      Table<Player> players = member.table("player", Codecs.json(Player.class));
      List<String> billed = new CopyOnWriteArrayList<>();
      member.events(SOLD).consume("billing", all -> all.forEach(e -> billed.add(e.value().name())));
      Estate.serve(
          member,
          w -> {
            switch (w[0]) {
              case "create" -> players.put(w[1], new Player(100, new Sword("stick")));
              case "earn" -> players.update(w[1], p -> new Player(p.gold() + 1, p.sword()));
              case "buy" -> players.apply(w[1], BUY, w[2]);
              case "get" -> {
                return players.get(w[1]);
              }
              default -> {
                return billed;
              }
            }
            return "done";
          });
    }
  }

  public static class Canary {
    public record Sword(String name, int enchantment) {}

    public record Player(long gold, Sword sword) {}

    static final Topic<Sword> SOLD = new Topic<>("sold", Codecs.json(Sword.class));
    static final Command<Player, String, Void> BUY =
        new Command<>(
            "buy",
            1,
            Codecs.string(),
            Codecs.none(),
            (player, name) -> {
              player.set(new Player(player.get().gold() - 10, new Sword(name, 0)));
              player.emit(SOLD, player.get().sword());
              return null;
            });

    public static void main(String[] a) {
      Leasehold member = Leasehold.builder().coordinators(a[0]).register(BUY).start();
      Table<Player> players = member.table("player", Codecs.json(Player.class));
      Estate.serve(
          member,
          w -> {
            if (w[0].equals("create")) players.put(w[1], new Player(100, new Sword("stick", 0)));
            else if (w[0].equals("prefer")) players.prefer(w[1]);
            else players.apply(w[1], BUY, w[2]);
            return "done";
          });
    }
  }

  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          e.upSmall();
          var old = e.instance("old", Old.class);
          old.must("create ada");
          old.must("buy ada sabre");
          Estate.need(Estate.within(20, () -> old.call("billed").contains("sabre")), "an event");
          old.must("earn ada");

          var canary = e.instance("canary", Canary.class);
          canary.must("create bo");
          canary.must("prefer bo");
          if (!e.control) {
            canary.must("buy bo rapier");
            Estate.need(
                Estate.within(20, () -> old.call("billed").contains("rapier")), "its event");
          }
          old.must("get bo");
          String during = old.retry(5, "earn ada");
          old.show("create cy");

          canary.close();
          e.retire("player", "$.sword.enchantment");
          String after = old.retry(10, "earn ada");
          return new Estate.Verdict(
              during.startsWith("!") || after.startsWith("!"),
              "the old build goes on writing its players",
              "beside the canary: %s; after the canary and --retire: %s"
                  .formatted(during.split(":")[0], after.split(":")[0]));
        });
  }
}
