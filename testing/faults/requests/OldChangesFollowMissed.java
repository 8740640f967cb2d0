import dev.leasehold.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;

/**
 * A consumer keeps a copy of a table, as docs/feed.md prescribes: it keeps each key's highest
 * order(), and on missed() it catches up with a scan. Its receiver stalls for longer than the
 * feed's time, while every balance goes from 100 to 0. Afterwards the handler hears missed() and
 * scans, and is only then given changes from before the gap. They are new to it, so they put 100
 * back. The changes to 0 have left the store, and no further missed() comes, so the copy stays
 * wrong.
 *
 * <p>Promises: P12 and F11, with docs/feed.md's "Catch up with a scan". missed(since) says that the
 * gap follows the last item handled. Here more items are handled, and the gap after them is not
 * told.
 *
 * <p>Cause: Delivery.deliver joins pages that were read ahead before the gap with the page that
 * reports it, and HandlerThread calls missed() before all of them.
 *
 * <p>In the control the handler throws during the stall, and so nothing is read ahead. The same
 * changes are lost, and the scans mend the copy. With "postgres" the store is PostgreSQL.
 */
public class OldChangesFollowMissed {
  static final int KEYS = 30_000;

  static Map<String, Long> all(long gold) {
    return IntStream.range(0, KEYS)
        .boxed()
        .collect(Collectors.toMap(i -> "player-" + i, i -> gold));
  }

  static Map<String, Long> scan(Table<Long> table) {
    Map<String, Long> found = new HashMap<>();
    String after = null;
    do {
      Page<Page.Item<Long>> page = table.scan("", after, 10_000);
      page.items().forEach(item -> found.put(item.key(), item.value()));
      after = page.next();
    } while (after != null);
    return found;
  }

  public static void main(String[] args) {
    System.setProperty("org.slf4j.simpleLogger.log.dev.leasehold.Feed", "off");
    Desk.run(
        args,
        desk -> {
          Table<Long> gold = desk.member().start().table("gold", Codecs.int64());
          gold.changes().keepFor(Duration.ofSeconds(4));
          Map<String, Long> copy = new ConcurrentHashMap<>();
          Map<String, History.Id> highest = new HashMap<>();
          CountDownLatch receiverIsBack = new CountDownLatch(1);
          AtomicInteger scans = new AtomicInteger();
          Feed.Subscription subscription =
              gold.changes()
                  .consume(
                      "warehouse",
                      new Feed.Handler<>() {
                        public void handle(List<Feed.Change<Long>> changes) throws Exception {
                          if (desk.control && receiverIsBack.getCount() > 0)
                            throw new TimeoutException();
                          receiverIsBack.await();
                          Thread.sleep(20);
                          for (Feed.Change<Long> change : changes) {
                            History.Id had = highest.get(change.key());
                            if (had != null && had.compareTo(change.order()) >= 0) continue;
                            highest.put(change.key(), change.order());
                            copy.put(change.key(), change.value());
                          }
                        }

                        public void missed(Instant since) throws Exception {
                          if (receiverIsBack.getCount() > 0) throw new TimeoutException();
                          copy.putAll(scan(gold));
                          scans.incrementAndGet();
                        }
                      });
          Rig.sleep(1000);
          for (int round = 0; round < 3; round++) gold.putAll(all(100));
          gold.putAll(all(0));
          Desk.need(
              Desk.within(
                  40,
                  () -> {
                    Rig.sleep(2000);
                    AtomicInteger kept = new AtomicInteger();
                    return Desk.outcome(
                            () -> {
                              gold.changes().forEach(change -> kept.incrementAndGet());
                              return kept;
                            })
                        .equals("0");
                  }),
              "the changes leave the store");
          receiverIsBack.countDown();
          Desk.need(
              Desk.within(60, () -> scans.get() > 0 && subscription.lag().toMillis() < 1000),
              "the consumer catches up");
          Rig.sleep(3000);

          Desk.need(scan(gold).equals(all(0)), "every balance is 0");
          long wrong =
              all(0).keySet().stream()
                  .filter(key -> !Long.valueOf(0).equals(copy.get(key)))
                  .count();
          Rig.say(
              "caught up, after "
                  + scans
                  + " calls of missed(), each with a scan. Expected no wrong balance in the copy; got "
                  + wrong
                  + " of "
                  + KEYS);
          return wrong > 0;
        });
  }
}
