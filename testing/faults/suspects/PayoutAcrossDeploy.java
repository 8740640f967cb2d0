import java.util.*;

/** A helper: one build sets a timer that pays a prize, and the next build must pay that or wait. */
class PayoutAcrossDeploy {
  private static final String GAME =
      """
      public class Game {
        TYPES

        @SuppressWarnings("unchecked")
        static final Codec<Object> PRIZE = Codecs.json((Class<Object>) (Class<?>) prize().getClass());
        static final Command<String, Object, Void> PAY =
            new Command<>("pay", 1, PRIZE, Codecs.none(), (bag, prize) -> {
              bag.set(prize.toString());
              return null;
            });
        static final Command<String, Void, String> WIN =
            new Command<>("win", 1, Codecs.none(), Codecs.string(), (bag, none) -> {
              bag.set("nothing");
              bag.schedule("payout", bag.now().plusSeconds(6), PAY, prize());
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

  static void check(String[] args, Map<String, String> types, String usual) {
    Edition.check(
        args,
        (rig, control) -> {
          String kind = Arrays.stream(args).filter(types::containsKey).findAny().orElse(usual);
          String both =
              GAME.replace("TYPES", types.get(kind))
                  .replaceAll("‹(.*?)¦(.*?)›", control ? "$2" : "$1");
          String choice = "«(.*?)\\|(.*?)»";
          Edition second = new Edition(both.replaceAll(choice, "$2"));
          var old = new Edition(both.replaceAll(choice, "$1")).start("old");
          String won = old.result("win");
          old.stop();
          String bag = second.start("new").askWhile("get", "ok nothing", 14);
          String timers = rig.cli("timers");
          Rig.say(timers);
          boolean waits = bag.equals("ok nothing");
          Edition.need(waits ? timers.contains("CodecException") : bag.startsWith("ok "), "a try");
          return Edition.verdict(!waits && !bag.equals("ok " + won), won + " or nothing", bag);
        });
  }
}
