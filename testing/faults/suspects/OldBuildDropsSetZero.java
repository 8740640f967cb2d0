// A deploy adds `Integer uses` to the plain record that a sent command carries. Null means no
// limit.
// The new build mails a wand with 0 uses left to a key that an old instance owns. That instance
// runs
// the command without the field, and the wand arrives with no limit. With "control", 1 use is left:
// the old instance does not run the command, and the new one does.
//
// Promise: P8; the Javadoc of dev.leasehold: a field is unset only "while it holds what a missing
// one reads as",
// and a timer "in whose argument the field is set" waits for a build that has the field.
// Cause: PayloadType.needsNoFact holds for any field whose default is null, so the legend is empty.
// LegendCheck.isUnset then takes each 0 and false for unset.
public class OldBuildDropsSetZero {
  static final String GAME =
      """
      public class Game {
        record Parcel(String item«|, Integer uses») {}

        static final Command<String, Parcel, Void> DELIVER =
            new Command<>("deliver", 1, Codecs.json(Parcel.class), Codecs.none(), (bag, parcel) -> {
              Integer uses = «null|parcel.uses()»;
              bag.set(parcel.item() + " with " + (uses == null ? "unlimited" : uses) + " uses");
              return null;
            });
        static final Command<String, Long, Void> MAIL =
            new Command<>("mail", «1|2», Codecs.int64(), Codecs.none(), (bag, uses) -> {
              bag.send("bag", "bo", DELIVER, new Parcel("wand"«|, uses.intValue()»));
              return null;
            });

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(DELIVER, MAIL);
          Table<String> bags = member.table("bag", Codecs.string());
          Edition.serve(member, words -> {
            if (words[0].equals("login")) {
              bags.put("bo", "nothing");
              bags.prefer("bo");
            } else if (words[0].equals("mail")) {
              return bags.apply("ada", MAIL, Long.parseLong(words[1]));
            }
            return bags.get("bo");
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String choice = "«(.*?)\\|(.*?)»";
          var old = new Edition(GAME.replaceAll(choice, "$1")).start("old");
          var next = new Edition(GAME.replaceAll(choice, "$2")).start("new");
          old.require("login", "nothing");
          int uses = control ? 1 : 0;
          next.result("mail " + uses);
          next.askWhile("get", "ok nothing", 3);
          old.stop();
          String bag = next.askWhile("get", "ok nothing", 20);
          Edition.need(bag.startsWith("ok wand"), "the delivery");
          String sent = "wand with " + uses + " uses";
          return Edition.verdict(!bag.equals("ok " + sent), sent, bag);
        });
  }
}
