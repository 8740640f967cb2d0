import dev.leasehold.*;
import java.nio.file.*;
import java.time.*;
import java.util.*;

/**
 * A table keeps history, and 15,000 small values under UUIDs are imported into it. Each line then
 * has about 9 KB of history, which names some sixty unrelated players as partners in a transaction.
 * So {@code History.restore} also refuses to take a player back to before the import. In the
 * control the game writes the same values with {@code putAll}.
 *
 * <p>Promises: "A small change takes about 120 B before compression" (internals/store.md), and a
 * record's {@code partners()} are where to "follow an item from one player to another"
 * (history.md).
 */
public class ImportSwellsHistory {
  record Player(long gold) {}

  static final int KEYS = 15_000;

  public static void main(String[] args) {
    Depot.run(args, ImportSwellsHistory::play);
  }

  static boolean play(boolean control) throws Exception {
    Depot depot = Depot.of(0, 1, 1).up();
    Table<Player> players =
        depot
            .member()
            .withTimeout(Duration.ofSeconds(20))
            .table("player", Codecs.json(Player.class));
    History<Player> history = players.history();
    history.keepFor(Duration.ofDays(30));

    Map<String, Player> all = new LinkedHashMap<>();
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < KEYS; i++) {
      String key = "" + UUID.randomUUID();
      all.put(key, new Player(i));
      lines.append("{\"key\":\"%s\",\"value\":{\"gold\":%d}}\n".formatted(key, i));
    }
    String ada = all.keySet().iterator().next();
    players.put(ada, new Player(500));
    if (control) {
      players.putAll(all);
    } else {
      Files.writeString(depot.dir.resolve("players.jsonl"), lines);
      depot.must("import", "player", "players.jsonl");
    }

    long each = Rig.metric(1, "leasehold_store_history_bytes_total") / KEYS;
    depot.must("backup", "all.backup");
    Rig.say(
        "the lines have %d KB; each left %d B of history; the backup has %d KB"
            .formatted(
                lines.length() >> 10, each, Files.size(depot.dir.resolve("all.backup")) >> 10));
    History.Listing<Player> listing = history.list(ada, null, 10);
    History.Entry<Player> write = listing.entries().get(0);
    Rig.say("one player's record names " + write.partners().size() + " partners");
    boolean restored = false;
    try {
      RequestId id = RequestId.of("ticket-4", Instant.now());
      restored = history.restore(ada, write.before(), listing.version(), id);
    } catch (IllegalStateException e) {
      Rig.say("restore: " + e.getMessage().substring(0, Math.min(200, e.getMessage().length())));
    }
    return each > 1200 || !restored;
  }
}
