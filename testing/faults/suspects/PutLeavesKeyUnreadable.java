// An operator repairs five players with `put`, each with one slip: a null for a primitive, a date
// that
// misses its field's pattern, a fraction for a long, a list for a number, and a bare number for the
// whole value. Each command succeeds, and replaces a sound value with one that no build can read.
// With "import", the values come from a file. With "control", they have no slip.
//
// Promise: docs/data.md: "`put` refuses what would leave the key unusable". It admits only the
// null.
// Cause: ValueCheck.look judges only texts, and of those only the kinds in TEXTS.
import java.nio.file.*;
import java.util.*;

public class PutLeavesKeyUnreadable {
  static final String GAME =
      """
      public class Game {
        record Player(long gold, @JsonFormat(pattern = "dd.MM.yyyy") LocalDate born) {}

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Table<Player> players = member.table("player", Codecs.json(Player.class));
          Edition.serve(member, words -> {
            if (words[0].equals("put"))
              players.put(words[1], new Player(30, LocalDate.of(2000, 1, 31)));
            return players.get(words[1]).gold();
          });
        }
      }
      """;
  static final String SOUND = "{\"gold\":500,\"born\":\"31.01.2000\"}";
  static final Map<String, String> SLIPS =
      new TreeMap<>(
          Map.of(
              "null", SOUND.replace("500", "null"),
              "pattern", SOUND.replace("31.01.2000", "2000-01-31"),
              "fraction", SOUND.replace("500", "499.5"),
              "list", SOUND.replace("500", "[500]"),
              "bare", "500"));

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          var game = new Edition(GAME).start("game");
          List<String> unreadable = new ArrayList<>();
          for (String key : SLIPS.keySet()) {
            game.require("put " + key, "30");
            String value = control ? SOUND : SLIPS.get(key);
            if (List.of(args).contains("import")) {
              String line = "{\"key\":\"" + key + "\",\"value\":" + value + "}\n";
              Path file = Files.writeString(rig.dir.resolve(key + ".jsonl"), line);
              Rig.say(rig.cli("import", "player", file.toString()));
            } else {
              Rig.say(rig.cli("put", "player/" + key, value));
            }
            String read = game.ask("get " + key);
            if (read.startsWith("CodecException")) unreadable.add(key);
            else Edition.need(read.startsWith(control ? "ok 500" : "ok "), "a read");
          }
          return Edition.verdict(!unreadable.isEmpty(), "no unreadable key", unreadable);
        });
  }
}
