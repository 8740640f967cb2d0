// TimerReadsArgumentInNewSense, with a timer that release 0.9.1 has stored. With "control", the
// default stays as it is.
//
// Promise: P8. That release recorded nothing of what a left-out field stood for, so no design can
// tell.
public class ReleasedTimerReadsInNewSense {
  public static void main(String[] args) {
    Edition.checkFrom(
        System.getenv("JARS_0_9_1"),
        args,
        (rig, control) -> {
          String game = TimerReadsArgumentInNewSense.GAME;
          Edition newer = new Edition(game.replace("PARCEL", Parcels.changed(args)));
          String released = rig.jars;
          var old = new Edition(game.replace("PARCEL", Parcels.FIRST), released).start("old");
          old.require("order", "1 SWORD");
          old.stop();
          rig.upgrade();
          String bag = newer.start("new").askWhile("get", "ok nothing", 20);
          Edition.need(bag.startsWith("ok "), "the bag");
          return Edition.verdict(bag.equals("ok 10 SWORD"), "1 SWORD or a timer that waits", bag);
        });
  }
}
