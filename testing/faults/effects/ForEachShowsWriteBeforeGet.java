import dev.leasehold.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.*;

/**
 * An owner writes a key, and just then another command there takes 40 ms. Another process reads the
 * table's changes with `forEach`. Once that has shown the write, a get at the owner often still
 * returns the value before it. The control reads the changes with `consume`.
 *
 * <p>Promise (P2): a read shows every write that had been read before it began. Scans, history,
 * consumers and, since 0.10.0, timers all hold back for this reason.
 *
 * <p>Cause: Committer.send lets the owner show the old value for 50 ms. Delivery waits that out
 * with HOLD_BACK_NANOS, but FeedScan does not, and nor does HistoryCall for a feed's page.
 */
public class ForEachShowsWriteBeforeGet {
  public static class Game {
    static final Command<Long, Void, Void> THINK =
        new Command<>(
            "think",
            1,
            Codecs.none(),
            Codecs.none(),
            (cell, none) -> {
              Rig.sleep(40);
              return null;
            });

    public static void main(String[] a) {
      Leasehold member =
          Leasehold.builder()
              .coordinators(a[0])
              .register(THINK)
              .movePolicy(MovePolicy.NEVER_MOVE)
              .start();
      Table<Long> gold = member.table("gold", Codecs.int64());
      Table<Long> matches = member.table("match", Codecs.int64());
      AtomicLong seen = new AtomicLong();
      Estate.serve(
          member,
          w -> {
            switch (w[0]) {
              case "own" -> {
                gold.changes().keepFor(Duration.ofDays(1));
                gold.put("ada", 0L);
                gold.prefer("ada");
                matches.put("chess", 0L);
                matches.prefer("chess");
              }
              case "write" -> {
                gold.async().put("ada", Long.valueOf(w[1]));
                java.util.concurrent.locks.LockSupport.parkNanos(new Random().nextInt(1_500_000));
                matches.async().apply("chess", THINK, null);
              }
              case "consume" ->
                  gold.changes().consume("audit", all -> all.forEach(c -> seen.set(c.value())));
              case "await", "list" -> {
                while (seen.get() < Long.parseLong(w[1])) {
                  if (w[0].equals("list")) gold.changes().forEach(c -> seen.set(c.value()));
                  else Rig.sleep(1);
                }
              }
              default -> {
                return gold.get("ada");
              }
            }
            return "done";
          });
    }
  }

  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          e.upSmall();
          var owner = e.instance("owner", Game.class);
          var reader = e.instance("reader", Game.class);
          owner.must("own");
          if (e.control) reader.must("consume");
          int stale = 0, tries = 150;
          for (int i = 1; i <= tries; i++) {
            owner.call("write " + i);
            Estate.need(
                reader.call((e.control ? "await " : "list ") + i).equals("done"), "a change");
            if (Long.parseLong(owner.call("get")) < i) stale++;
            Rig.sleep(60);
          }
          return new Estate.Verdict(
              stale > 0,
              "once the feed has shown a write, a get shows it too",
              "the get was older in " + stale + " of " + tries + " tries");
        });
  }
}
