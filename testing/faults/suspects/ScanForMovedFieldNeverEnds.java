import com.fasterxml.jackson.annotation.JsonSetter;
import dev.leasehold.*;
import java.time.Duration;

/**
 * A sound build drops a setter that moved gold, which no player has any more. The players lack a
 * field that was added since. The scan for the moved field outlasts the timeout, so table(...)
 * returns. From then on the scan itself may not see a value that lacks a field, and begins again
 * for ever. Every write fails, while the member says that it is ready and live. A timeout of 300 ms
 * and 300,000 players stand for the default and 2 million. It tests schemas.md on "the first build
 * without that setter". In the control the players lack no field.
 */
public class ScanForMovedFieldNeverEnds {
  record Wallet(long gold) {}

  static class First {
    public long gold;
  }

  @Retired("gold")
  static class Third {
    public Wallet wallet = new Wallet(0);
  }

  static class ThirdWithFame extends Third {
    public long fame;
  }

  static class Second extends Third {
    @JsonSetter("gold")
    void moveGold(long gold) {
      wallet = new Wallet(gold);
    }
  }

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          try (Leasehold build = site.member()) {
            build.table("player", Codecs.json(First.class));
          }
          try (Leasehold build = site.member()) {
            Table<Second> players = build.table("player", Codecs.json(Second.class));
            Rig.Tally filled =
                Rig.pump(300_000, 2000, 100, i -> players.async().put("p" + i, new Second()));
            Site.expect(filled.ok() > 270_000, "the table is filled: " + filled);
          }
          Leasehold build = site.member().withTimeout(Duration.ofMillis(300));
          return control
              ? neverWrites(build, Third.class, new Third())
              : neverWrites(build, ThirdWithFame.class, new ThirdWithFame());
        });
  }

  static <P> boolean neverWrites(Leasehold build, Class<P> type, P player) throws Exception {
    Table<P> players = build.table("player", Codecs.json(type));
    Rig.say("the table is open");
    boolean writes = Site.within(30, () -> Site.failureOf(() -> players.put("p0", player)) == null);
    Rig.say("it writes: " + writes + ", live: " + build.isLive() + ", " + build.problems());
    return !writes;
  }
}
