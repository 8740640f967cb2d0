// The only shard stands still for 1.6 s. Meanwhile four threads of a member each read
// 4,000
// values of 12 kB with getAll, under a timeout of 60 s. Nothing else runs. Exits 1 if a getAll
// fails.
// With "control" the shard does not pause.
import dev.leasehold.*;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;

public class GetAllGivesUpAfterShardPause {
  static final int THREADS = 4, KEYS = 4000;

  public static void main(String[] a) {
    try {
      Rig rig = new Rig(1, 1, 200);
      Files.deleteIfExists(rig.dir.resolve("c.properties"));
      rig.cli("init", "--coordinators", Rig.addr(0), "--shard", Rig.addr(1));
      rig.up();
      Map<String, byte[]> values = new LinkedHashMap<>();
      byte[] value = Rig.noise(12_000);
      for (int i = 0; i < THREADS * KEYS; i++) values.put("p" + i, value);
      try (Leasehold loader = rig.member()) {
        loader.table("player", Codecs.bytes()).putAll(values);
      }
      List<String> keys = List.copyOf(values.keySet());
      int failed = 0;
      for (int round = 0; round < 3; round++) {
        try (Leasehold member = rig.member()) {
          Table<byte[]> players =
              member.table("player", Codecs.bytes()).withTimeout(Duration.ofSeconds(60));
          players.getAll(keys.subList(0, 50));
          if (!List.of(a).contains("control")) Rig.sh("kill -STOP " + rig.p[1].pid());
          List<FutureTask<Boolean>> reads = new ArrayList<>();
          for (int i = 0; i < THREADS; i++) {
            List<String> part = keys.subList(i * KEYS, (i + 1) * KEYS);
            reads.add(new FutureTask<>(() -> read(players, part)));
            new Thread(reads.get(i)).start();
          }
          Rig.sleep(1600);
          Rig.sh("kill -CONT " + rig.p[1].pid());
          for (FutureTask<Boolean> read : reads) failed += read.get() ? 0 : 1;
        }
      }
      Rig.say(failed + " of " + 3 * THREADS + " failed");
      System.exit(failed > 0 ? 1 : 0);
    } catch (Throwable e) {
      e.printStackTrace();
      System.exit(2);
    }
  }

  static boolean read(Table<byte[]> players, List<String> keys) {
    long start = Rig.now();
    try {
      return players.getAll(keys).size() == keys.size();
    } catch (NotAppliedException e) {
      Rig.say("after " + (Rig.now() - start) + " ms: " + e.getMessage());
      return false;
    }
  }
}
