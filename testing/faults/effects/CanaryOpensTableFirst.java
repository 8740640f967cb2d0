import dev.leasehold.*;

/**
 * A game keeps each season's players in a table of its own, which it opens when the season begins.
 * A canary that has added a field is the first to serve the new season. The field is held in the
 * old table, but not in the new one, though the old instance has that open too. The old instance
 * reads that player, and then refuses its writes in both tables. The manual's --retire is refused.
 * With "control" the old instance is the first to open the new table.
 */
public class CanaryOpensTableFirst {
  static <P> void play(String coordinators, Class<P> type, P fresh, P famous) {
    Leasehold member = Leasehold.builder().coordinators(coordinators).start();
    Codec<P> codec = Codecs.json(type);
    member.table("season-1", codec);
    Estate.serve(
        member,
        w -> {
          Table<P> players = member.table(w[1], codec);
          return switch (w[0]) {
            case "join" -> players.putIfAbsent(w[2], fresh);
            case "win" -> players.update(w[2], before -> famous);
            case "update" -> players.update(w[2], same -> same);
            default -> players.get(w[2]);
          };
        });
  }

  public static class Old {
    public record Player(long gold) {}

    public static void main(String[] a) {
      play(a[0], Player.class, new Player(100), null);
    }
  }

  public static class New {
    public record Player(long gold, int fame) {}

    public static void main(String[] a) {
      play(a[0], Player.class, new Player(100, 0), new Player(100, 9));
    }
  }

  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          e.upSmall();
          var old = e.instance("old", Old.class);
          old.must("join season-1 bo");
          var canary = e.instance("canary", New.class);
          canary.must("update season-1 bo");
          old.must("update season-1 bo");
          if (e.control) old.must("get season-2 ada");
          canary.must("join season-2 ada");
          old.must("update season-2 ada");
          Estate.need(
              canary.show("win season-1 bo").contains("cannot be set yet"), "the field is held");
          canary.show("win season-2 ada");
          String got = old.show("get season-2 ada");
          got +=
              old.retry(8, "update season-1 bo")
                  + old.show("join season-1 cy")
                  + old.show("update season-2 ada");
          Rig.say(
              "" + e.cli("schema", "season-2", "--retire", "$.fame", "--save", e.dir + "/saved"));
          return new Estate.Verdict(
              got.contains("!"),
              "no failed call of the old build",
              got.contains("!") ? "refusals" : "none");
        });
  }
}
