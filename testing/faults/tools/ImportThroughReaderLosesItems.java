import dev.leasehold.*;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.*;

/**
 * The game stores players with a codec of its own: a score, and then the items. A leaderboard
 * service only reads that table, with a codec of the same kind that knows only the score. The
 * operator exports the table, stops the game for maintenance, and imports the file unchanged. The
 * leaderboard's codec rewrites each value, so every player's items are gone, and the command exits
 * with 0. With the game running, whichever member answers first does it. In the control only the
 * game runs. 0.12.0 stores the bytes as they are, and passes.
 *
 * <p>Promise: an export that is imported gives the same values, or names the lines that it leaves
 * out.
 */
public class ImportThroughReaderLosesItems {
  record Player(long score, String items) {}

  static final class Players implements Codec<Player> {
    public byte[] encode(Player player) {
      byte[] items = player.items().getBytes(StandardCharsets.UTF_8);
      return ByteBuffer.allocate(8 + items.length).putLong(player.score()).put(items).array();
    }

    public Player decode(byte[] bytes) {
      return new Player(
          ByteBuffer.wrap(bytes).getLong(),
          new String(bytes, 8, bytes.length - 8, StandardCharsets.UTF_8));
    }

    public String kind() {
      return "player";
    }
  }

  static final class Scores implements Codec<Long> {
    public byte[] encode(Long score) {
      return ByteBuffer.allocate(8).putLong(score).array();
    }

    public Long decode(byte[] bytes) {
      return ByteBuffer.wrap(bytes).getLong();
    }

    public String kind() {
      return "player";
    }
  }

  public static void main(String[] args) {
    Site.run(args, ImportThroughReaderLosesItems::play);
  }

  static Site.Verdict play() throws Exception {
    Site site = new Site().up(7400, 1, 1);
    Player ada = new Player(500, "sword,shield");
    Leasehold game = site.member();
    game.table("player", new Players()).put("ada", ada);
    site.must("export", "player", "players.jsonl");
    if (!Site.control) {
      Site.need(site.member().table("player", new Scores()).get("ada") == 500, "the score");
      game.close();
    }
    Site.Ran ran = site.cli("import", "player", "players.jsonl");
    Player after = site.member().table("player", new Players()).get("ada");
    return new Site.Verdict(!ada.equals(after), ada.toString(), after + " after " + ran);
  }
}
