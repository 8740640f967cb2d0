import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.inspect.SlowLog;
import dev.leasehold.internal.inspect.SlowNote;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.protocol.Stopwatch;
import dev.leasehold.internal.wire.Buffer;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/**
 * Does all that timing adds to one forwarded write, in its caller, owner and shard, and nothing
 * else. Run it with {@code ./leasehold run}. See journal/features/slow-calls.md.
 */
public class TimingCost {
  static final int CALLS = 3_000_000;
  static final Buffer WIRE = new Buffer(256);
  static final SlowLog LOG = new SlowLog();
  static final Object[] KEPT = new Object[1024];
  static long clocks;

  public static void main(String[] args) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    for (int round = 0; round < 4; round++) {
      for (long micros : new long[] {2_000, 20_000}) {
        long before = threads.getCurrentThreadCpuTime();
        for (int i = 0; i < CALLS; i++) {
          write(i, 1000 * micros + i % 1000);
        }
        long nanos = (threads.getCurrentThreadCpuTime() - before) / CALLS;
        System.out.println("A commit of " + micros + " µs: " + nanos + " ns");
      }
    }
  }

  static Spent sent(Spent spent) {
    Spent.put(WIRE.clear(), spent);
    return Spent.get(WIRE);
  }

  static <T> T kept(int place, T object) {
    KEPT[place % KEPT.length] = object;
    return object;
  }

  static void write(int i, long commit) {
    for (int reading = 0; reading < 8; reading++) {
      clocks += System.nanoTime();
    }
    Stopwatch call = kept(i, new Stopwatch(Phase.CALLER, 0));
    call.enter(Phase.CALLER, 1_000);
    call.enter(Phase.NO_ANSWER, 2_000);
    Stopwatch job = kept(i + 1, new Stopwatch(Phase.OWNER_BUSY, 0));
    for (int step = 1; step <= 6; step++) {
      job.enter(step == 6 ? Phase.STORE : Phase.OWNER_BUSY, 1_000L * step);
    }
    Spent shard = sent(Spent.of(Phase.SHARD_QUEUE, commit / 4, Phase.REPLICATION, commit / 4));
    job.explain(kept(i + 2, shard.plus(Phase.NETWORK, commit / 2)), Phase.STORE, commit);
    job.enter(Phase.OWNER_BUSY, commit);
    long end = commit + commit / 2;
    call.explain(kept(i + 3, sent(job.tell(512, commit))), Phase.NETWORK, end);
    call.enter(Phase.CALLER, end);
    call.enter(Phase.CALLBACK, end);
    if (end >= 10_000_000) {
      long millis = System.currentTimeMillis();
      LOG.add(new SlowNote(millis, "t", "k", "apply", "p", 512, call.read(end), ""), 1, 0);
    }
  }
}
