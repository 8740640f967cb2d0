// A class behind a serializer has the default new LinkedHashSet<>(Set.of(...)), which no stored
// value relies on. The same build's next process is refused at table(...), since Set.of has another
// order in each JVM. New in 0.11.0. With "control" it copies a
// List.
//
// Promise: schemas.md: "A build that was admitted once can always come back"; the changelog says
// that "a default that differs between processes" is no longer refused.
// Cause: FieldDefault.inOrder records the default's order unless ConversionCode.seesOrder, which
// does not count a set that is copied into a LinkedHashSet.
import java.util.*;

public class LinkedDefaultRefusesRestart {
  static final String GAME =
      """
      import com.fasterxml.jackson.core.*;
      import com.fasterxml.jackson.databind.*;
      import java.io.IOException;
      public class Game {
        static class Kit { public Set<String> items = new LinkedHashSet<>(SOURCE.of("axe", "bow", "cap", "dart", "egg")); }
        record Gift(Kit kit) {}
        static class Out extends JsonSerializer<Gift> {
          public void serialize(Gift gift, JsonGenerator out, SerializerProvider all) throws IOException {
            all.defaultSerializeValue(gift.kit(), out);
          }
        }
        static class In extends JsonDeserializer<Gift> {
          public Gift deserialize(JsonParser in, DeserializationContext all) throws IOException {
            return new Gift(all.readValue(in, Kit.class));
          }
        }
        record Player(@JsonSerialize(using = Out.class) @JsonDeserialize(using = In.class) Gift gift) {}

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Edition.serve(member, words -> {
            Table<Player> players = member.table("player", Codecs.json(Player.class));
            if (words[0].equals("put")) {
              Kit kit = new Kit();
              kit.items = new LinkedHashSet<>(List.of("sword"));
              players.put("ada", new Player(new Gift(kit)));
            }
            return players.get("ada").gift().kit().items;
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          Edition build = new Edition(GAME.replace("SOURCE", control ? "List" : "Set"));
          String got = "ok";
          for (int i = 0; i < 5 && got.startsWith("ok"); i++) {
            var instance = build.start("instance " + i);
            got = instance.ask(i == 0 ? "put" : "get");
            Edition.need(i > 0 || got.startsWith("ok"), "a value");
            instance.stop();
          }
          return Edition.verdict(!got.startsWith("ok"), "[sword]", got);
        });
  }
}
