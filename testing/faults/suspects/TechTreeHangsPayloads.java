// A game has a static tree of 100 technologies, each of which requires two or three earlier ones.
// A serializer stores a technology as its id, and the deserializer looks it up. So the argument
// and the event of "research" are 20 bytes. After the upgrade from 0.10.0, a call with a late
// technology never returns, whatever its timeout, and a command that emits one hangs at its owner.
// With "control" it researches an early technology. With "final" the class is immutable, and
// 0.10.0 hangs too, since Immutability.holds walks in the same way.
//
// Promise: every call ends within its timeout; values.md, rule 5, allows "an item of a catalogue".
// Cause: since 47fe3b3c each legend of a type with a serializer has DecodedState's digest. Digest
// walks all that the decoded objects reach, and remembers no object, so it follows every path.
import java.util.*;

public class TechTreeHangsPayloads {
  static final String GAME =
      """
      import com.fasterxml.jackson.core.*;
      import com.fasterxml.jackson.databind.*;
      import java.io.IOException;
      public class Game {
        @JsonSerialize(using = ById.class)
        @JsonDeserialize(using = FromId.class)
        static final class Tech {
          FINAL int id;
          FINAL List<Tech> requires;
          Tech(int id, List<Tech> requires) { this.id = id; this.requires = List.copyOf(requires); }
        }
        static final List<Tech> TREE = load();
        static List<Tech> load() {
          List<Tech> all = new ArrayList<>();
          for (int id = 0; id < 100; id++) { // 25 tiers of four
            int below = id / 4 * 4 - 4;
            List<Tech> needs = new ArrayList<>();
            for (int i = 0; below >= 0 && i < 2 + id % 2; i++) needs.add(all.get(below + (id + i) % 4));
            all.add(new Tech(id, needs));
          }
          return List.copyOf(all);
        }
        static class ById extends JsonSerializer<Tech> {
          public void serialize(Tech tech, JsonGenerator out, SerializerProvider all) throws IOException {
            out.writeNumber(tech.id);
          }
        }
        static class FromId extends JsonDeserializer<Tech> {
          public Tech deserialize(JsonParser in, DeserializationContext all) throws IOException {
            return TREE.get(in.getIntValue());
          }
        }
        record Research(Tech tech) {}

        static final Topic<Research> DONE = new Topic<>("done", Codecs.json(Research.class));
        static final Command<Long, Research, Void> START =
            new Command<>("start", 1, Codecs.json(Research.class), Codecs.none(), (lab, what) -> {
              lab.set((long) what.tech().id);
              return null;
            });
        static final Command<Long, Long, Void> FINISH =
            new Command<>("finish", 1, Codecs.int64(), Codecs.none(), (lab, id) -> {
              lab.set(id);
              lab.emit(DONE, new Research(TREE.get(id.intValue())));
              return null;
            });

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(START, FINISH);
          Table<Long> labs = member.table("lab", Codecs.int64());
          Edition.serve(member, words -> {
            int id = Integer.parseInt(words[1]);
            long start = System.nanoTime();
            FutureTask<Void> call = new FutureTask<>(() -> words[0].equals("start")
                ? labs.apply("ada", START, new Research(TREE.get(id)))
                : labs.apply("bo", FINISH, (long) id));
            new Thread(call).start();
            call.get(12, TimeUnit.SECONDS);
            return (System.nanoTime() - start) / 1_000_000 + " ms";
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          var game =
              new Edition(
                      GAME.replace("FINAL", List.of(args).contains("final") ? "final" : ""), Rig.CP)
                  .start("game");
          for (int id : new int[] {1, 39, 59}) game.result("start " + id);
          game.result("finish 1");
          int id = control ? 9 : 99;
          String got = game.ask("finish " + id) + ", " + game.ask("start " + id);
          return Edition.verdict(!got.matches("ok .*, ok .*"), "both calls to succeed", got);
        });
  }
}
