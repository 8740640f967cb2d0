import dev.leasehold.*;
import java.time.*;

/**
 * One key has a million timers, set a thousand at a time. It is erased. The shard answers nothing
 * for many seconds, and writes to its other keys fail. With the argument "long" the key has 1,000
 * bytes and two million timers. Then the server runs out of its 2 GiB of heap and exits, and does
 * so again at each restart, since the erasure is in its log. In the control the timers are on a
 * thousand keys.
 *
 * <p>Promise: no limit is stated for a key's timers, and "nothing is kept in memory for a timer
 * that waits". A key's history, feeds and receipts are erased in the background.
 *
 * <p>Cause: ShardTimers.erase removes all of them in the one step of the log, on every replica's
 * own thread, and SortedReads.timerNames first gathers all their records' keys in the heap.
 */
public class EraseOfManyTimersStopsShard {
  static final Command<Long, Long, Void> CLOSE =
      new Command<>("close", 1, Codecs.int64(), Codecs.none(), (house, lot) -> null);
  static final Command<Long, Long, Void> OFFER =
      new Command<>(
          "offer",
          1,
          Codecs.int64(),
          Codecs.none(),
          (house, n) -> {
            for (long lot = 1000 * n; lot < 1000 * (n + 1); lot++)
              house.schedule("lot-" + lot, house.now().plus(Duration.ofDays(1)), CLOSE, lot);
            house.set(n);
            return null;
          });

  public static void main(String[] args) {
    Strain.run(
        args,
        a -> {
          boolean control = a.contains("control"), isLong = a.contains("long");
          String house = isLong ? "h".repeat(999) : "house";
          int calls = isLong ? 2000 : 1000;
          Rig rig = new Rig(1, 1, 380).up();
          Leasehold game = rig.member(OFFER, CLOSE);
          Table<Long> houses =
              game.withTimeout(Duration.ofSeconds(30)).table("house", Codecs.int64());
          var offers =
              Rig.pump(
                  calls, 4, 250, i -> houses.async().apply(house + (control ? i : 0), OFFER, i));
          Strain.need(offers.ok() == calls, offers);
          var writes = new Strain.SmallWrites(game);
          String erase = Strain.outcome(() -> houses.erase(house + 0));
          Rig.sleep(4000);
          int exits = 0;
          while (rig.dead() > 0 && ++exits < 3) {
            Rig.say(rig.state() + ": " + rig.tail(1, 1));
            rig.start(1);
            rig.ready(1, 60);
            Rig.sleep(3000);
          }
          Rig.say(rig.state() + ": " + rig.tail(1, 1));
          return new Strain.Verdict(
              writes.failed.get() > 0 || exits > 0,
              "the shard serves its other keys",
              "erase %s; %s; the server exited %d times".formatted(erase, writes, exits));
        });
  }
}
