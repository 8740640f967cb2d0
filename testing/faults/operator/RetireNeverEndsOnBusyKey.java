import dev.leasehold.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * A new build has set "fame" in 2,000 players, and 16 threads keep adding to one busy key's. To
 * roll it back, the operator starts an old instance and runs `schema --retire` while the game runs.
 * The command never gets past the busy key. It prints nothing, saves that key again and again, and
 * reaches neither the later keys nor the hold that would stop the new build from setting the field.
 *
 * <p>Promise: `--retire` removes the field from each value while the game runs, and takes a scan of
 * the table (docs/schemas.md).
 *
 * <p>Cause: Retirement.remove removes the field only if it is as it was saved, and otherwise starts
 * over, with no limit. A commit and a sync lie between the two, and the key is not held meanwhile.
 *
 * <p>In the control the busy key's writes change its gold instead. A command that goes on, and
 * names the key that it could not change, is right too.
 */
public class RetireNeverEndsOnBusyKey {
  static final Command<GameBuild.FamousPlayer, Void, Void> CHEER =
      new Command<>(
          "cheer",
          1,
          Codecs.none(),
          Codecs.none(),
          (cell, none) -> {
            GameBuild.FamousPlayer was = cell.get();
            cell.set(
                Site.control
                    ? new GameBuild.FamousPlayer(was.gold() + 1, was.fame())
                    : new GameBuild.FamousPlayer(was.gold(), was.fame() + 1));
            return null;
          });

  public static void main(String[] args) {
    Site.run(
        args,
        () -> {
          Site site = new Site().up(7400, 1, 1);
          new GameBuild(site, "old").close();
          Table<GameBuild.FamousPlayer> players =
              site.member(CHEER).table("player", Codecs.json(GameBuild.FamousPlayer.class));
          Map<String, GameBuild.FamousPlayer> all = new HashMap<>();
          for (int i = 0; i < 2000; i++) all.put("player-" + i, new GameBuild.FamousPlayer(5, 9));
          players.put("boss", new GameBuild.FamousPlayer(5, 9));
          players.putAll(all);
          new GameBuild(site, "old");

          AtomicLong writes = new AtomicLong();
          for (int i = 0; i < 16; i++)
            new Thread(
                    () -> {
                      for (; ; writes.incrementAndGet()) {
                        try {
                          players.apply("boss", CHEER, null);
                        } catch (LeaseholdException heldOrLate) {
                          Rig.sleep(10);
                        }
                      }
                    })
                .start();
          Site.need(Site.within(20, () -> writes.get() > 500), "the key is busy");

          long start = Rig.now();
          Process retire =
              site.command("schema", "player", "--retire", "$.fame", "--save", "fame.jsonl")
                  .start();
          boolean ended = retire.waitFor(60, TimeUnit.SECONDS);
          long seconds = (Rig.now() - start) / 1000;
          if (ended) Site.say(Site.finish(retire));
          long left =
              players.getAll(all.keySet()).values().stream().filter(p -> p.fame() != 0).count();
          Site.say(
              "%d writes of the busy key, which is %s times in the saved file"
                  .formatted(writes.get(), Rig.sh("grep -c boss " + site.dir + "/fame.jsonl")));
          return new Site.Verdict(
              !ended,
              "the command ends, and no quiet key keeps the field",
              "%s after %d s, and %d of 2000 keep it"
                  .formatted(ended ? "it ended" : "it still runs", seconds, left));
        });
  }
}
