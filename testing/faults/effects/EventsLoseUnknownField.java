import dev.leasehold.*;
import java.util.*;

/**
 * A gift takes a sword out of a bag and emits it, and a consumer puts it into the receiver's bag. A
 * new build adds an enchantment to swords, and sends two gifts: an enchanted sword, and then a
 * plain one. The old build comes back, and nobody retires the field. Its handler decodes its batch,
 * looks each receiver up, and stores the swords. The enchanted one is stored without its
 * enchantment, and no call fails. In the control the plain sword is not sent, and the library
 * refuses that write.
 *
 * <p>Promise (P8; the Javadoc of dev.leasehold): a build that reads an object in part "writes
 * nothing that could lose the field", until the field is retired.
 *
 * <p>Cause: FeedItems.EventItem.value notes the read in part under OutdatedTypes.SOME_TABLE, and
 * leaves it in LAST_READ. The thread's next get of any key takes the last event for its own read
 * (OutdatedTypes.readFrom). That event's field is unset, so nothing is noted for the table, and
 * OutdatedTypes.place then removes all of the class's notes under SOME_TABLE, the first event's
 * too.
 */
public class EventsLoseUnknownField {
  public static class Old {
    public record Sword(String name) {}

    public record Player(List<Sword> bag) {}

    public record Gift(String to, Sword sword) {}

    static final Topic<Gift> GIFTS = new Topic<>("gifts", Codecs.json(Gift.class));

    static Player with(Player player, Sword sword) {
      List<Sword> bag = new ArrayList<>(player.bag());
      if (!bag.contains(sword)) bag.add(sword);
      return new Player(bag);
    }

    public static void main(String[] a) {
      Leasehold member = Leasehold.builder().coordinators(a[0]).start();
      Table<Player> players = member.table("player", Codecs.json(Player.class));
      member
          .events(GIFTS)
          .consume(
              "post",
              events -> {
                for (Gift gift : events.stream().map(Feed.Event::value).toList()) {
                  if (players.get(gift.to()) != null) {
                    players.update(gift.to(), player -> with(player, gift.sword()));
                  }
                }
              });
      Estate.serve(
          member,
          w -> {
            if (w[0].equals("create")) players.put(w[1], new Player(List.of()));
            return member.stats().feedHandled()
                + " handled, "
                + member.stats().feedFailed()
                + " failed";
          });
    }
  }

  public static class New {
    public record Sword(String name, int enchantment) {}

    public record Player(List<Sword> bag) {}

    public record Gift(String to, Sword sword) {}

    static final Topic<Gift> GIFTS = new Topic<>("gifts", Codecs.json(Gift.class));
    static final Command<Player, String, Void> GIVE =
        new Command<>(
            "give",
            1,
            Codecs.string(),
            Codecs.none(),
            (player, to) -> {
              List<Sword> bag = new ArrayList<>(player.get().bag());
              player.emit(GIFTS, new Gift(to, bag.remove(0)));
              player.set(new Player(bag));
              return null;
            });

    public static void main(String[] a) {
      Leasehold member = Leasehold.builder().coordinators(a[0]).register(GIVE).start();
      Table<Player> players = member.table("player", Codecs.json(Player.class));
      Estate.serve(
          member,
          w -> {
            if (w[0].equals("give")) players.apply(w[1], GIVE, w[2]);
            else
              players.put(w[1], new Player(List.of(new Sword("sabre", 9), new Sword("stick", 0))));
            return players.get(w[1]);
          });
    }
  }

  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          e.upSmall();
          var first = e.instance("first", Old.class);
          first.must("create bo");
          var next = e.instance("new", New.class);
          first.close();
          next.must("create ada");
          next.must("give ada bo");
          if (!e.control) next.must("give ada bo");

          var old = e.instance("old", Old.class);
          Estate.need(
              Estate.within(20, () -> !old.call("stats").equals("0 handled, 0 failed")), "a batch");
          Rig.sleep(3000);
          old.show("stats");
          String stored = e.operate("get", "player/bo").replaceAll("\\s+", "");
          stored = stored.substring(stored.indexOf('{'), stored.lastIndexOf('}') + 1);
          return new Estate.Verdict(
              stored.contains("sabre") && !stored.contains("\"enchantment\":9"),
              "bo has the sabre with its enchantment of 9, or the write is refused",
              stored);
        });
  }
}
