// A field is being removed with @Retired, and an instance of the earlier build restarts. It cannot
// put a copy of a player whose sword still has the field. With "control", the instance that has run
// all along makes the copy.
//
// Promise: S7. No design can tell that instance from a build that brings the field back, whose
// confirmed put would be dropped; see journal/values/limits-of-deploys.md.
public class RestartDuringRemovalCannotCopy {
  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String game = RestartDuringRemovalFailsOldCalls.GAME;
          Edition first =
              new Edition(game.replace("SWORD", "record Sword(String name, int wear) {}"));
          var old = first.start("old");
          rig.cli("put", "player/ada", "{\"gold\":0,\"sword\":{\"name\":\"a\",\"wear\":3}}");
          new Edition(game.replace("SWORD", "@Retired(\"wear\") record Sword(String name) {}"))
              .start("canary");
          var restarted = first.start("restarted");
          String got = (control ? old : restarted).ask("copy bo");
          return Edition.verdict(!got.equals("ok copied"), "ok copied", got);
        });
  }
}
