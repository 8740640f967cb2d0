// A timer's argument leaves out a field that has its default, a starter sword. A deploy adds a
// list to the sword, as docs/schemas.md advises, and the timer fails for ever. With "constant",
// the default is an enum constant that is renamed with aliases. A table admits both builds. With
// "logged", there is no deploy: a converter logs its instance's name, and the instance is
// replaced.
//
// Promise: P13 and T1; docs/schemas.md: adding a field takes one deploy.
// Cause: Meanings.textOfDefault passes over only an added null or 0, and knows no aliases. The
// false
// refusals of forms, which stop a table's build at its start, now fail payloads at run time.
import java.util.*;

public class SoundDeployStrandsTimer {
  static final String GAME =
      """
      public class Game {
        TYPES

        static final Command<String, Prize, Void> PAY =
            new Command<>("pay", 1, Codecs.json(Prize.class), Codecs.none(), (bag, prize) -> {
              bag.set(prize.toString());
              return null;
            });
        static final Command<String, Void, String> WIN =
            new Command<>("win", 1, Codecs.none(), Codecs.string(), (bag, none) -> {
              bag.set("nothing");
              bag.schedule("payout", bag.now().plusSeconds(4), PAY, prize());
              return prize().toString();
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

  /** Each «a|b» is a in the first build and b in the second. */
  static final Map<String, String> TYPES =
      Map.of(
          "field",
          """
          record Sword(String name«|, List<String> runes») {
            «|Sword { runes = runes == null ? List.of() : runes; }»
          }
          @JsonInclude(JsonInclude.Include.NON_DEFAULT)
          static class Prize {
            public Sword sword = new Sword("sword"«|, null»);
            public String toString() { return sword.name(); }
          }
          static Prize prize() { return new Prize(); }
          """,
          "constant",
          """
          enum Kind { «@JsonAlias("BLADE") SWORD|@JsonAlias("SWORD") BLADE», SHIELD }
          @JsonInclude(JsonInclude.Include.NON_DEFAULT)
          static class Prize {
            public Kind kind = Kind.«SWORD|BLADE»;
            public String toString() { return kind == Kind.SHIELD ? "shield" : "sword"; }
          }
          static Prize prize() { return new Prize(); }
          """,
          "logged",
          """
          static class Out extends StdConverter<Long, String> {
            final String instance = System.getProperty("instance");
            public String convert(Long gold) {
              if (gold < 0) System.err.println(instance + ": a debt");
              return gold.toString();
            }
          }
          record Prize(@JsonSerialize(converter = Out.class) long gold) {}
          static Prize prize() { return new Prize(100); }
          """);

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String kind = Arrays.stream(args).filter(TYPES::containsKey).findAny().orElse("field");
          String both = GAME.replace("TYPES", TYPES.get(kind)), choice = "«(.*?)\\|(.*?)»";

          var old = new Edition(both.replaceAll(choice, "$1")).start("old", "-Dinstance=a");
          String won = old.result("win");
          old.stop();
          var next = new Edition(both.replaceAll(choice, "$2")).start("new", "-Dinstance=b");
          String bag = next.askWhile("get", "ok nothing", 12);
          Edition.need(bag.startsWith("ok "), "the bag");
          Rig.say(rig.cli("timers"));
          return Edition.verdict(!bag.equals("ok " + won), won, bag);
        });
  }
}
