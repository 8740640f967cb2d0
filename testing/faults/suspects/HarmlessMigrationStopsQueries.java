import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * A player's "seenAt" is the present time if it is missing, as it is for one dormant player, whom
 * the index on it leaves out, as documented. A build then declares the manual's migration that adds
 * another field. All its queries throw until migrate has finished, and blame that migration. They
 * work on 0.12.0. It tests indexes.md: an index is right "if the function up leaves the indexed
 * fields alone". The control has no dormant player.
 */
public class HarmlessMigrationStopsQueries {
  static class First {
    public long level;
  }

  static class Second {
    public long level;
    public Instant seenAt = Instant.now();
  }

  static class Third {
    public long level;
    public Instant seenAt = Instant.now();
    public long fame;
  }

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          try (Leasehold first = site.member()) {
            if (!control)
              first.table("player", Codecs.json(First.class)).put("dormant", new First());
          }
          Table<Second> old = site.member().table("player", Codecs.json(Second.class));
          old.put("ada", new Second());
          Site.expect(
              old.index("seenAt").create().keys(null, 9).items().contains("ada"), "Ada is found");

          Migration addsFame = Migration.json(1, player -> {}, player -> player.remove("fame"));
          Index<Third> bySeen =
              site.member()
                  .table("player", Codecs.versioned(Codecs.json(Third.class), addsFame))
                  .index("seenAt")
                  .create();
          RuntimeException failure =
              Site.failureOf(() -> Rig.say("found " + bySeen.keys(null, 9).items()));
          Rig.say("the new build's query throws " + failure);
          return failure != null;
        });
  }
}
