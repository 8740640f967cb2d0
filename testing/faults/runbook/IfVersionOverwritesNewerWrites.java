import dev.leasehold.*;
import java.util.concurrent.*;

/**
 * Support looks at a player who has no gold, and gives her 500 with {@code put --if-version}. While
 * that command runs, the game pays her 500 itself, and she spends them. The command succeeds though
 * the key is two versions on, so she is paid twice. The game's writes are timed by the moment at
 * which the command asks a member to decode its value. In the control she spends only 499.
 *
 * <p>Promise (data.md): "With --if-version, nothing changes if the game has written the key since
 * you looked".
 */
public class IfVersionOverwritesNewerWrites {
  static final CountDownLatch ASKED = new CountDownLatch(1), PLAYED = new CountDownLatch(1);
  static volatile boolean armed;

  record Player(long gold) {
    Player {
      if (armed && gold == 500) {
        armed = false;
        ASKED.countDown();
        for (int i = 0; i < 300 && PLAYED.getCount() > 0; i++) Rig.sleep(1);
      }
    }
  }

  public static void main(String[] args) {
    Depot.run(args, IfVersionOverwritesNewerWrites::play);
  }

  static String version(Depot depot) throws Exception {
    return depot.must("get", "player/ada").replaceAll("(?s).*version +(\\d+).*", "$1");
  }

  static boolean play(boolean control) throws Exception {
    Depot depot = Depot.of(0, 1, 1).up();
    Table<Player> players = depot.member().table("player", Codecs.json(Player.class));
    for (int gold = 50; gold >= 0; gold--) players.put("ada", new Player(gold));
    String seen = version(depot);

    armed = true;
    Depot.Running command =
        depot.begin("put", "player/ada", "{\"gold\":500}", "--if-version", seen);
    Depot.need(ASKED.await(60, TimeUnit.SECONDS), command.text());
    players.put("ada", new Player(500));
    players.put("ada", new Player(control ? 1 : 0));
    PLAYED.countDown();
    Depot.Said said = command.await(60);
    Player now = players.get("ada");
    Rig.say("put --if-version " + seen + " " + said + "; " + now + " at version " + version(depot));
    return said.status() == 0 && now.gold() == 500;
  }
}
