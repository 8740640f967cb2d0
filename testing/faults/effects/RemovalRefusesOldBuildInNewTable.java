import dev.leasehold.*;

/**
 * A field is removed by docs/schemas.md, with @Retired. During that deploy a new season begins, and
 * the new build is the first to open its table. The old build, which still serves, can then never
 * open that table. With "control" the old build opens it first.
 */
public class RemovalRefusesOldBuildInNewTable {
  public static class Old {
    public record Player(long gold, int unused) {}

    public static void main(String[] a) {
      CanaryOpensTableFirst.play(a[0], Player.class, new Player(100, 0), null);
    }
  }

  public static class New {
    @Retired("unused")
    public record Player(long gold) {}

    public static void main(String[] a) {
      CanaryOpensTableFirst.play(a[0], Player.class, new Player(100), null);
    }
  }

  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          e.upSmall();
          var old = e.instance("old", Old.class);
          old.must("join season-1 bo");
          var next = e.instance("new", New.class);
          next.must("update season-1 bo");
          old.must("update season-1 bo");
          if (e.control) old.must("get season-2 ada");
          next.must("join season-2 ada");
          String got = old.retry(5, "join season-2 cy");
          return new Estate.Verdict(got.startsWith("!"), "the old build goes on", got);
        });
  }
}
