import dev.leasehold.*;

/**
 * Two services keep the same class in tables of their own. The arena's table has been migrated to
 * version 1. The shop's has not, and its old build runs. The shop's canary opens the new season's
 * table before its usual one. The season begins at version 1, so the shop's old instances are
 * refused there, though nobody has migrated anything of theirs. It tests M1, and "a table that a
 * canary opens first can still be shared with the old build" (migrations.md). In the control the
 * arena has not migrated either.
 */
public class OtherServicesMigrationLocksOutOldBuild {
  record Old(long gold) {}

  record Purse(long gold, long gems) {}

  static final Codec<Old> OLD = Codecs.json(Old.class);
  static final Codec<Purse> NEW =
      Codecs.versioned(
          Codecs.json(Purse.class), Migration.json(1, purse -> {}, purse -> purse.remove("gems")));

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          try (Leasehold arena = site.member()) {
            arena.table("arena", OLD).put("ada", new Old(1));
          }
          Leasehold shop = site.member();
          shop.table("shop", OLD).put("ada", new Old(100));
          site.member().table("arena", NEW);
          if (!control) site.must("migrate", "arena", "--to", "1");

          try (Leasehold canary = site.member()) {
            canary.table("shop-season-2", NEW).put("ada", new Purse(100, 0));
            canary.table("shop", NEW);
          }
          RuntimeException failure =
              Site.failureOf(() -> shop.table("shop-season-2", OLD).get("ada"));
          Rig.say("the shop's old build threw " + failure);
          return failure != null;
        });
  }
}
