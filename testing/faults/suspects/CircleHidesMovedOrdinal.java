// A serializer stores an item through a class Wire, whose enum Jackson writes as its ordinal. Its
// deserializer also tells an audit object, which has a getter for a java.lang.reflect.Method.
// The same build must start again. One with a new first constant must be refused, or it would read
// a sword as a bow. With "control" the audit object has no such getter.
//
// Promise: P8. See journal/bugs/survey-went-in-circles.md.
public class CircleHidesMovedOrdinal {
  static final String GAME =
      """
      import com.fasterxml.jackson.core.*;
      import com.fasterxml.jackson.databind.*;
      import java.io.IOException;
      import java.util.logging.Logger;
      public class Game {
        @JsonFormat(shape = JsonFormat.Shape.NUMBER) enum Kind { KINDS }
        record Wire(Kind kind, int count) {}
        @JsonSerialize(using = Writer.class) @JsonDeserialize(using = Reader.class)
        record Item(String kind, int count) {}
        record Hand(Item item) {}

        static final class Audit {
          static final Logger LOG = Logger.getLogger("audit");
          GETTER
          void read(int count) { LOG.fine("read " + count); }
        }
        static class Writer extends JsonSerializer<Item> {
          public void serialize(Item item, JsonGenerator out, SerializerProvider all) throws IOException {
            all.defaultSerializeValue(new Wire(Kind.valueOf(item.kind()), item.count()), out);
          }
        }
        static class Reader extends JsonDeserializer<Item> {
          public Item deserialize(JsonParser in, DeserializationContext all) throws IOException {
            Wire wire = all.readValue(in, Wire.class);
            new Audit().read(wire.count());
            return new Item(wire.kind().name(), wire.count());
          }
        }

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Edition.serve(member, words -> {
            try {
              Table<Hand> hands = member.table("hand", Codecs.json(Hand.class));
              if (words[0].equals("put")) hands.put("ada", new Hand(new Item("SWORD", 1)));
              return hands.get("ada").item().kind();
            } catch (StackOverflowError e) {
              throw new Exception(e);
            }
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String game =
              GAME.replace(
                  "GETTER",
                  control
                      ? ""
                      : "java.lang.reflect.Method callback; public java.lang.reflect.Method getCallback() { return callback; }");
          Edition first = new Edition(game.replace("KINDS", "SWORD, SHIELD"));
          first.start("first").require("put", "SWORD");
          first.start("again").require("get", "SWORD");
          String got =
              new Edition(game.replace("KINDS", "BOW, SWORD, SHIELD")).start("second").ask("get");
          return Edition.verdict(!got.contains("[BOW] in this build"), "a refusal", got);
        });
  }
}
