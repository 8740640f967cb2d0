import dev.leasehold.*;
import java.io.*;
import java.nio.file.*;
import java.time.*;
import java.util.*;

/**
 * A service with a timeout of 250 ms consumes a feed on 16 threads, by calling consume 16 times.
 * Its handler takes microseconds and never throws. The service is closed cleanly and started again,
 * with no fault. Each restart repeats about a hundred items. The control has one thread.
 *
 * <p>Promise (docs/feed.md): after close(), "Nothing comes twice, unless the handler had to be
 * interrupted".
 *
 * <p>Cause: Subscriptions.close has all workers leave at once, and each saves its cursors by its
 * own compare-and-set of the one key (Sharing.plan). One wins each tick of 60 ms, and the others
 * wait up to 200 ms. FeedSubscription.close gives up after twice the timeout, and abort drops the
 * rest unsaved.
 */
public class CloseRepeatsItems {
  public static class Consumer {
    public static void main(String[] a) throws Exception {
      FileOutputStream out = new FileOutputStream(a[1], true);
      Leasehold member =
          Leasehold.builder().coordinators(a[0]).timeout(Duration.ofMillis(250)).start();
      Table<Long> gold = member.table("gold", Codecs.int64());
      for (int i = 0; i < Integer.parseInt(a[2]); i++) {
        gold.changes()
            .consume(
                "billing",
                changes -> {
                  StringBuilder ids = new StringBuilder();
                  changes.forEach(change -> ids.append(change.id()).append('\n'));
                  out.write(ids.toString().getBytes());
                });
      }
      Estate.serve(member, w -> member.stats().feedFailed());
    }
  }

  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          e.upSmall();
          Leasehold member = Leasehold.builder().coordinators(e.coordinators).start();
          Table<Long> gold = member.table("gold", Codecs.int64());
          gold.changes().keepFor(Duration.ofDays(1));
          new Thread(
                  () -> {
                    for (long i = 0; ; i++, Rig.sleep(2)) gold.async().put("p" + i % 1000, i);
                  })
              .start();
          Path record = e.dir.resolve("handled");
          String threads = e.control ? "1" : "16";
          for (int i = 0; i < 3; i++) {
            var consumer = e.instance("c" + i, Consumer.class, "" + record, threads);
            Rig.sleep(9000);
            long t = Rig.now();
            consumer.close();
            List<String> ids = Files.readAllLines(record);
            Rig.say(
                "closed in %d ms: %d handled, %d different"
                    .formatted(Rig.now() - t, ids.size(), new HashSet<>(ids).size()));
          }
          List<String> ids = Files.readAllLines(record);
          Estate.need(ids.size() > 1000, "items handled");
          int twice = ids.size() - new HashSet<>(ids).size();
          return new Estate.Verdict(
              twice > 0, "no item twice", twice + " of " + ids.size() + " twice");
        });
  }
}
