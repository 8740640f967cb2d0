// An item is stored as its code, which its creator takes for an ordinal. A build with a new first
// constant is admitted, and reads a sword as a bow. With "control", the first build restarts, and
// with "0.9.0" both run on that release.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.util.*;

public class OrdinalsBehindCreatorGoUnnoticed {
  public static class First {
    enum Kind {
      SWORD,
      SHIELD
    }

    record Item(@JsonValue int code, Kind kind) {
      @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
      static Item of(int code) {
        return new Item(code, Kind.values()[code]);
      }
    }

    record Hand(Item item) {}

    public static void main(String[] args) {
      Builds.main(
          member -> {
            var hands = member.table("hand", Codecs.json(Hand.class));
            if (args[0].equals("put")) hands.put("ada", new Hand(Item.of(Kind.SWORD.ordinal())));
            return hands.get("ada").item().kind();
          });
    }
  }

  public static class Second {
    enum Kind {
      BOW,
      SWORD,
      SHIELD
    }

    record Item(@JsonValue int code, Kind kind) {
      @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
      static Item of(int code) {
        return new Item(code, Kind.values()[code]);
      }
    }

    record Hand(Item item) {}

    public static void main(String[] args) {
      Builds.main(
          member -> {
            var hands = member.table("hand", Codecs.json(Hand.class));
            if (args[0].equals("put")) hands.put("ada", new Hand(Item.of(Kind.SWORD.ordinal())));
            return hands.get("ada").item().kind();
          });
    }
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          boolean control = List.of(args).contains("control");
          Builds.require("SWORD", Builds.run(Builds.NOW, First.class, "put"));
          return Builds.run(Builds.NOW, control ? First.class : Second.class, "get").equals("BOW");
        });
  }
}
