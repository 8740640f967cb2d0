// Two builds on 0.8.0 (JARS_0_8_0) leave out different defaults of a class that Jackson writes, and
// store the same value and the same entry. So the deploy that upgrades cannot tell them apart, and
// reads 3 charges as 5. With "control", the first wand has 4 charges.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;

public class DefaultChangedInUpgradeGoesUnnoticed {
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public static class Three {
    @JsonSetter(nulls = Nulls.SKIP)
    public int charges = 3;
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public static class Five {
    @JsonSetter(nulls = Nulls.SKIP)
    public int charges = 5;
  }

  public static class OldBuilds {
    public static void main(String[] args) {
      try (Leasehold member = Service.join()) {
        Three wand = new Three();
        wand.charges = Integer.parseInt(args[0]);
        member.table("three", Codecs.json(Three.class)).put("ada", wand);
        member.table("five", Codecs.json(Five.class)).put("ada", new Five());
      }
      System.exit(0);
    }
  }

  public static void main(String[] args) {
    int charges = 3 + args.length;
    Service.checkAfterUpgrade(
        System.getenv("JARS_0_8_0"),
        OldBuilds.class,
        "" + charges,
        () -> {
          try (Leasehold raw = Service.join();
              Leasehold member = Service.join()) {
            System.out.println(
                "all that is stored is equal: " + all(raw, "three").equals(all(raw, "five")));
            int read = member.table("three", Codecs.json(Five.class)).get("ada").charges;
            System.out.println(
                "the old build leaves " + charges + ", and the new one reads " + read);
            return read != charges;
          }
        });
  }

  static String all(Leasehold member, String table) {
    return java.util.Arrays.toString(member.table(table, Codecs.raw()).get("ada"))
        + member.table("leasehold.schemas", Codecs.string()).get(table);
  }
}
