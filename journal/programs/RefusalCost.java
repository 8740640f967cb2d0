import dev.leasehold.*;
import dev.leasehold.testkit.EmbeddedCluster;
import java.lang.management.ManagementFactory;

/** Prints the calling thread's CPU time for a write that is refused. */
public class RefusalCost {
  static final Command<Long, Long, Long> ADD =
      new Command<>("add", 1, Codecs.int64(), Codecs.int64(), (cell, n) -> n);

  public static void main(String[] args) {
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      Leasehold member = cluster.member(builder -> builder.register(ADD).maxInFlight(64));
      AsyncTable<Long> gold = member.table("gold", Codecs.int64()).async();
      gold.put("bank", 1L).join();
      cluster.cutOff(member);
      var threads = ManagementFactory.getThreadMXBean();
      for (int round = 0; round < 5; round++) {
        long began = threads.getCurrentThreadCpuTime(), refused = 0;
        for (int i = 0; i < 1_000_000; i++) {
          refused += gold.apply("bank", ADD, (long) i).isCompletedExceptionally() ? 1 : 0;
        }
        long nanos = threads.getCurrentThreadCpuTime() - began;
        System.out.println(nanos / 1_000_000 + " ns a call; " + refused + " refused");
      }
    }
    System.exit(0);
  }
}
