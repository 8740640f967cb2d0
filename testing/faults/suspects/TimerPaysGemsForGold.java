// A timer is to pay 100 gold. A deploy gives the subtypes each other's ids, and it pays 100 gems.
// With "names", two fields swap their stored names. With "rename", a field that was left out as
// 100 gets a new name and default, and 0 is paid. A table refuses each of these builds. With
// "order", a default list that was left out is reordered, which a table's entry misses too. With
// "control", the build stays as it is.
//
// Promise: P8; the Javadoc of dev.leasehold: a build "that would read any other part in another
// sense does not
// read it".
// Cause: Meanings has no fact for a subtype's class or a name's field, LegendCheck ignores a
// default
// of a field that the reader lacks, and Meanings.inAnyOrder sorts lists.
import java.util.*;

public class TimerPaysGemsForGold {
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
          "subtype",
          """
          sealed interface Coin {}
          @JsonTypeName("«1|2»") record Gold(int count) implements Coin {}
          @JsonTypeName("«2|1»") record Gems(int count) implements Coin {}
          record Prize(Coin coin) {}
          static Prize prize() { return new Prize(new Gold(100)); }
          """,
          "names",
          """
          record Prize(@JsonProperty("«a|b»") int gold, @JsonProperty("«b|a»") int gems) {}
          static Prize prize() { return new Prize(100, 1); }
          """,
          "rename",
          """
          @JsonInclude(JsonInclude.Include.NON_DEFAULT)
          static class Prize {
            public int «gold = 100|coins»;
            public String toString() { return «gold|coins» + " gold"; }
          }
          static Prize prize() { return new Prize(); }
          """,
          "order",
          """
          @JsonInclude(JsonInclude.Include.NON_DEFAULT)
          static class Prize {
            public List<Integer> byRank = List.of(«100, 10|10, 100»);
            public String toString() { return byRank.get(0) + " gold"; }
          }
          static Prize prize() { return new Prize(); }
          """);

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String kind = Arrays.stream(args).filter(TYPES::containsKey).findAny().orElse("subtype");
          String both = GAME.replace("TYPES", TYPES.get(kind)), choice = "«(.*?)\\|(.*?)»";

          var old = new Edition(both.replaceAll(choice, "$1")).start("old");
          String won = old.result("win");
          old.stop();
          var next = new Edition(both.replaceAll(choice, control ? "$1" : "$2")).start("new");
          String bag = next.askWhile("get", "ok nothing", 12);
          Edition.need(bag.startsWith("ok "), "the bag");
          boolean waits = bag.equals("ok nothing") && rig.cli("timers").contains("payout");
          return Edition.verdict(!waits && !bag.equals("ok " + won), won + " or a wait", bag);
        });
  }
}
