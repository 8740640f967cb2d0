import dev.leasehold.*;
import java.util.*;

/**
 * A backup has 50 waiting timers. The new cluster's service comes up together with its servers, as
 * the manifests in deploy/ start it, and gets no calls. `restore` accepts that cluster, since no
 * key has been claimed, and the service then serves the restored values. But it runs none of the
 * restored timers, however overdue, until some member joins anew or sets a timer. `status` exits
 * with 0, and `timers.late.millis` stays 0.
 *
 * <p>Promise: timers run if any member has registered their command and opened their table, and a
 * restore brings back the waiting ones (docs/timers.md).
 *
 * <p>Cause: Restore.from tells the coordinator of keys that expire, but not of timers. A member
 * asks the store for timers only once, in TimerRunner.joined, and at that time it had none.
 *
 * <p>The control starts the service after the restore. A restore that refuses is right too.
 */
public class RestoredTimersNeverRun {
  public static void main(String[] args) {
    Site.run(
        args,
        () -> {
          List<String> keys = new ArrayList<>();
          for (int i = 0; i < 50; i++) keys.add("player-" + i);
          Site old = new Site().up(7400, 1, 1);
          try (Leasehold member = old.member(Payouts.PAY, Payouts.INVEST)) {
            Table<Long> gold = member.table("gold", Codecs.int64());
            keys.forEach(key -> gold.apply(key, Payouts.INVEST, 100L));
          }
          long due = Rig.now() + 12_000;
          old.must("backup", "night.backup");
          old.stop(old.all());

          Site site = new Site().up(8400, 1, 1);
          Leasehold service = Site.control ? null : site.member(Payouts.PAY, Payouts.INVEST);
          Site.Ran restore = site.cli("restore", old.dir + "/night.backup");
          Site.say("restore: " + restore);
          if (restore.exit() != 0) {
            Site.need(!Site.control, restore);
            return new Site.Verdict(false, "a refusal, or timers that run", "a refusal");
          }
          if (service == null) service = site.member(Payouts.PAY, Payouts.INVEST);
          Table<Long> gold = service.table("gold", Codecs.int64());
          Site.need(gold.getAll(keys).size() == 50, "the values are restored");
          gold.put("newcomer", 1L);
          Rig.sleep(Math.max(0, due - Rig.now()));
          Site.within(40, () -> !gold.getAll(keys).containsValue(0L));
          int paid = Collections.frequency(gold.getAll(keys).values(), 100L);
          Site.say(
              "waiting timers: %d, timers.late.millis: %d, status exits with %d"
                  .formatted(
                      service.timers().waiting(null, 100).items().size(),
                      service.stats().timersLateMillis(),
                      site.cli("status").exit()));
          return new Site.Verdict(paid < 50, "50 payouts within 40 s of their time", "" + paid);
        });
  }
}
