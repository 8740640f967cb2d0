import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Many members in one JVM, on real sockets. Half of the calls write a member's own keys, and half
 * read cold ones. Arguments: the coordinators, the members, all calls a second, and the seconds.
 */
public final class ManyMembers {
  public static void main(String[] args) {
    int members = Integer.parseInt(args[1]);
    int rate = Integer.parseInt(args[2]);
    List<AsyncTable<Long>> tables =
        IntStream.range(0, members).parallel()
            .mapToObj(i -> Leasehold.builder().coordinators(args[0]).maxMemoryBytes(4 << 20).callbackExecutor(Runnable::run).start())
            .map(member -> member.table("blob", Codecs.int64()).async())
            .toList();
    System.out.println("started");
    ConcurrentLinkedQueue<Long> millis = new ConcurrentLinkedQueue<>();
    AtomicInteger failed = new AtomicInteger();
    Random random = new Random(1);
    long start = System.nanoTime();
    for (long call = 1; call <= (long) rate * Integer.parseInt(args[3]); call++) {
      long due = start + call * 1_000_000_000L / rate;
      if (due > System.nanoTime()) {
        LockSupport.parkNanos(1_000_000);
      }
      int i = random.nextInt(members);
      CompletableFuture<?> answer =
          random.nextBoolean() ? tables.get(i).put(i + "/" + random.nextInt(8), call) : tables.get(i).get("c" + call);
      answer.whenComplete((value, failure) -> {
        if (failure == null) {
          millis.add(Math.max(0, System.nanoTime() - due) / 1_000_000);
        } else {
          failed.incrementAndGet();
        }
      });
      if (call % (5L * rate) == 0) {
        List<Long> took = new ArrayList<>(List.of(0L));
        for (Long each = millis.poll(); each != null; each = millis.poll()) {
          took.add(each);
        }
        Collections.sort(took);
        System.out.printf("%d s: %d failed, p50 %d ms, p99 %d ms%n",
            call / rate, failed.getAndSet(0), took.get(took.size() / 2), took.get(took.size() * 99 / 100));
      }
    }
    Runtime.getRuntime().halt(0);
  }
}
