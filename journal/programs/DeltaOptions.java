import dev.leasehold.internal.history.Undo;
import dev.leasehold.store.Margins;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;
import java.util.zip.Deflater;

/** Compares ways to store the value before a write. Run it with the library on the class path. */
public class DeltaOptions {
  static byte[] inventory(long gold, int items, int without, long seen) {
    String bag = IntStream.range(1, items).filter(i -> i != without)
        .mapToObj(i -> "{\"kind\":\"sword\",\"serial\":" + i * 7919 + "}").collect(Collectors.joining(","));
    return "{\"gold\":%d,\"bag\":[%s],\"seen\":%d}".formatted(gold, bag, seen).getBytes();
  }

  public static void main(String[] args) {
    Deflater deflater = new Deflater(1, true);
    byte[] scratch = new byte[8 << 20];
    Map<String, ToIntBiFunction<byte[], byte[]>> ways = new LinkedHashMap<>();
    ways.put("margins", (b, a) -> 9 + Margins.all(a).narrowed(a, b).within(b).cut(b).length);
    ways.put("deflate", (b, a) -> {
      deflater.reset();
      deflater.setDictionary(a);
      deflater.setInput(b);
      deflater.finish();
      return 5 + deflater.deflate(scratch);
    });
    ways.put("pieces", (b, a) -> Undo.of(b, a, false).length);
    Map<String, byte[][]> cases = new LinkedHashMap<>();
    cases.put("one number", new byte[][] {inventory(95, 17, 0, 1000), inventory(1095, 17, 0, 1000)});
    cases.put("three places", new byte[][] {inventory(95, 17, 0, 1000), inventory(1095, 17, 9, 1321)});
    cases.put("large, three places", new byte[][] {inventory(95, 3000, 0, 1000), inventory(1095, 3000, 900, 1321)});
    byte[][] noise = new byte[2][4 << 20];
    new Random(1).nextBytes(noise[0]);
    new Random(2).nextBytes(noise[1]);
    cases.put("unlike", noise);
    for (int run = 0; run < 4; run++) {
      cases.forEach((name, pair) -> {
        System.out.print(name + " " + pair[0].length + ":");
        ways.forEach((way, size) -> {
          long start = System.nanoTime(), count = 0, bytes = 0;
          for (; System.nanoTime() - start < 300_000_000; count++) {
            bytes = size.applyAsInt(pair[0], pair[1]);
          }
          System.out.printf("  %s %d B %.2f us", way, bytes, (System.nanoTime() - start) / 1e3 / count);
        });
        System.out.println();
      });
    }
  }
}
