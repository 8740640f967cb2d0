// An event's class leaves out its default "never", LocalDateTime.MAX, which its pattern cannot
// spell. On 0.9.1 that works: a player wins a pass, and a timer delivers it and emits the event.
// After an upgrade of the library alone, the waiting timer fails for ever, and so does each call
// that has such an argument, result or event. With "setter", the default is a starter list whose
// setter adds to it. With "control", the second instance is on 0.9.1 too.
//
// Promise: P13 and the upgrade: CHANGELOG.md asks for no change to such a class.
// Cause: ScratchCells.encodePayload now writes the defaults (JsonCodec.forPayloads), and has no way
// back if they do not read back. A table still takes the same object.
import java.util.*;

public class SpeltOutDefaultStrandsTimer {
  static final String NEVER =
      """
      @JsonFormat(pattern = "yyyy-MM-dd HH:mm:ss") public LocalDateTime until = LocalDateTime.MAX;
      """;
  static final String SETTER =
      """
      private final List<String> perks = new ArrayList<>(List.of("mount"));
      public List<String> getPerks() { return perks; }
      public void setPerks(List<String> more) { perks.addAll(more); }
      """;
  static final String GAME =
      """
      public class Game {
        @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        static class Pass {
          public String name;
          FIELD
        }

        static final Topic<Pass> PASSES = new Topic<>("passes", Codecs.json(Pass.class));
        static final Command<String, String, Void> PAY =
            new Command<>("pay", 1, Codecs.string(), Codecs.none(), (bag, name) -> {
              Pass pass = new Pass();
              pass.name = name;
              bag.set(name);
              bag.emit(PASSES, pass);
              return null;
            });
        static final Command<String, Void, Void> WIN =
            new Command<>("win", 1, Codecs.none(), Codecs.none(), (bag, none) -> {
              bag.set("nothing");
              bag.schedule("payout", bag.now().plusSeconds(6), PAY, "pass");
              return null;
            });

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(PAY, WIN);
          Table<String> bags = member.table("bag", Codecs.string());
          Edition.serve(
              member,
              words -> words[0].equals("win") ? bags.apply("ada", WIN, null) : bags.get("ada"));
        }
      }
      """;

  public static void main(String[] args) {
    Edition.checkFrom(
        System.getenv("JARS_0_9_1"),
        args,
        (rig, control) -> {
          String game = GAME.replace("FIELD", List.of(args).contains("setter") ? SETTER : NEVER);
          Edition released = new Edition(game, rig.jars);
          Edition next = control ? released : new Edition(game);
          var old = released.start("old");
          old.result("win");
          old.stop();
          if (!control) rig.upgrade();
          String bag = next.start("new").askWhile("get", "ok nothing", 14);
          String timers = rig.cli("timers");
          Rig.say(timers);
          Edition.need(bag.equals("ok pass") || timers.contains("read back"), "a try");
          return Edition.verdict(!bag.equals("ok pass"), "pass", bag);
        });
  }
}
