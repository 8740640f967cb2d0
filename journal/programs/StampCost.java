package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.RequestId;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** Times the stamp of a write under a caller's id. Compile it against the lab's jars. */
public class StampCost {
  public record Change(long id, long amount) {}
  public record Item(String name, int count) {}
  public record Order(String shop, long price, List<Item> items) {}
  static final Codec<Change> OWN = new Codec<>() {
    public byte[] encode(Change c) { return ByteBuffer.allocate(16).putLong(c.id).putLong(c.amount).array(); }
    public Change decode(byte[] b) { ByteBuffer in = ByteBuffer.wrap(b); return new Change(in.getLong(), in.getLong()); }
    public boolean isImmutable(Change c) { return true; } };
  static <A> void time(String name, Codec<A> codec, java.util.function.LongFunction<A> make) {
    var tb = (com.sun.management.ThreadMXBean) java.lang.management.ManagementFactory.getThreadMXBean();
    double best = 1e9; long bytes = 0, sum = 0; int n = 40000;
    for (int r = 0; r < 14; r++) {
      List<Arguments> all = new ArrayList<>();
      for (int i = 0; i < n; i++) all.add(new Arguments("pay", List.of(new Key("lab", "p" + i), new Key("lab", "q" + i)), codec, List.of(Value.encode(codec, make.apply(i * 7919L + 1234567890123L))), List.of()));
      RequestId id = new RequestId("order-" + UUID.randomUUID(), 0, 0, 1);
      long b0 = tb.getCurrentThreadAllocatedBytes(), t0 = tb.getCurrentThreadCpuTime(); sum = 0;
      for (Arguments a : all) { var s = a.stamp(id); sum = sum * 31 + s.fingerprint() + Arrays.hashCode(s.call()); }
      best = Math.min(best, (tb.getCurrentThreadCpuTime() - t0) / 1000.0 / n); bytes = (tb.getCurrentThreadAllocatedBytes() - b0) / n;
    }
    System.out.printf("%-12s %.2f us %d B %x%n", name, best, bytes, sum);
  }
  public static void main(String[] a) {
    time("int64", Codecs.int64(), i -> i);
    time("own", OWN, i -> new Change(i, i % 5));
    time("json flat", Codecs.json(Change.class), i -> new Change(i, i % 5));
    time("json nested", Codecs.json(Order.class), i -> new Order("web", i, List.of(new Item("sword", 1), new Item("potion", (int) i % 9))));
  }
}
