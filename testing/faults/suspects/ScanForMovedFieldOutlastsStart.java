import com.fasterxml.jackson.annotation.JsonSetter;
import dev.leasehold.*;
import java.util.*;

/**
 * A build drops a setter that moves gold, in a table of 2 million players, one of whom still has
 * the field. Its scan outlasts the default timeout, so table(...) returns. The build is then
 * refused, and fails every write for good, while it says that it is ready and live and has no
 * problem. So a rolling deploy replaces the whole fleet with it. With "sound" no player has the
 * field, and each write fails until the scan has ended. It tests "table(...) throws ... and such a
 * build fails before it serves anyone" (schemas.md). The control has 1,000 players.
 */
public class ScanForMovedFieldOutlastsStart {
  record Wallet(long gold) {}

  static class First {
    public String notes;
    public long gold;
  }

  @Retired("gold")
  static class Third {
    public String notes = "";
    public Wallet wallet = new Wallet(0);
  }

  static class Second extends Third {
    @JsonSetter("gold")
    void moveGold(long gold) {
      wallet = new Wallet(gold);
    }
  }

  public static void main(String[] args) {
    boolean sound = List.of(args).contains("sound");
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          int count = control ? 1000 : 2_000_000;
          try (Leasehold build = site.member()) {
            First player = new First();
            player.gold = 100;
            Table<First> players = build.table("player", Codecs.json(First.class));
            for (int i = 0; i < 200; i++) players.put("early" + i, player);
            // Only the one that a scan meets last stays.
            List<String> keys = players.keys("", null, 1000).items();
            keys.subList(0, keys.size() - (sound ? 0 : 1)).forEach(players::delete);
          }
          try (Leasehold build = site.member()) {
            Table<Second> players = build.table("player", Codecs.json(Second.class));
            Second player = new Second();
            player.notes = "x".repeat(200);
            Rig.Tally filled =
                Rig.pump(count, 2000, 200, i -> players.async().put("p" + i, player));
            Site.expect(filled.ok() > count * 0.9, "the table is filled: " + filled);
          }
          Leasehold build = Leasehold.builder().coordinators(site.coordinator()).start();
          Table<Third> players;
          Rig.say("the third build opens the table");
          try {
            players = build.table("player", Codecs.json(Third.class));
          } catch (CodecException refused) {
            Rig.say("it is refused: " + refused);
            return sound;
          }
          int failed = 0;
          for (int i = 0; i < 40; i++) {
            RuntimeException failure = Site.failureOf(() -> players.put("p0", new Third()));
            boolean isRefused = String.valueOf(failure).contains("cannot use the table");
            if (isRefused) Rig.sleep(5000);
            boolean isHealthy = build.isReady() && build.isLive();
            Rig.say("healthy " + isHealthy + " " + build.problems() + ", a write threw " + failure);
            failed += failure != null && isHealthy ? 1 : 0;
            if (failure == null || isRefused) break;
          }
          return failed > 0;
        });
  }
}
