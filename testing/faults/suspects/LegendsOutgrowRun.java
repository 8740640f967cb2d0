import java.util.stream.Collectors;
import java.util.stream.IntStream;

// One run emits 10,000 events of a class that leaves out 200 null fields. Their JSON is two bytes
// each, but their legends pass what a commit can hold, and the run is refused. With "control", the
// class has 100 fields.
//
// Promise: none. See journal/values/limits-of-deploys.md.
public class LegendsOutgrowRun {
  static final String GAME =
      """
      public class Game {
        @JsonInclude(JsonInclude.Include.NON_NULL) static class Note { public String FIELDS; }

        static final Topic<Note> NOTES = new Topic<>("notes", Codecs.json(Note.class));
        static final Command<String, Void, Void> TELL =
            new Command<>("tell", 1, Codecs.none(), Codecs.none(), (cell, none) -> {
              for (int i = 0; i < Limits.MAX_EFFECTS; i++) cell.emit(NOTES, new Note());
              return null;
            });

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(TELL).withTimeout(Duration.ofSeconds(60));
          Edition.serve(member, words -> {
            member.table("guild", Codecs.string()).apply("north", TELL, null);
            AtomicInteger read = new AtomicInteger();
            member.events(NOTES).forEach(event -> read.addAndGet(event.value() == null ? 0 : 1));
            return read;
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String fields =
              IntStream.range(0, control ? 100 : 200)
                  .mapToObj(i -> "f" + i)
                  .collect(Collectors.joining(", "));
          String got = new Edition(GAME.replace("FIELDS", fields)).start("game").ask("tell");
          return Edition.verdict(!got.equals("ok 10000"), "ok 10000", got);
        });
  }
}
