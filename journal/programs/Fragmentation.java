import java.util.Random;
import java.util.concurrent.locks.LockSupport;

/**
 * Models a shard's heap, for store/heap-under-load.md. Run it with the archive's jvm.options and
 * -Xlog:gc. With the argument "large" it keeps slabs of 4 MiB and indexes of 64 MiB.
 */
public class Fragmentation {
  static volatile Object garbage;

  public static void main(String[] args) {
    boolean large = args.length > 0 && args[0].equals("large");
    int slabMib = large ? 4 : 1;
    Thread other =
        new Thread(
            () -> {
              while (true) {
                for (int i = 0; i < 100; i++) garbage = new byte[1000];
                LockSupport.parkNanos(200_000);
              }
            });
    other.setDaemon(true);
    other.start();
    Random random = new Random(1);
    Object[] slabs = new Object[large ? 550 : 2400], indexes = new Object[3], small = new Object[20_000];
    for (int i = 0; i < (large ? 6000 : 16_000); i++) {
      slabs[i < slabs.length ? i : random.nextInt(slabs.length)] = new byte[(slabMib << 20) - 64];
      for (int j = 0; j < 1500 * slabMib; j++) garbage = new byte[1000];
      for (int j = 0; j < 5 * slabMib; j++) small[random.nextInt(small.length)] = new byte[1000];
      if (large && i % 100 == 0) indexes[random.nextInt(3)] = new long[8 << 20];
      if (!large && i % 200 == 0) indexes[0] = new long[3 << 20];
      if (!large && i % 2 == 0) garbage = new byte[1_200_000];
    }
  }
}
