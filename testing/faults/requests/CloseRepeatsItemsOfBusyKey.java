import dev.leasehold.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * A consumer catches up on 30,000 deposits into one guild's bank. Each call of its handler takes
 * 200 ms. Its member is closed after 25 calls, as in a deploy. The library goes on calling the
 * handler for the whole timeout, and then interrupts it. The successor gets all of those items
 * again.
 *
 * <p>Promises: the changelog's "repeats nothing after a clean close", and Subscription.close, which
 * interrupts only "a handler that takes longer than the timeout". A crash likewise repeats far more
 * than "about a second's work".
 *
 * <p>Cause: as in {@link RareThrowStopsConsumerOfBusyKey}. A close waits for all calls that one
 * delivery of up to 500 commits is cut into, and no cursor moves before the last.
 *
 * <p>The control's deposits go to as many keys. With "postgres" the store is PostgreSQL.
 */
public class CloseRepeatsItemsOfBusyKey {
  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          Table<Long> banks = RareThrowStopsConsumerOfBusyKey.busyBanks(desk);
          Set<String> done = ConcurrentHashMap.newKeySet();
          AtomicInteger calls = new AtomicInteger(), twice = new AtomicInteger();
          Leasehold first = desk.member().start();
          first
              .table("bank", Codecs.int64())
              .changes()
              .consume(
                  "ledger",
                  changes -> {
                    calls.incrementAndGet();
                    Thread.sleep(200);
                    changes.forEach(change -> done.add(change.id()));
                  });
          Desk.need(Desk.within(30, () -> calls.get() >= 25), "the consumer runs");
          int before = calls.get();
          first.close();
          int finished = done.size();

          banks
              .changes()
              .consume(
                  "ledger",
                  changes ->
                      changes.forEach(change -> twice.addAndGet(done.add(change.id()) ? 0 : 1)));
          Desk.need(
              Desk.within(30, () -> done.size() == RareThrowStopsConsumerOfBusyKey.DEPOSITS),
              "the successor catches up");
          Rig.say(
              "%d calls began during the close. Of %d finished items, %d came again"
                  .formatted(calls.get() - before, finished, twice.get()));
          return twice.get() > 0;
        });
  }
}
