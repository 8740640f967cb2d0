import dev.leasehold.*;
import java.util.List;

/**
 * Two services share a class: the game keeps swords in "inventory", and a shop keeps plain ones in
 * "stock" and reads the game's sales. Both deploy a rune, which only the game ever sets. The
 * rollback retires it by docs/schemas.md: in "inventory", and then in "stock", where it is still
 * held. The shop's old build then reads a sale from before, and must go on writing. The rune must
 * be able to come back. With "former" it is not retired in "stock", as the manual once had it, and
 * that fails.
 */
public class HeldTableStopsRolledBackConsumer {
  static <S> void play(String[] a, Class<S> type, S plain, S best) {
    Codec<S> swords = Codecs.json(type);
    Topic<S> sold = new Topic<>("sold", swords);
    Command<S, S, Void> buy =
        new Command<>(
            "buy",
            1,
            swords,
            Codecs.none(),
            (cell, given) -> {
              cell.set(given);
              cell.emit(sold, given);
              return null;
            });
    Leasehold member = Leasehold.builder().coordinators(a[0]).register(buy).start();
    Table<S> table = member.table(a[1], swords);
    Estate.serve(
        member,
        w -> {
          switch (w[0]) {
            case "buy" -> table.apply("ada", buy, best);
            case "sales" -> member.events(sold).forEach(Feed.Event::value);
            default -> table.put("bo", plain);
          }
          return "done";
        });
  }

  public static class Old {
    public record Sword(String name) {}

    public static void main(String[] a) {
      play(a, Sword.class, new Sword("sabre"), null);
    }
  }

  public static class New {
    public record Sword(String name, int rune) {}

    public static void main(String[] a) {
      play(a, Sword.class, new Sword("sabre", 0), new Sword("sabre", 9));
    }
  }

  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          e.upSmall();
          e.instance("game0", Old.class, "inventory").close();
          e.instance("shop0", Old.class, "stock").close();
          var game = e.instance("game1", New.class, "inventory");
          var shop = e.instance("shop1", New.class, "stock");
          game.must("buy");
          shop.must("sales");
          shop.must("put");

          var oldGame = e.instance("game2", Old.class, "inventory");
          var old = e.instance("shop2", Old.class, "stock");
          Estate.need(e.operate("schema", "stock").contains("held"), "the rune is held in stock");
          e.retire("inventory", "$.rune");
          e.retire("inventory", "$.rune");
          if (!List.of(args).contains("former")) e.retire("stock", "$.rune");
          game.close();
          shop.close();
          old.must("put");
          old.must("sales");
          String got = old.show("put");
          if (!got.startsWith("!")) {
            oldGame.close();
            old.close();
            got = e.instance("shop3", New.class, "stock").retry(30, "buy");
          }
          return new Estate.Verdict(got.startsWith("!"), "no failed call", got);
        });
  }
}
