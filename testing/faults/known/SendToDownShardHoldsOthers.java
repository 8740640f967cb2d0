import dev.leasehold.*;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * One of two shards is down. Timers on the sound shard send to it. Reads, writes and other timers
 * on the sound shard should go on. With "control" those timers send to the sound shard.
 */
public class SendToDownShardHoldsOthers {
  static final Command<Long, Long, Void> PUT =
      new Command<>(
          "put",
          1,
          Codecs.int64(),
          Codecs.none(),
          (c, n) -> {
            c.set(n);
            return null;
          });
  static final Command<Long, String, Void> PAY =
      new Command<>(
          "pay",
          1,
          Codecs.string(),
          Codecs.none(),
          (c, to) -> {
            c.send("t", to, PUT, 5L);
            return null;
          });
  static final Command<Long, String, Void> START =
      new Command<>(
          "start",
          1,
          Codecs.string(),
          Codecs.none(),
          (c, to) -> {
            if (!to.isEmpty()) c.schedule("pay", c.now().plusSeconds(1), PAY, to);
            c.schedule("local", c.now().plusSeconds(3), PUT, 1L);
            return null;
          });

  public static void main(String[] args) {
    int status = 0;
    try {
      Rig rig = new Rig(1, 2, 300);
      Files.deleteIfExists(rig.dir.resolve("c.properties"));
      rig.cli(
          "init", "--coordinators", Rig.addr(0), "--shard", Rig.addr(1), "--shard", Rig.addr(2));
      Leasehold member = rig.up().member(PUT, PAY, START);
      Table<Long> t = member.table("t", Codecs.int64());
      t.withTimeout(Duration.ofSeconds(20)).apply("warm", START, "");
      List<String> up = new ArrayList<>(), down = new ArrayList<>();
      for (int i = 0; i < 120; i++) t.put("k" + i, 0L);
      Rig.sleep(3500);
      rig.kill(2);
      List<CompletableFuture<Boolean>> puts = new ArrayList<>();
      for (int i = 0; i < 120; i++)
        puts.add(t.async().put("k" + i, 0L).handle((r, e) -> e == null));
      for (int i = 0; i < 120; i++) (puts.get(i).join() ? up : down).add("k" + i);
      for (int i = 0; i < 40; i++)
        t.apply(up.get(i), START, i >= 20 ? "" : args.length > 0 ? up.get(40) : down.get(0));
      Rig.sleep(15_000);
      for (int from : new int[] {0, 20}) {
        int waiting = 0;
        for (String key : up.subList(from, from + 20))
          if (member.timers().of("t", key, null, 9).items().stream()
              .anyMatch(e -> e.name().equals("local"))) waiting++;
        Rig.say(
            (from == 0 ? "senders" : "other keys")
                + ": "
                + waiting
                + " of 20 timers that send nothing are 12 s overdue");
        Rig.say("  reads " + Rig.pump(20, 20, 9, i -> t.async().get(up.get(from + (int) i))).n);
        Rig.Tally writes = Rig.pump(20, 20, 9, i -> t.async().put(up.get(from + (int) i), 2L));
        Rig.say("  writes " + writes.n);
        if (waiting > 0 || writes.ok() < 20) status = 1;
      }
    } catch (Throwable e) {
      e.printStackTrace();
      status = 2;
    }
    System.exit(status);
  }
}
