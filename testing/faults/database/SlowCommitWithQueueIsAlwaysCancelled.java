import dev.leasehold.*;
import dev.leasehold.postgres.PostgresStore;
import java.time.*;
import java.util.*;

/**
 * As SlowCommitIsAlwaysCancelled, which now passes, but the member connects by itself, and ten more
 * payments follow the first 60 and wait behind their commit. A trigger that sleeps 2 ms for each
 * record stands in for the busy core, on which this showed in only half of the runs. The commit is
 * cancelled at 4.5 s in every try, and hardly any payment lands within the timeout of 40 s.
 *
 * <p>Promise: a cancelled statement "gets twice the time with each further try"
 * (docs/internals/postgres.md), and "a store that is only slow makes calls slower, and holds none"
 * (docs/internals/member.md).
 *
 * <p>Cause: the patience of cf63f412 is kept in the lane's Request. Committer takes a chain apart
 * that is stuck for 1 s while calls wait, which cancels that request. The same transactions then
 * form a new commit, which begins with 5 s again.
 *
 * <p>The control makes the same 70 calls on the same database, four at a time. With "alone" only 45
 * are made, which fit one commit of about 48.
 */
public class SlowCommitWithQueueIsAlwaysCancelled {
  static final Transaction<Long, Void> PAY = SlowCommitIsAlwaysCancelled.PAY;

  public static void main(String[] args) {
    boolean control = List.of(args).contains("control");
    Site.run(
        () -> {
          Site site = new Site(Rig.CP, 0);
          site.createPostgres(0);
          Leasehold member =
              Leasehold.builder()
                  .coordinators(Site.COORDINATOR)
                  .store(PostgresStore.at(Site.url("postgres", 0)))
                  .register(PAY)
                  .start();
          Table<Long> players = member.table("player", Codecs.int64());
          players.history().keepFor(Duration.ofDays(1));
          List<TableKey<Long>> raid = new ArrayList<>();
          for (int i = 0; i < 64; i++) raid.add(players.key("p" + i));
          raid.forEach(player -> players.prefer(player.key()));
          for (int i = 0; i < 20; i++) member.transact(PAY, raid, 1L);
          site.sql(
              0,
              "postgres",
              """
              CREATE FUNCTION public.dawdle() RETURNS trigger LANGUAGE plpgsql
                AS $$ BEGIN PERFORM pg_sleep(0.002); RETURN new; END $$;
              CREATE TRIGGER dawdles BEFORE INSERT ON leasehold.records
                FOR EACH ROW EXECUTE FUNCTION public.dawdle()
              """);

          Leasehold patient = member.withTimeout(Duration.ofSeconds(40));
          Rig.Tally paid =
              Rig.pump(
                  List.of(args).contains("alone") ? 45 : 70,
                  control ? 4 : 70,
                  40,
                  i -> {
                    if (i >= 60) Rig.sleep(300);
                    return patient.transactAsync(PAY, raid, 1L);
                  });
          long cancelled =
              Long.parseLong(Rig.sh("grep -c 'user request' " + site.dir + "/pg0.log"));
          Rig.say(
              "expected all payments within 40 s; after %d s got %s, with %d statements cancelled"
                  .formatted(paid.took / 1000, paid.n, cancelled));
          return paid.ok() < 45 && cancelled >= 6;
        });
  }
}
