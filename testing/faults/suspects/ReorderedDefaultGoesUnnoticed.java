// A class behind a serializer has a list as a default, and a stored value lacks that field. A
// deploy
// changes the list's order, and that value's first weapon changes with it. With "control", the
// deploy
// changes an element, and the new build is refused.
//
// Promise: P8.
public class ReorderedDefaultGoesUnnoticed {
  static final String GAME =
      """
      import com.fasterxml.jackson.core.*;
      import com.fasterxml.jackson.databind.*;

      public class Game {
        static class Kit { public List<String> weapons = List.of(WEAPONS); }

        static class Out extends JsonSerializer<Kit> {
          public void serialize(Kit kit, JsonGenerator out, SerializerProvider all)
              throws java.io.IOException {
            all.defaultSerializeValue(kit, out);
          }
        }

        static class In extends JsonDeserializer<Kit> {
          public Kit deserialize(JsonParser in, DeserializationContext all)
              throws java.io.IOException {
            return all.readValue(in, Kit.class);
          }
        }

        record Player(@JsonSerialize(using = Out.class) @JsonDeserialize(using = In.class) Kit kit) {}

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Edition.serve(member, words ->
              member.table("player", Codecs.json(Player.class)).get("ada").kit().weapons.get(0));
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          rig.cli("put", "player/ada", "{\"kit\":{}}");
          new Edition(GAME.replace("WEAPONS", "\"sword\", \"bow\""))
              .start("old")
              .require("get", "sword");
          String weapons = control ? "\"axe\", \"bow\"" : "\"bow\", \"sword\"";
          String got = new Edition(GAME.replace("WEAPONS", weapons)).start("new").ask("get");
          return Edition.verdict(
              !got.equals("ok sword") && !Edition.isRefusal(got), "a sword or a refusal", got);
        });
  }
}
