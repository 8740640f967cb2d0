// Two shards, of which one dies. A member goes on making 100 trades a second between random guilds
// of
// 500 kB, of which those that touch the dead shard rightly fail. Another member owns the healthy
// guilds. Beside them it makes one trade at a
// time between two other guilds on the healthy shard. Exits 1 if one of those fails, or takes over
// 1 s.
// With "control" both guilds of each random trade are on the dead shard. It belongs in
// testing/faults/stress.
import dev.leasehold.*;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;

public class MixedTradesStopHealthyShard {
  static final Transfer<byte[], byte[], Long, Long> TRADE =
      new Transfer<>(
          "trade",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (from, to, n) -> {
            byte[] first = from.get();
            from.set(to.get());
            to.set(first);
            return n;
          });

  public static void main(String[] a) {
    try {
      Rig rig = new Rig(1, 2, 200);
      Files.deleteIfExists(rig.dir.resolve("c.properties"));
      rig.cli(
          "init", "--coordinators", Rig.addr(0), "--shard", Rig.addr(1), "--shard", Rig.addr(2));
      rig.up();
      List<String> names = new ArrayList<>();
      try (Leasehold loader = rig.member()) {
        for (int i = 0; i < 200; i++) {
          names.add("g" + i);
          loader.table("guild", Codecs.bytes()).put("g" + i, new byte[500_000]);
        }
      }
      rig.kill(2);
      List<String> healthy = new ArrayList<>(), dead = new ArrayList<>();
      try (Leasehold probe = rig.member()) {
        Table<byte[]> guilds = probe.table("guild", Codecs.bytes());
        Map<String, CompletableFuture<?>> asked = new TreeMap<>();
        for (String name : names)
          asked.put(name, probe.outcomeOfAsync(RequestId.of("x", Instant.now()), guilds.key(name)));
        asked.forEach(
            (name, f) -> (f.handle((r, e) -> e == null).join() ? healthy : dead).add(name));
      }
      Rig.say(
          healthy.size() + " guilds are on the healthy shard, and " + dead.size() + " on the dead");
      if (healthy.size() < 50 || dead.size() < 50) System.exit(2);
      Leasehold owner = rig.member(TRADE), member = rig.member(TRADE);
      for (String name : healthy) owner.table("guild", Codecs.bytes()).prefer(name);
      Table<byte[]> guilds = member.table("guild", Codecs.bytes());
      TableKey<byte[]> first = guilds.key(healthy.get(0)), second = guilds.key(healthy.get(1));
      guilds.getAll(healthy);
      for (int i = 0; i < 5; i++) member.transact(TRADE, first, second, 0L);
      List<String> pool = new ArrayList<>(dead);
      if (!List.of(a).contains("control")) pool.addAll(healthy.subList(2, healthy.size()));
      new Thread(
              () -> {
                for (; ; Rig.sleep(10)) {
                  Collections.shuffle(pool);
                  TableKey<byte[]> from = guilds.key(pool.get(0)), to = guilds.key(pool.get(1));
                  // Each comes from a thread of its own, as a service's requests do.
                  new Thread(() -> member.transactAsync(TRADE, from, to, 0L)).start();
                }
              })
          .start();
      Rig.sleep(3000);
      Rig.Tally trades = Rig.pump(5000, 1, 15, n -> member.transactAsync(TRADE, first, second, n));
      Rig.say("trades on the healthy shard: " + trades);
      System.exit(trades.ok() < trades.of("") || trades.pct(1) > 1000 ? 1 : 0);
    } catch (Throwable e) {
      e.printStackTrace();
      System.exit(2);
    }
  }
}
