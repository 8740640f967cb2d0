// A timer is to pay 100 gold. A deploy removes that subtype and gives its id to gems, and the timer
// pays 100 gems. With "constant", an enum's stored name passes to another constant, and a sword is
// paid as a dagger. With "field", a removed field's stored name passes to another field. A table
// refuses each of these builds. With "control", nothing takes the old name, and the timer waits.
//
// Promise: P8; docs/internals/schemas.md: a legend has "the constants behind its ordinals and
// codes, the
// fields and subtypes behind its names", and a build that would misread them "does not read it".
// Cause: LegendCheck.requireSameSense objects only if the writer's class or field is still there
// under another name. And a constant that is stored under its own name gets no fact at all.
import java.util.*;

public class ReusedIdPaysOtherPrize {
  /** Each «a|b» is a in the first build and b in the second. Each ‹a¦b› is b in the control. */
  static final Map<String, String> TYPES =
      Map.of(
          "subtype",
          """
          @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
          @JsonSubTypes(@JsonSubTypes.Type(value = «Gold|Gems».class, name = "«1|‹1¦2›»"))
          interface Loot {}
          record «Gold|Gems»(int count) implements Loot {}
          record Prize(Loot loot) {}
          static Prize prize() { return new Prize(new «Gold|Gems»(100)); }
          """,
          "constant",
          """
          enum Item { «SWORD|@JsonProperty("LONG") SWORD, @JsonProperty("‹SWORD¦SHORT›") DAGGER» }
          record Prize(Item item) {}
          static Prize prize() { return new Prize(Item.SWORD); }
          """,
          "field",
          """
          record Prize(«@JsonProperty("a") int gold, @JsonProperty("b")|@JsonProperty("‹a¦b›")» int gems) {}
          static Prize prize() { return new Prize(«100, |»0); }
          """);

  public static void main(String[] args) {
    PayoutAcrossDeploy.check(args, TYPES, "subtype");
  }
}
