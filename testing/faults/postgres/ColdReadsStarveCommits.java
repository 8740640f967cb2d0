import dev.leasehold.*;
import dev.leasehold.localpostgres.*;
import java.util.concurrent.*;

/**
 * PostgreSQL's link to a gateway carries 20 Mbit/s, and a member reads cold keys faster than that.
 * Its writes to keys that it owns need hardly any of the link, and most of them fail too. With
 * "control" it reads a quarter of what the link carries.
 */
public class ColdReadsStarveCommits {
  public static void main(String[] a) {
    boolean control = java.util.List.of(a).contains("control");
    Fleet.run(
        () -> {
          LocalPostgres pg = Fleet.postgres(1);
          new Fleet(1).up(0, pg.url());
          try (Leasehold loader = Leasehold.builder().coordinators(Fleet.COORDINATOR).start()) {
            AsyncTable<byte[]> players = loader.table("players", Codecs.bytes()).async();
            Rig.pump(20_000, 200, 60, i -> players.put("p" + i, Rig.noise(2000)));
          }
          Leasehold member = Leasehold.builder().coordinators(Fleet.COORDINATOR).start();
          AsyncTable<byte[]> players = member.table("players", Codecs.bytes()).async();
          Table<Long> gold = member.table("gold", Codecs.int64());
          for (int i = 0; i < 200; i++) gold.put("g" + i, 0L);
          Rig.limitLink("20mbit", "sport " + pg.primaryPort());

          Rig.Tally reads = new Rig.Tally(), writes = new Rig.Tally();
          for (long tick = 0, read = 0; tick < 1000; tick++, Rig.sleep(10)) {
            for (int i = 0; i < (control ? 3 : 50); i++)
              count(reads, players.get("p" + read++ % 20_000));
            count(writes, gold.async().put("g" + tick % 200, tick));
          }
          Rig.sleep(3500);
          Rig.say("reads: " + reads);
          Rig.say("writes: " + writes);
          return writes.ok() < 500;
        });
  }

  static void count(Rig.Tally tally, CompletableFuture<?> call) {
    long began = System.nanoTime();
    call.whenComplete((r, e) -> tally.add(e, System.nanoTime() - began));
  }
}
