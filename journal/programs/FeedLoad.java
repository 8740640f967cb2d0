import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Feed;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * One member changes values of 512 B, on uneven keys, while another consumes and checks them. With a
 * cluster from `leasehold cluster up`: `leasehold run FeedLoad.java RATE MODE...`, where each mode
 * is off, consumed or stuck.
 */
public class FeedLoad {
  static final int KEYS = Integer.getInteger("keys", 20_000);
  static final int WARM_SECONDS = 4;
  static final int SECONDS = 6;
  static final Command<byte[], Long, Void> COUNT =
      new Command<>(
          "count",
          1,
          Codecs.int64(),
          Codecs.none(),
          (cell, seed) -> {
            byte[] value = cell.get() == null ? new byte[512] : cell.get().clone();
            long count = ByteBuffer.wrap(value).getLong();
            if (count == 0) {
              new SplittableRandom(seed).nextBytes(value);
            }
            cell.set(ByteBuffer.wrap(value).putLong(count + 1).array());
            return null;
          });

  static Leasehold member() {
    return Leasehold.builder()
        .coordinators("127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420")
        .register(COUNT)
        .start();
  }

  public static void main(String[] args) throws InterruptedException {
    for (String mode : Arrays.copyOfRange(args, 1, args.length)) {
      try (Leasehold game = member();
          Leasehold reader = member()) {
        run(game, reader, Integer.parseInt(args[0]), mode);
      }
    }
  }

  static void run(Leasehold game, Leasehold reader, int rate, String mode)
      throws InterruptedException {
    Table<byte[]> table = game.table("t" + System.nanoTime(), Codecs.bytes());
    Feed<Feed.Change<byte[]>> feed = reader.table(table.name(), Codecs.bytes()).changes();
    long fromMillis = System.currentTimeMillis() + 1000 * WARM_SECONDS;
    Times writes = new Times(rate);
    Times delays = new Times(rate);
    AtomicInteger applied = new AtomicInteger();
    AtomicInteger failed = new AtomicInteger();
    AtomicInteger handled = new AtomicInteger();
    AtomicInteger wrong = new AtomicInteger();
    long[] counts = new long[KEYS];
    if (!mode.equals("off")) {
      feed.keepFor(Duration.ofHours(1));
      feed.consume(
          "load",
          changes -> {
            Thread.sleep(mode.equals("stuck") ? Long.MAX_VALUE : 0);
            for (Feed.Change<byte[]> change : changes) {
              long count = ByteBuffer.wrap(change.value()).getLong();
              wrong.addAndGet(count == ++counts[Integer.parseInt(change.key())] ? 0 : 1);
              delays.add(change.time().toEpochMilli(), fromMillis);
            }
            handled.addAndGet(changes.size());
          });
    }
    SplittableRandom random = new SplittableRandom();
    long dueNanos = System.nanoTime();
    int made = 0;
    for (long now; (now = System.currentTimeMillis()) < fromMillis + 1000 * SECONDS; made++) {
      double ramp = Math.max(0.05, Math.min(1, 1.2 - (fromMillis - now) / (1000.0 * WARM_SECONDS)));
      dueNanos += (long) (1e9 / rate / ramp);
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      long key = (long) (KEYS * Math.pow(random.nextDouble(), 2));
      long startMillis = now;
      table
          .async()
          .apply(Long.toString(key), COUNT, key)
          .whenComplete(
              (done, failure) -> {
                (failure == null ? applied : failed).incrementAndGet();
                writes.add(failure == null ? startMillis : 0, fromMillis);
              });
    }
    while (applied.get() + failed.get() < made) {
      Thread.sleep(10);
    }
    for (int i = 0; i < 300 && mode.equals("consumed") && handled.get() < applied.get(); i++) {
      Thread.sleep(100);
    }
    System.out.printf(
        "%-8s writes %s, %s failed; changes %s, %s of %s, %s wrong%n",
        mode, writes, failed, delays, handled, applied, wrong);
    feed.discard();
  }

  /** How long after their starts things have ended. */
  record Times(int[] millis, AtomicInteger count) {
    Times(int rate) {
      this(new int[rate * (SECONDS + WARM_SECONDS)], new AtomicInteger());
    }

    void add(long startMillis, long fromMillis) {
      if (startMillis >= fromMillis) {
        millis[count.getAndIncrement()] = (int) (System.currentTimeMillis() - startMillis);
      }
    }

    @Override
    public String toString() {
      int all = count.get();
      Arrays.sort(millis, 0, all);
      return "%d/s, ms %d %d %d"
          .formatted(all / SECONDS, millis[all / 2], millis[all / 100 * 99], millis[Math.max(0, all - 1)]);
    }
  }
}
