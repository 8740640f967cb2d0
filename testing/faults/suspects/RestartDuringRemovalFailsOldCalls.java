// A field is removed by the manual: the first build no longer uses or sets it, though old swords
// still have it, and a canary of the second lists it in @Retired. Another instance of the first
// build then starts, as after a crash. From then on the instance that has run all along cannot
// return, trade or emit such a sword. With "again", the canary leaves, a sword is shown, and the
// deploy is made anew: the second build cannot write. With "control", no old instance starts.
//
// Promise: S7, "a canary makes no call of the old builds fail", and S8.
// Cause: ReturnedFields.marked takes the restart for a return, and OpenSchemas.seal and
// HeldFields.sets take what is merely carried along for a setting.
import java.util.List;

public class RestartDuringRemovalFailsOldCalls {
  static final String GAME =
      """
      public class Game {
        SWORD
        record Player(long gold, Sword sword) {}

        static final Command<Player, Void, Sword> SHOW =
            new Command<>("show", 1, Codecs.none(), Codecs.json(Sword.class),
                (player, none) -> player.get().sword());

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(SHOW);
          Table<Player> players = member.table("player", Codecs.json(Player.class));
          Edition.serve(member, words -> switch (words[0]) {
            case "show" -> players.apply("ada", SHOW, null).name();
            case "copy" -> {
              players.put(words[1], players.get("ada"));
              yield "copied";
            }
            default -> players.update("ada", ada -> new Player(5, ada.sword())).gold();
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          Edition first =
              new Edition(GAME.replace("SWORD", "record Sword(String name, int wear) {}"), Rig.CP);
          Edition second =
              new Edition(
                  GAME.replace("SWORD", "@Retired(\"wear\") record Sword(String name) {}"), Rig.CP);
          var old = first.start("old");
          rig.cli("put", "player/ada", "{\"gold\":0,\"sword\":{\"name\":\"a\",\"wear\":3}}");
          old.require("earn", "5");
          var canary = second.start("canary");
          old.require("show", "a");
          if (!control) first.start("restarted");
          Rig.sleep(1000);
          if (List.of(args).contains("again")) {
            canary.stop();
            old.require("show", "a");
            String earned = second.start("new").ask("earn");
            return Edition.verdict(!earned.equals("ok 5"), "ok 5", earned);
          }
          String got = old.ask("show") + ", " + old.ask("copy bo");
          return Edition.verdict(!got.equals("ok a, ok copied"), "ok a, ok copied", got);
        });
  }
}
