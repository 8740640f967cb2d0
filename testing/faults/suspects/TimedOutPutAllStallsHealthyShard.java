import dev.leasehold.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * One of two shards pauses for 5 s during a putAll of large JSON values. Each put that times out
 * has its whole value digested for the exception's id, on the member's engine. So small writes to
 * the healthy shard wait for over half a second. In the control the putAll's timeout outlasts the
 * pause.
 */
public class TimedOutPutAllStallsHealthyShard {
  public record Item(String name, long count) {}

  public record Bank(Set<Item> items, Map<String, Long> shares) {}

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(2);
          Leasehold member = site.member();
          Table<Bank> banks = member.table("bank", Codecs.json(Bank.class));
          Table<Long> gold = member.table("gold", Codecs.int64());
          Bank bank = new Bank(new HashSet<>(), new HashMap<>());
          for (int i = 0; i < 12_000; i++) {
            bank.items().add(new Item("item" + i, i));
            bank.shares().put("player" + i, 1L);
          }
          Map<String, Bank> all = new HashMap<>();
          for (int i = 0; i < 60; i++) all.put("guild" + i, bank);
          banks.putAll(all);
          all.keySet().forEach(banks::prefer);
          for (int i = 0; i < 8; i++) {
            gold.put("player" + i, 1L);
            gold.prefer("player" + i);
          }

          long paused = site.servers.get(1).pid();
          Rig.sh("kill -STOP " + paused);
          String healthy = null;
          for (int i = 0; healthy == null; i++) {
            Site.expect(i < 8, "some key is on the other shard");
            String key = "player" + i;
            Table<Long> brief = gold.withTimeout(Duration.ofMillis(150));
            if (Site.failureOf(() -> brief.put(key, 1L)) == null) healthy = key;
          }
          new Thread(() -> Rig.sh("sleep 5; kill -CONT " + paused)).start();
          CompletableFuture<Void> bulk =
              banks.withTimeout(Duration.ofSeconds(control ? 15 : 2)).async().putAll(all);
          long worst = 0;
          while (!bulk.isDone()) {
            long start = Rig.now();
            gold.put(healthy, 1L);
            worst = Math.max(worst, Rig.now() - start);
            Rig.sleep(20);
          }
          bulk.join();
          Rig.say("the slowest write to the healthy shard took " + worst + " ms");
          return worst > 500;
        });
  }
}
