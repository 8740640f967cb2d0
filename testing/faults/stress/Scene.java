import dev.leasehold.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** What the programs about slow calls share. */
final class Scene {
  interface Body {
    boolean showsFault(boolean control) throws Exception;
  }

  static void run(String[] args, Body body) {
    int exit = 2;
    try {
      exit = body.showsFault(List.of(args).contains("control")) ? 1 : 0;
      Rig.say(exit == 1 ? "FAULT" : "ok");
    } catch (Throwable e) {
      e.printStackTrace();
    }
    Runtime.getRuntime().halt(exit);
  }

  /** Returns the server that leads the shard. */
  static int leader(Rig rig) {
    for (long end = Rig.now() + 30_000; Rig.now() < end; Rig.sleep(100))
      for (int i = rig.nc; i < rig.p.length; i++)
        if (Rig.metric(i, "leasehold_replica_leader") == 1) return i;
    throw new IllegalStateException("no leader");
  }

  /** Puts to 500 keys in turn, 500 times a second. */
  static final class Writes {
    private volatile Rig.Tally tally = new Rig.Tally();

    Writes(Leasehold member, String table) {
      AsyncTable<Long> gold = member.table(table, Codecs.int64()).async();
      AtomicLong count = new AtomicLong();
      Runnable put =
          () -> {
            long n = count.incrementAndGet(), began = System.nanoTime();
            gold.put("k" + n % 500, n)
                .whenComplete((r, e) -> tally.add(e, System.nanoTime() - began));
          };
      Executors.newSingleThreadScheduledExecutor()
          .scheduleAtFixedRate(put, 0, 2, TimeUnit.MILLISECONDS);
    }

    /** Returns the writes that end from now until the next call. */
    Rig.Tally next() {
      return tally = new Rig.Tally();
    }
  }
}
