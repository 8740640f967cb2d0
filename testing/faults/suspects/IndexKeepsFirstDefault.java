import dev.leasehold.*;
import java.util.*;

/**
 * A deploy changes the default of "lives" from 10 to 3, which is allowed, since every value has the
 * field. A later build retires the field, and stores Ada during its deploy. For the build before
 * it, get shows her with 3 lives, but the index files her under 10, also after create. It tests
 * P14, and indexes.md: when a build changes a default, "the store builds the index again". In the
 * control the first build has no index.
 */
public class IndexKeepsFirstDefault {
  static class First {
    public long level;
    public long lives = 10;
  }

  static class Second {
    public long level;
    public long lives = 3;
  }

  @Retired("lives")
  static class Third {
    public long level;
  }

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          try (Leasehold first = site.member()) {
            Table<First> heroes = first.table("hero", Codecs.json(First.class));
            heroes.put("bo", new First());
            if (!control) heroes.index("lives").create();
          }
          Table<Second> heroes = site.member().table("hero", Codecs.json(Second.class));
          heroes.index("lives").create();
          site.member().table("hero", Codecs.json(Third.class)).put("ada", new Third());

          Site.expect(heroes.get("ada").lives == 3, "get shows 3 lives");
          Index<Second> byLives = heroes.index("lives").create();
          List<String> three = byLives.where(3).keys(null, 9).items();
          Rig.say("3 finds " + three + ", and 10 finds " + byLives.where(10).keys(null, 9).items());
          return !three.equals(List.of("ada"));
        });
  }
}
