import dev.leasehold.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.atomic.*;

/**
 * A consumer works through a backlog of 2 KB values on two shards, and a call takes 2 s. The link
 * from one shard then narrows, so that a page takes 1.7 s. The other shard answers at once.
 *
 * <p>The handler must wait for a page or two.
 *
 * <p>It idled for about 10 s at a time while a range's turn lasted only 0.5 s. Cause: {@code
 * Delivery.rereadStale} takes a shard for silent once a range's turn has ended, and reads all
 * ranges again. Those queue on the link for longer than any turn, which starts the next round.
 *
 * <p>With {@code control} the link stays fast.
 */
public class SlowShardStartsRereadStorm {
  public static class Consumer {
    public static void main(String[] args) {
      AtomicLong ended = new AtomicLong(), items = new AtomicLong();
      List<Long> pauses = Collections.synchronizedList(new ArrayList<>());
      Leasehold.builder()
          .coordinators(Desk.at(Desk.COORDINATOR))
          .start()
          .table("player", Codecs.bytes())
          .changes()
          .consume(
              "analytics",
              changes -> {
                long pause = Rig.now() - ended.get();
                if (ended.get() > 0 && pause > 5000) pauses.add(pause);
                items.addAndGet(changes.size());
                Thread.sleep(2000);
                ended.set(Rig.now());
              });
      while (items.get() < 2000) Rig.sleep(50);
      if (!List.of(args).contains("control")) Rig.limitLink("2500kbit", "sport 7500");
      Rig.sleep(90_000);
      Rig.say("expected no pauses over 5 s; got " + pauses + " ms, and " + items + " items");
      Runtime.getRuntime().halt(pauses.size() >= 2 ? 10 : 0);
    }
  }

  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          Rig.sh("ip link set lo mtu 1500");
          Table<byte[]> players =
              desk.member().timeout(Duration.ofSeconds(20)).start().table("player", Codecs.bytes());
          players.changes().keepFor(Duration.ofDays(1));
          Rig.Tally puts =
              Rig.pump(30_000, 256, 90, i -> players.async().put("p" + i, Rig.noise(2000)));
          Desk.need(puts.ok() == 30_000, "the backlog: " + puts);

          List<String> line =
              new ArrayList<>(List.of("java", "-Xmx1g", "-XX:+UseSerialGC", "-cp", Rig.CP));
          line.add("-Dorg.slf4j.simpleLogger.defaultLogLevel=error");
          line.add(Consumer.class.getName());
          line.addAll(desk.args);
          int exit = new ProcessBuilder(line).inheritIO().start().waitFor();
          Desk.need(exit == 0 || exit == 10, "the consumer ran");
          return exit == 10;
        });
  }
}
