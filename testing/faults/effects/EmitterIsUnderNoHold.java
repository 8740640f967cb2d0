import dev.leasehold.*;

/**
 * A forge emits swords, and stores none. Its canary has added a rune, and sets it at once, since it
 * has opened no table that holds the class. The game's old build reads that event, and then refuses
 * its writes. With "control" the forge also opens the game's table, and the rune is held.
 */
public class EmitterIsUnderNoHold {
  public static class Game {
    public record Sword(String name) {}

    public static void main(String[] a) {
      Leasehold member = Leasehold.builder().coordinators(a[0]).start();
      Codec<Sword> swords = Codecs.json(Sword.class);
      Table<Sword> inventory = member.table("inventory", swords);
      Estate.serve(
          member,
          w -> {
            if (w[0].equals("read"))
              member.events(new Topic<>("forged", swords)).forEach(Feed.Event::value);
            else inventory.put("bo", new Sword("sabre"));
            return "done";
          });
    }
  }

  public static class Forge {
    public record Sword(String name, int rune) {}

    public static void main(String[] a) {
      Codec<Sword> swords = Codecs.json(Sword.class);
      Topic<Sword> forged = new Topic<>("forged", swords);
      Command<String, String, Void> forge =
          new Command<>(
              "forge",
              1,
              Codecs.string(),
              Codecs.none(),
              (cell, rune) -> {
                cell.set(rune);
                cell.emit(forged, new Sword("sabre", Integer.parseInt(rune)));
                return null;
              });
      Leasehold member = Leasehold.builder().coordinators(a[0]).register(forge).start();
      Table<String> orders = member.table("orders", Codecs.string());
      if (a[1].equals("true")) member.table("inventory", swords);
      Estate.serve(
          member,
          w -> {
            orders.apply("ada", forge, w[1]);
            return "done";
          });
    }
  }

  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          e.upSmall();
          var game = e.instance("game", Game.class);
          var canary = e.instance("forge", Forge.class, "" + e.control);
          canary.must("forge 0");
          game.must("read");
          game.must("put");
          canary.show("forge 9");
          game.must("read");
          String got = game.retry(5, "put");
          return new Estate.Verdict(got.startsWith("!"), "no failed call of the old build", got);
        });
  }
}
