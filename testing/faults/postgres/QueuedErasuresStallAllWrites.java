import dev.leasehold.*;
import java.time.*;
import java.util.concurrent.*;

/**
 * A key with a long history is erased, while 20 other keys a second are. Those erasures each wait
 * on a connection of their own, until no write of any table gets one. The control erases only the
 * one key.
 */
class QueuedErasuresStallAllWrites {
  public static void main(String[] a) {
    Fleet.run(
        () -> {
          String url = Fleet.postgres(1, "max_wal_size=500MB", "min_wal_size=80MB").url();
          Fleet f = new Fleet(1);
          f.up(0, url);
          Leasehold m = Leasehold.builder().coordinators(Fleet.COORDINATOR).start();
          Table<Long> t = m.table("player", Codecs.int64()),
              other = m.table("other", Codecs.int64());
          t.history().keepFor(Duration.ofDays(30));
          // One write a second for 30 days.
          Rig.say("fill: " + Rig.pump(2_600_000, 2000, 200, i -> t.async().put("busy", i)));
          other.put("k", 0L);
          t.async().erase("busy");
          if (a.length == 0)
            Executors.newScheduledThreadPool(1)
                .scheduleAtFixedRate(
                    () -> t.async().erase("p" + Rig.now()), 50, 50, TimeUnit.MILLISECONDS);
          Rig.Tally writes = Rig.pump(1L << 40, 1, 25, i -> other.async().put("k", i));
          Rig.say("writes to a table without history: " + writes);
          Rig.say(
              "left: "
                  + Fleet.sql(url, "SELECT count(*) FROM leasehold.records WHERE key = 'busy'")
                  + "\n"
                  + f.log("gateway0"));
          return writes.of("") > writes.ok() || writes.pct(1) > 1000;
        });
  }
}
