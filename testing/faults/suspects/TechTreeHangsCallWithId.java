// TechTreeHangsPayloads, which is fixed, with one change: the call has a request id. Its argument
// is
// 12 bytes, a technology that a serializer stores as its id. The call never returns, whatever its
// timeout. With "control" it has no id. With "final" the class is immutable, and hangs too.
// 0.10.0 has it too.
//
// Promise: a call ends within its timeout; changelog: "an immutable catalogue whose items share
// parts no longer hangs a call".
// Cause: ArgumentState.digest and ArgumentSums.proof follow every path. 83ddc270 measures only for
// DecodedState.
import java.util.*;

public class TechTreeHangsCallWithId {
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

        static final Command<Long, Research, Void> START =
            new Command<>("start", 1, Codecs.json(Research.class), Codecs.none(), (lab, what) -> {
              lab.set((long) what.tech().id);
              return null;
            });

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(START);
          Table<Long> labs = member.table("lab", Codecs.int64());
          Edition.serve(member, words -> {
            int id = Integer.parseInt(words[1]);
            long start = System.nanoTime();
            FutureTask<Void> call = new FutureTask<>(() -> words[0].equals("start")
                ? labs.apply("ada", START, new Research(TREE.get(id)))
                : labs.apply("ada", START, new Research(TREE.get(id)),
                    RequestId.of("research-" + id, Instant.now())));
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
          game.result("start 1");
          game.result("withId 1");
          String got = game.ask(control ? "start 99" : "withId 99");
          return Edition.verdict(!got.startsWith("ok "), "the call to succeed", got);
        });
  }
}
