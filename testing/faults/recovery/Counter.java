import dev.leasehold.*;
import java.io.*;
import java.time.*;
import java.util.concurrent.*;

/** A member that answers each line "ID get|add KEY" with "ID VALUE", or with "ID !FAILURE". */
public final class Counter {
  public static void main(String[] a) throws Exception {
    Leasehold member =
        Leasehold.builder().coordinators(a[0]).startTimeout(Duration.ofSeconds(300)).start();
    Table<Long> t = member.table("n", Codecs.int64());
    ExecutorService pool = Executors.newCachedThreadPool();
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = in.readLine()) != null; ) {
      String[] w = line.split(" ");
      pool.execute(
          () -> {
            try {
              if (w[1].equals("fill") || w[1].equals("weigh")) {
                System.out.println(w[0] + " " + ballast(member, w[1].equals("fill")));
                return;
              }
              Long v =
                  w[1].equals("get") ? t.get(w[2]) : t.update(w[2], n -> n == null ? 1 : n + 1);
              System.out.println(w[0] + " " + (v == null ? 0 : v));
            } catch (RuntimeException e) {
              System.out.println(w[0] + " !" + e.toString().replace('\n', ' '));
            }
          });
    }
    member.close();
    System.exit(0);
  }

  /** Writes keys that make a move take time, or counts those that read back. */
  static int ballast(Leasehold member, boolean write) {
    Table<Long> t = member.table("ballast", Codecs.int64());
    int right = 0;
    for (long from = 0; from < 20_000; from += 500) {
      java.util.Map<String, Long> batch = new java.util.HashMap<>();
      for (long i = from; i < from + 500; i++) batch.put("b".repeat(150) + i, i);
      if (write) t.putAll(batch);
      if (write || t.getAll(batch.keySet()).equals(batch)) right += 500;
    }
    return right;
  }
}
