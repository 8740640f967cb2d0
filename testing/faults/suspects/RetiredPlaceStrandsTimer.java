// A timer's argument is stored as an array. A deploy drops its last place and lists that in
// @Retired, as docs/schemas.md says. A timer that was set while the place was in use then fails for
// ever, and its gold is never paid. With "control", the class is stored as an object, and it is
// paid.
//
// Promise: P13; docs/schemas.md, "removes a field". A table reads such values.
// Cause: only a table's entry makes a dropped place a Guest.DROPPED (Guests.guestsAt).
// LegendCheck.guests looks for the place's number, not its name, among those in @Retired.
public class RetiredPlaceStrandsTimer {
  static final String TYPES =
      """
      SHAPE «|@Retired("fame")»
      record Prize(int gold«, int fame|») {
        public String toString() { return gold + " gold"; }
      }
      static Prize prize() { return new Prize(100«, 7|»); }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String shape = control ? "" : "@JsonFormat(shape = JsonFormat.Shape.ARRAY)";
          String both =
              SoundDeployStrandsTimer.GAME.replace("TYPES", TYPES.replace("SHAPE", shape));
          String choice = "«(.*?)\\|(.*?)»";
          var old = new Edition(both.replaceAll(choice, "$1")).start("old");
          String won = old.result("win");
          old.stop();
          var next = new Edition(both.replaceAll(choice, "$2")).start("new");
          String bag = next.askWhile("get", "ok nothing", 12);
          String timers = rig.cli("timers");
          Rig.say(timers);
          Edition.need(bag.equals("ok " + won) || timers.contains("CodecException"), "a try");
          return Edition.verdict(!bag.equals("ok " + won), won, bag);
        });
  }
}
