import dev.leasehold.*;

/**
 * Heroes got "int lives = 3" by a small change, which was never rolled back, and every stored hero
 * has that field. A later migration is to rename it to hearts, and its functions forget to. The
 * manual says that a value cannot be read if the function up "leaves a field that the class lacks".
 * But the read is tried again without the field, so Ada's 3 lives become 0 hearts, and migrate
 * stores that. It tests M4. In the control the class has had the field from the start.
 */
public class UnsetFieldEndsCheckOfMigration {
  static class First {
    public int level;
  }

  static class Second {
    public int level;
    public int lives = 3;
  }

  record Third(int level, int hearts) {}

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          try (Leasehold build = site.member()) {
            if (!control) build.table("hero", Codecs.json(First.class));
          }
          try (Leasehold build = site.member()) {
            build.table("hero", Codecs.json(Second.class)).put("ada", new Second());
          }
          Table<byte[]> raw = site.member().table("hero", Codecs.raw());
          Site.expect(new String(raw.get("ada")).contains("\"lives\":3"), "the field is stored");
          Migration forgetful = Migration.json(1, hero -> {}, hero -> hero.remove("hearts"));
          site.member().table("hero", Codecs.versioned(Codecs.json(Third.class), forgetful));
          Rig.say(site.cli("migrate", "hero", "--to", "1", "--dry-run"));
          Rig.say(site.cli("migrate", "hero", "--to", "1"));
          String stored = new String(raw.get("ada"));
          Rig.say("the store holds " + stored);
          return !stored.contains(":3");
        });
  }
}
