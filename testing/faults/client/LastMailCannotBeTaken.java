// An update takes the first mail with subList(1, size). It works until the last one, whose taking
// is refused because the player also has a list of friends. Release 0.6.0 takes all three. With
// "control", the update copies the rest. It belongs in testing/faults/client.
import dev.leasehold.*;
import java.util.*;

public class LastMailCannotBeTaken {
  public static class Player {
    public List<String> mail = new ArrayList<>(List.of("gold", "potion", "sword"));
    public List<String> friends = new ArrayList<>(List.of("bob"));
  }

  static boolean takesAll(String key, boolean copy) {
    try (Leasehold member = Service.join()) {
      Table<Player> players = member.table("players", Codecs.json(Player.class));
      players.put(key, new Player());
      for (int i = 0; i < 3; i++) {
        String left =
            Service.outcome(
                () ->
                    players.update(
                            key,
                            player -> {
                              List<String> rest = player.mail.subList(1, player.mail.size());
                              player.mail = copy ? new ArrayList<>(rest) : rest;
                              return player;
                            })
                        .mail);
        System.out.println(key + ": " + left);
      }
      return players.get(key).mail.isEmpty();
    }
  }

  public static class Release {
    public static void main(String[] args) {
      System.exit(takesAll("release", false) ? 0 : 2);
    }
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          String path = Rig.CP.split(":")[0] + ":" + System.getenv("JARS_0_6_0");
          String quiet = "-Dorg.slf4j.simpleLogger.defaultLogLevel=error";
          ProcessBuilder release =
              new ProcessBuilder("java", quiet, "-cp", path, Release.class.getName());
          if (release.inheritIO().start().waitFor() != 0) throw new Error("0.6.0 failed");
          return !takesAll("head", args.length > 0);
        });
  }
}
