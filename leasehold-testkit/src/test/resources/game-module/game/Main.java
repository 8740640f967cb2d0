package game;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** A user's program: blocking updates through two members, on virtual threads if Java has them. */
public class Main {
  record Purse(long gold, List<String> items, Instant opened) {}

  public static void main(String[] args) throws Exception {
    ExecutorService threads =
        Runtime.version().feature() < 21
            ? Executors.newCachedThreadPool()
            : (ExecutorService) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
    try (Leasehold first = join(args[0]);
        Leasehold second = join(args[0])) {
      purses(first).put("ada", new Purse(0, List.of("sword"), Instant.EPOCH));
      List<Callable<Purse>> updates = new ArrayList<>();
      for (int i = 0; i < 200; i++) {
        Table<Purse> purses = purses(i % 2 == 0 ? first : second);
        updates.add(() -> purses.update("ada", p -> new Purse(p.gold + 1, p.items, p.opened)));
      }
      for (Future<Purse> update : threads.invokeAll(updates)) {
        update.get();
      }
      System.out.println(purses(second).get("ada"));
    } finally {
      threads.shutdown();
    }
  }

  private static Leasehold join(String coordinators) {
    return Leasehold.builder().coordinators(coordinators).timeout(Duration.ofMinutes(1)).start();
  }

  private static Table<Purse> purses(Leasehold member) {
    return member.table("purse", Codecs.json(Purse.class));
  }
}
