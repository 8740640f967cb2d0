// One sword goes into a timer's argument, which leaves out its count, since that is the default. A
// deploy changes that default. The new build starts, and the timer delivers 10 swords. With
// "ordinal",
// the deploy adds a constant in front, and a dagger is delivered. With "rename", it renames a
// field,
// and the timer rightly fails and waits. With "control", the build stays as it is. A table would
// refuse these builds.
//
// Promise: P8, which docs/values.md extends to arguments; the known limits except only topics.
// docs/schemas.md says to raise the procedure's version, but nothing notices if that is forgotten.
// Cause: a timer keeps only its argument's bytes, and ScratchCells.call decodes them with no entry.
import java.util.*;

public class TimerReadsArgumentInNewSense {
  static final String GAME =
      """
      public class Game {
        PARCEL

        static final Command<String, Parcel, Void> DELIVER =
            new Command<>("deliver", 1, Codecs.json(Parcel.class), Codecs.none(), (bag, parcel) -> {
              bag.set(parcel.toString());
              return null;
            });
        static final Command<String, Void, String> ORDER =
            new Command<>("order", 1, Codecs.none(), Codecs.string(), (bag, none) -> {
              bag.set("nothing");
              bag.schedule("delivery", bag.now().plusSeconds(8), DELIVER, Parcel.ofOneSword());
              return Parcel.ofOneSword().toString();
            });

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(DELIVER, ORDER);
          Table<String> bags = member.table("bag", Codecs.string());
          Edition.serve(
              member,
              words -> words[0].equals("order") ? bags.apply("ada", ORDER, null) : bags.get("ada"));
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          Edition newer = new Edition(GAME.replace("PARCEL", Parcels.changed(args)));
          var old = new Edition(GAME.replace("PARCEL", Parcels.FIRST)).start("old");
          old.require("order", "1 SWORD");
          old.stop();
          String bag = newer.start("new").askWhile("get", "ok nothing", 20);
          Edition.need(bag.startsWith("ok "), "the bag");
          String timers = rig.cli("timers");
          Rig.say(timers);
          boolean waits = bag.equals("ok nothing") && timers.contains("delivery");
          return Edition.verdict(
              !waits && !bag.equals("ok 1 SWORD"),
              "1 SWORD or a timer that waits",
              waits ? "a timer that waits" : bag.substring(3));
        });
  }
}
