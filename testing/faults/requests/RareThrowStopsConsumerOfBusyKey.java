import dev.leasehold.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * A guild's bank gets 30,000 deposits, many of which share commits. A consumer then catches up on
 * the table's changes. Its receiver fails one call in 20, whatever the items. The consumer gets the
 * first 9,500 changes again and again, and never any later one.
 *
 * <p>Promises: P12, and Feed.Handler: the items "count as done when this returns. If it throws,
 * they come again".
 *
 * <p>Cause: Delivery moves a cursor only by pages of 250 commits, however many items those hold.
 * HandlerThread cuts them into calls of 500 items, and if one throws, RangeReader.failed goes back
 * to before all of them.
 *
 * <p>The control's deposits go to as many keys. With "postgres" the store is PostgreSQL.
 */
public class RareThrowStopsConsumerOfBusyKey {
  static final int DEPOSITS = 30_000;
  static final Command<Long, Long, Void> DEPOSIT =
      new Command<>(
          "deposit",
          1,
          Codecs.int64(),
          Codecs.none(),
          (cell, gold) -> {
            cell.set((cell.get() == null ? 0 : cell.get()) + gold);
            return null;
          });

  static Table<Long> busyBanks(Desk desk) throws Exception {
    Table<Long> banks =
        desk.member(DEPOSIT).timeout(Duration.ofSeconds(20)).start().table("bank", Codecs.int64());
    banks.changes().keepFor(Duration.ofDays(1));
    Rig.Tally made =
        Rig.pump(
            DEPOSITS,
            200,
            60,
            i -> banks.async().apply(desk.control ? "guild" + i : "north", DEPOSIT, 1L));
    Desk.need(made.ok() == DEPOSITS, "the deposits: " + made);
    return banks;
  }

  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          Table<Long> banks = busyBanks(desk);
          Set<String> done = ConcurrentHashMap.newKeySet();
          AtomicInteger calls = new AtomicInteger(), handled = new AtomicInteger();
          banks
              .changes()
              .consume(
                  "ledger",
                  changes -> {
                    if (calls.incrementAndGet() % 20 == 0) throw new TimeoutException("receiver");
                    changes.forEach(change -> done.add(change.id()));
                    handled.addAndGet(changes.size());
                  });
          boolean all = Desk.within(30, () -> done.size() == DEPOSITS);
          Rig.say(
              "%d of %d changes arrived; %d calls of the handler finished %d items"
                  .formatted(done.size(), DEPOSITS, calls.get(), handled.get()));
          Desk.need(all || handled.get() > 2 * DEPOSITS, "the consumer runs");
          return !all;
        });
  }
}
