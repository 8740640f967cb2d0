import dev.leasehold.*;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.*;
import java.util.regex.*;

/**
 * A shard of three has the archive's options and the least heap, which is 2 GiB. A load fills its
 * rows and write buffers. Sixteen members then write the largest values as fast as they may, also
 * while a replica is paused, and sixteen others read them all at once. No server may end.
 *
 * <p>With 0.11.1, a bulk load once ended both followers with OutOfMemoryError. See
 * journal/store/heap-under-load.md.
 */
public class FloodsExhaustServersHeap {
  static final int MEMBERS = 16, LARGE_KEYS = 150;

  interface Call {
    CompletableFuture<?> on(AsyncTable<byte[]> table, long n);
  }

  public static void main(String[] args) {
    Strain.run(
        args,
        a -> {
          Rig rig = new Rig(1, 3, 380);
          String shipped =
              Files.readString(Path.of("leasehold-server/src/archive/conf/jvm.options"));
          String own = "-Xms2g\n-Xmx2g\n-XX:-UseZGC\n-XX:-AlwaysPreTouch\n-Xlog:gc\n";
          rig.heap = "@" + Files.writeString(rig.dir.resolve("jvm.options"), shipped + own);
          rig.up();

          byte[] row = Arrays.copyOf(Rig.noise(500), 8 << 10);
          byte[] large = Arrays.copyOf(Rig.noise(200 << 10), Limits.MAX_VALUE_BYTES);
          List<Leasehold> writers = members(rig);
          flood(rig, "rows", writers, 200_000, 2048, 120, (t, n) -> t.put("r" + n, row));
          Call write = (t, n) -> t.put("l" + n % LARGE_KEYS, changed(large, n));
          flood(rig, "large writes", writers, 450, 64, 30, write);
          Rig.sh("kill -STOP " + rig.p[3].pid());
          flood(rig, "one paused", writers, 300, 64, 20, write);
          Rig.sh("kill -CONT " + rig.p[3].pid());
          writers.parallelStream().forEach(Leasehold::close);
          List<Leasehold> readers = members(rig);
          flood(
              rig,
              "large reads",
              readers,
              2 * LARGE_KEYS,
              LARGE_KEYS,
              20,
              (t, n) -> t.get("l" + n % LARGE_KEYS));

          for (int i = 1; i <= 3; i++) Rig.say("s" + i + ": " + collections(rig, i));
          return new Strain.Verdict(rig.dead() > 0, "every server runs", rig.state());
        });
  }

  static List<Leasehold> members(Rig rig) {
    List<Leasehold> all = new ArrayList<>();
    for (int i = 0; i < MEMBERS; i++)
      all.add(
          Leasehold.builder()
              .coordinators(rig.coords)
              .maxMemoryBytes(64 << 20)
              .timeout(Duration.ofSeconds(10))
              .start());
    return all;
  }

  /** No patch can stand for it. */
  static byte[] changed(byte[] value, long n) {
    byte[] next = new byte[value.length];
    for (int i = 0; i < next.length; i++) next[i] = (byte) (value[i] + n);
    return next;
  }

  static void flood(
      Rig rig, String name, List<Leasehold> members, int calls, int window, int seconds, Call call)
      throws Exception {
    var tables = members.stream().map(m -> m.table("t", Codecs.bytes()).async()).toList();
    var tally = Rig.pump(calls, window, seconds, n -> call.on(tables.get((int) (n % MEMBERS)), n));
    Rig.say(name + ": " + tally);
    Strain.need(tally.ok() > 0 || rig.dead() > 0, name + " to be served");
  }

  static String collections(Rig rig, int server) throws Exception {
    String log = Files.readString(rig.dir.resolve(server + ".log"));
    Map<String, Integer> leftMb = new HashMap<>();
    Pattern.compile("(GC\\(\\d+\\)).*M->(\\d+)M")
        .matcher(log)
        .results()
        .forEach(r -> leftMb.merge(r.group(1), Integer.parseInt(r.group(2)), Math::min));
    return "at most %d MiB after a collection, and %d failed allocations"
        .formatted(
            leftMb.values().stream().max(Integer::compare).orElse(0),
            log.split("Failed to allocate", -1).length - 1);
  }
}
