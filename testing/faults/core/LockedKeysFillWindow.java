import dev.leasehold.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * Shard 0's leader is restarted, and all is well again. Later shard 1 is killed amid some guilds'
 * payouts, which stay unfinished and lock their keys on shard 0. A member reads those players, 100
 * times a second in all. Its writes on shard 0 then fail, on keys that were in no transaction,
 * while another member is served there.
 *
 * <p>Promise: "While a shard is down, keys that its unfinished commits have locked on other shards
 * wait for it; no other key does" (docs/internals/store.md, and Availability in docs/promises.md).
 *
 * <p>Cause: after it follows a new leader, a member has only 64 calls out there (rpc/Window.java,
 * AT_A_NEW_LEADER), and the window grows only with answers. Reads that the leader has parked behind
 * a lock (LockWaits) keep their places, so commits and Reach's probe are never sent.
 *
 * <p>The control has the same faults and calls, but its member has had 10,000 more answers from the
 * new leader, which have widened the window.
 */
public class LockedKeysFillWindow {
  static final Transaction<Long, Void> PAYOUT =
      new Transaction<>(
          "payout",
          1,
          Codecs.int64(),
          Codecs.none(),
          (cells, n) -> {
            for (int i = 0; i < cells.size(); i++) cells.<Long>at(i).set(n);
            return null;
          });
  static final int GUILDS = 16, PLAYERS = 40;
  static volatile boolean paying;

  static String put(Table<Long> table, String key) {
    return TwoShards.outcome(
        () -> {
          table.put(key, 7L);
          return "written";
        });
  }

  public static void main(String[] args) {
    TwoShards.run(
        args,
        site -> {
          Leasehold payer = site.member(PAYOUT).start();
          Table<Long> paid = payer.table("gold", Codecs.int64());
          Table<Long> gold = site.member(PAYOUT).start().table("gold", Codecs.int64());
          Table<Long> elsewhere = site.member(PAYOUT).start().table("gold", Codecs.int64());
          List<String> banks = TwoShards.keysOn(1, "gold", "bank-", GUILDS);
          List<String> players = TwoShards.keysOn(0, "gold", "player-", GUILDS * PLAYERS);
          List<String> bystanders = TwoShards.keysOn(0, "gold", "cy-", 8);
          List<String> theirs = TwoShards.keysOn(0, "gold", "di-", 8);
          for (String key : bystanders) {
            gold.put(key, 100L);
            gold.prefer(key);
          }
          elsewhere.put(theirs.get(0), 1L);
          elsewhere.prefer(theirs.get(0));

          int leader = site.leaderOfFirst();
          site.kill(leader);
          TwoShards.need(TwoShards.within(20, () -> site.leaderOfFirst() > 0), "an election");
          site.start(leader);
          for (int i = 0; i < 100; i++) put(gold, bystanders.get(0));

          long locked = 0;
          for (int round = 0; locked < 300; round++) {
            TwoShards.need(round < 8, "a kill leaves payouts unfinished");
            if (round > 0) site.start(TwoShards.SECOND);
            paying = true;
            List<Thread> threads = new ArrayList<>();
            for (int i = 0; i < GUILDS; i++) {
              List<TableKey<Long>> keys = new ArrayList<>(List.of(paid.key(banks.get(i))));
              players.subList(i * PLAYERS, (i + 1) * PLAYERS).forEach(p -> keys.add(paid.key(p)));
              threads.add(
                  new Thread(
                      () -> {
                        while (paying) TwoShards.outcome(() -> payer.transact(PAYOUT, keys, 1L));
                      }));
              threads.get(i).start();
            }
            Rig.sleep(3000);
            site.kill(TwoShards.SECOND);
            paying = false;
            for (Thread thread : threads) thread.join();
            // One player of each guild tells whether it is locked.
            List<CompletableFuture<Long>> reads = new ArrayList<>();
            for (int i = 0; i < GUILDS; i++)
              reads.add(elsewhere.async().get(players.get(i * PLAYERS)));
            locked =
                PLAYERS
                    * reads.stream()
                        .filter(r -> TwoShards.outcome(r::join).startsWith("!"))
                        .count();
            Rig.say(locked + " keys of shard 0 are locked");
          }
          TwoShards.need(put(gold, bystanders.get(0)).equals("written"), "shard 0 serves");

          if (site.control)
            for (int i = 0; i < 10; i++)
              gold.getAll(TwoShards.keysOn(0, "gold", i + "-old-", 1000));
          new Thread(
                  () -> {
                    for (int i = 0; ; i += 41, Rig.sleep(10))
                      gold.async().get(players.get(i % players.size()));
                  })
              .start();
          Rig.sleep(3000);

          int failed = 0;
          for (int i = 0; i < bystanders.size(); i++) {
            TwoShards.need(
                put(elsewhere, theirs.get(i)).equals("written"), "shard 0 serves others");
            long start = Rig.now();
            String outcome = put(gold, bystanders.get(i));
            Rig.say(bystanders.get(i) + " after " + (Rig.now() - start) + " ms: " + outcome);
            failed += outcome.equals("written") ? 0 : 1;
            Rig.sleep(500);
          }
          Rig.say(
              "expected 8 writes to keys of the healthy shard that were in no transaction to succeed; got "
                  + failed
                  + " failures");
          return failed > 0;
        });
  }
}
