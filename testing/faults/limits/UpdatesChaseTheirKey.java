import dev.leasehold.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * Two members under ALWAYS_MOVE each make one update with an id on one key at the same moment, on
 * PostgreSQL whose commits take 20 ms. There is no fault and no other load. Both often time out,
 * against P4's intent and docs/known-issues.md's "on a busy machine". The control's members are
 * ADAPTIVE. "noids" passes too, and "fast" leaves the commits' delay out.
 */
public class UpdatesChaseTheirKey {
  public static void main(String[] args) {
    PgSite.run(
        () -> {
          List<String> given = List.of(args);
          PgSite site = new PgSite(Rig.CP, 1);
          site.createPostgres(
              0, "commit_siblings = 0", "commit_delay = " + (given.contains("fast") ? 0 : 20000));
          site.startGateway(0, PgSite.url("postgres", 0));
          List<Table<Long>> tables = new ArrayList<>();
          for (int i = 0; i < 2; i++)
            tables.add(
                Leasehold.builder()
                    .coordinators(PgSite.COORDINATOR)
                    .movePolicy(
                        given.contains("control") ? MovePolicy.ADAPTIVE : MovePolicy.ALWAYS_MOVE)
                    .start()
                    .table("t", Codecs.int64()));
          Rig.Tally tally = new Rig.Tally();
          tables.get(0).put("k", 0L, RequestId.of("first", Instant.now()));
          for (long n = 0, end = Rig.now() + 15_000; Rig.now() < end; Rig.sleep(30)) {
            List<CompletableFuture<?>> both = new ArrayList<>();
            for (Table<Long> table : tables) {
              long start = System.nanoTime();
              both.add(
                  table
                      .async()
                      .update(
                          "k",
                          "add 1",
                          v -> v + 1,
                          given.contains("noids") ? null : RequestId.of(n++, Instant.now()))
                      .handle(
                          (v, e) -> {
                            tally.add(e, System.nanoTime() - start);
                            return null;
                          }));
              Rig.sleep(ThreadLocalRandom.current().nextInt(15));
            }
            both.forEach(CompletableFuture::join);
          }
          Rig.say(
              "expected no update to fail; "
                  + (tally.of("") - tally.ok())
                  + " of "
                  + tally.of("")
                  + " did. Longest success: "
                  + tally.pct(1)
                  + " ms. "
                  + tally.n);
          return tally.of("") > tally.ok();
        });
  }
}
