import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * PostgreSQL shares its one core with five busy processes, so it is slow, but it answers a write in
 * tens of milliseconds. A table keeps its history. One member pays a raid of 64 players 50 times at
 * once, with a timeout of 40 s. Those transactions share a commit, which needs over 4.5 s of that
 * database. It is cancelled and sent again until its calls time out, though the work takes 11 s.
 *
 * <p>Promise: "a store that is only slow makes calls slower, and holds none"
 * (docs/internals/member.md), and a large batch has "10 s, plus 1 s for every 2 MiB"
 * (docs/internals/postgres.md).
 *
 * <p>Cause: Cancellation ends every statement at 4.5 s, whatever its size, and the same commit is
 * sent again whole. Batch bounds it by bytes, but the index records_partners takes 64 * 63 entries
 * for each transaction.
 *
 * <p>The control makes the same 50 calls on the same database, four at a time. With "long" the
 * timeout is 120 s.
 */
public class SlowCommitIsAlwaysCancelled {
  static final Transaction<Long, Void> PAY =
      new Transaction<>(
          "pay",
          1,
          Codecs.int64(),
          Codecs.none(),
          (raid, gold) -> {
            for (int i = 0; i < raid.size(); i++) {
              Cell<Long> player = raid.at(i);
              player.set(player.get() == null ? gold : player.get() + gold);
            }
            return null;
          });

  public static void main(String[] args) {
    boolean control = List.of(args).contains("control");
    int seconds = List.of(args).contains("long") ? 120 : 40;
    Site.run(
        () -> {
          Site site = new Site(Rig.CP, 1);
          site.createPostgres(0);
          String core = Site.must("grep -oP 'Cpus_allowed_list:\\s*\\K\\d+' /proc/self/status");
          Site.must("taskset -pc " + core + " $(head -n 1 " + site.dir + "/pg0/postmaster.pid)");
          site.startGateway(0, Site.url("postgres", 0));
          Leasehold member = Site.member(PAY);
          Table<Long> players = member.table("player", Codecs.int64());
          Table<Long> elsewhere = Site.member(PAY).table("player", Codecs.int64());
          players.history().keepFor(Duration.ofDays(1));
          List<TableKey<Long>> raid = new ArrayList<>();
          for (int i = 0; i < 64; i++) raid.add(players.key("p" + i));
          raid.forEach(player -> players.prefer(player.key()));
          for (int i = 0; i < 20; i++) member.transact(PAY, raid, 1L);
          for (int i = 0; i < 5; i++)
            new ProcessBuilder("sh", "-c", site.tool("psql -c 'DO $$ BEGIN LOOP END LOOP; END $$'"))
                .start();
          Rig.sleep(1000);

          Leasehold patient = member.withTimeout(Duration.ofSeconds(seconds));
          Rig.Tally paid =
              Rig.pump(50, control ? 4 : 50, seconds, i -> patient.transactAsync(PAY, raid, 1L));
          long cancelled =
              Long.parseLong(Rig.sh("grep -c 'user request' " + site.dir + "/pg0.log"));
          Rig.say(
              "another player, through another member: "
                  + Rig.pump(10, 1, 3, i -> elsewhere.async().put("ada", i)));
          Rig.say(
              "expected 50 payments within "
                  + seconds
                  + " s; after "
                  + paid.took / 1000
                  + " s got "
                  + paid.n
                  + ", with "
                  + cancelled
                  + " statements cancelled");
          return paid.ok() < 50 && cancelled >= 3;
        });
  }
}
