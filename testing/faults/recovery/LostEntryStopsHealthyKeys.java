import dev.leasehold.*;

/**
 * A canary that adds a field has run for a while, never set it, and was taken out again. Later one
 * of two shards loses its disks, and is repaired with `trust-disk --accept-loss`. That shard had
 * the table's entry. The unchanged build now takes the canary's unset field, in the healthy shard's
 * values, for an unknown one. After one read it refuses every put and update of every player, also
 * after a restart. Neither the command nor the manual mentions entries. In the control the other
 * shard is lost.
 *
 * <p>Promises: old builds handle every value in which an added field is unset and docs/recovery.md,
 * by which trust-disk costs "the writes that no remaining disk holds".
 *
 * <p>Cause: the entry is one key on one shard, and values on all shards depend on it.
 * EntryWatch.join takes a missing entry for a new table's. TrustDiskCommand gives back only
 * history's settings.
 */
public class LostEntryStopsHealthyKeys {
  static String all(java.util.function.Consumer<String> write) {
    int done = 0;
    for (int i = 0; i < 40; i++) {
      try {
        write.accept("p" + i);
        done++;
      } catch (CodecException | UpdateFailedException refused) {
        System.err.println(refused);
      }
    }
    return "" + done;
  }

  public static class Old {
    public record Player(long gold) {}

    public static void main(String[] a) {
      Leasehold member = Leasehold.builder().coordinators(a[0]).start();
      Table<Player> players = member.table("player", Codecs.json(Player.class));
      Camp.serve(
          member,
          w ->
              w[0].equals("read")
                  ? all(players::get)
                  : all(key -> players.update(key, p -> new Player(p == null ? 1 : p.gold() + 1))));
    }
  }

  public static class Canary {
    public record Player(long gold, long fame) {}

    public static void main(String[] a) {
      Leasehold member = Leasehold.builder().coordinators(a[0]).start();
      Table<Player> players = member.table("player", Codecs.json(Player.class));
      Camp.serve(
          member, w -> all(key -> players.update(key, p -> new Player(p.gold() + 1, p.fame()))));
    }
  }

  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.up(new int[] {7400}, new int[] {7500}, new int[] {7600});
          var old = e.instance("old", Old.class);
          old.must("earn");
          var canary = e.instance("canary", Canary.class);
          canary.must("earn");
          canary.close();
          old.must("read");
          old.close();
          e.operate("get", "player/p0");

          int entry = new dev.leasehold.store.Key("leasehold.schemas", "player").slot(2);
          int port = 7500 + 100 * (e.control ? 1 - entry : entry);
          e.loseDisks(port);
          Rig.sleep(2000);
          e.operate("trust-disk", "--server", Camp.at(port), "--accept-loss");

          var after = e.instance("after", Old.class);
          after.must("read");
          Rig.sleep(2000);
          String done = after.must("earn");
          e.log("after").lines().reduce((x, y) -> y).ifPresent(Rig::say);
          return new Camp.Verdict(
              !done.equals("40"), "the unchanged build writes all 40 players", "it writes " + done);
        });
  }
}
