// A timer that 0.9.1 stored emits 10,000 letters of 12 bytes, whose class leaves out 16 null
// fields.
// After the upgrade of the library alone, each has a legend of over 400 bytes, the run passes its
// 4 MiB, and the timer fails for ever. With "control", 0.9.1 runs it.
//
// Promise: P13, L3 and U1. the Javadoc of dev.leasehold says that legends count, but CHANGELOG.md
// does not.
// Cause: a legend takes 25 bytes for each field that is left out, and RunContext.add counts it.
public class LegendsStrandWaitingPayout {
  static final String GAME =
      """
      public class Game {
        @JsonInclude(JsonInclude.Include.NON_NULL)
        static class Letter {
          public Integer gold = 100;
          public String a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p;
        }

        static final Topic<Letter> LETTERS = new Topic<>("letters", Codecs.json(Letter.class));
        static final Command<String, Void, Void> END =
            new Command<>("end", 1, Codecs.none(), Codecs.none(), (season, none) -> {
              for (int i = 0; i < 10_000; i++) season.emit(LETTERS, new Letter());
              season.set("paid");
              return null;
            });
        static final Command<String, Void, Void> BEGIN =
            new Command<>("begin", 1, Codecs.none(), Codecs.none(), (season, none) -> {
              season.set("open");
              season.schedule("end", season.now().plusSeconds(4), END, null);
              return null;
            });

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(BEGIN, END);
          Table<String> all = member.table("season", Codecs.string());
          Edition.serve(
              member, words -> words[0].equals("begin") ? all.apply("s", BEGIN, null) : all.get("s"));
        }
      }
      """;

  public static void main(String[] args) {
    Edition.checkFrom(
        System.getenv("JARS_0_9_1"),
        args,
        (rig, control) -> {
          Edition released = new Edition(GAME, rig.jars);
          var before = released.start("0.9.1");
          before.result("begin");
          before.stop();
          if (!control) rig.upgrade();
          var after = (control ? released : new Edition(GAME)).start("next");
          String got = after.askWhile("get", "ok open", 20);
          Edition.need(got.startsWith("ok "), "the season");
          Rig.say(rig.cli("timers"));
          return Edition.verdict(!got.equals("ok paid"), "ok paid", got);
        });
  }
}
