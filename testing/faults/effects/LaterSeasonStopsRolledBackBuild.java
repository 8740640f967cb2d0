import dev.leasehold.*;

/**
 * A rune is deployed, sold once, retired in "inventory" and rolled back by the manual. While the
 * new build ran, it opened "season-2" first and stored a plain sword there. The old build reads the
 * sale, writes, and later opens "season-2". From then on it refuses its writes in every table, and
 * the retirement that it advises is refused. With "control" the old build had opened "season-2"
 * before the deploy. It passes on 0.11.0.
 */
public class LaterSeasonStopsRolledBackBuild {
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
    Table<S> table = member.table("inventory", swords);
    Estate.serve(
        member,
        w -> {
          switch (w[0]) {
            case "buy" -> table.apply("ada", buy, best);
            case "sales" -> member.events(sold).forEach(Feed.Event::value);
            case "open" -> member.table(w[1], swords);
            default -> member.table(w[1], swords).put("bo", plain);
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
          var first = e.instance("old0", Old.class);
          if (e.control) first.must("open season-2");
          first.close();
          var game = e.instance("new", New.class);
          game.must("buy");
          game.must("put season-2");
          var old = e.instance("old1", Old.class);
          e.retire("inventory", "$.rune");
          e.retire("inventory", "$.rune");
          Rig.say(
              "retire in season-2: "
                  + e.cli(
                      "schema", "season-2", "--retire", "$.rune", "--save", e.dir + "/s.jsonl"));
          game.close();
          old.must("sales");
          old.must("put inventory");
          old.must("open season-2");
          String got = old.retry(5, "put inventory");
          if (e.args.contains("again")) {
            old.must("sales");
            old.retry(3, "put inventory");
          }
          return new Estate.Verdict(got.startsWith("!"), "no failed call of the old build", got);
        });
  }
}
