import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * A lot's item has subtypes whose ids are stored as WRAPPER_OBJECT. An index and a ranking on
 * item.level are accepted and stay empty, with no fault and no deploy. So does an index on a field
 * that no class has. It tests P14, P15, and Index.create: "IllegalArgumentException if the table's
 * class has no such field, or one that cannot be sorted". The control stores the ids as a property.
 */
public class WrappedSubtypesLeaveIndexEmpty {
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  @JsonSubTypes(@JsonSubTypes.Type(value = Sword.class, name = "sword"))
  interface Wrapped {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
  @JsonSubTypes(@JsonSubTypes.Type(value = PlainSword.class, name = "sword"))
  interface Plain {}

  record Sword(long level) implements Wrapped {}

  record PlainSword(long level) implements Plain {}

  record Lot(Wrapped item) {}

  record PlainLot(Plain item) {}

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Leasehold member = new Site(1).member();
          return control
              ? misses(
                  member.table("lot", Codecs.json(PlainLot.class)), new PlainLot(new PlainSword(7)))
              : misses(member.table("lot", Codecs.json(Lot.class)), new Lot(new Sword(7)));
        });
  }

  static <V> boolean misses(Table<V> lots, V lot) {
    lots.changes().keepFor(Duration.ofMinutes(10));
    lots.put("first", lot);
    Rig.say("get shows " + lots.get("first"));
    Rig.say(
        "an index on item.typo throws " + Site.failureOf(() -> lots.index("item.typo").create()));
    try {
      List<String> found = lots.index("item.level").create().where(7).keys(null, 9).items();
      List<Ranking.Place> top = lots.ranking("item.level").top(9);
      Rig.say("the index finds " + found + ", and the ranking is " + top);
      return found.isEmpty() || top.isEmpty();
    } catch (IllegalArgumentException refused) {
      Rig.say("refused: " + refused);
      return false;
    }
  }
}
