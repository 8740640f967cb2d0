import dev.leasehold.*;
import java.io.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * With no fault, one member owns some keys, and one thread of another writes them asynchronously,
 * under its own request ids. In each round it starts 24 transfers among four keys, each of which
 * stamps its number on both of its keys. Later ones must not take effect before earlier ones.
 *
 * <p>Promise: P9. It failed while a forward was rewritten for an owner of an earlier release, which
 * dropped the earlier writes that a transaction must follow on its other keys.
 *
 * <p>With "noids" the transfers have no caller's ids. With "postgres" the store is PostgreSQL.
 */
public class TransferPassesEarlierWriteAtOwner {
  static final int ROUNDS = 100, CALLS = 24, KEYS = 4;

  /** Returns the highest number that it found. */
  static final Transfer<Long, Long, Long, Long> STAMP =
      new Transfer<>(
          "stamp",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (one, other, number) -> {
            long found = Math.max(one.get(), other.get());
            one.set(number);
            other.set(number);
            return found;
          });

  static Leasehold join() {
    return Leasehold.builder().coordinators("127.0.0.1:7400").register(STAMP).start();
  }

  public static class Owner {
    public static void main(String[] args) throws Exception {
      Table<Long> table = join().table("t", Codecs.int64());
      for (int i = 0; i < ROUNDS * KEYS; i++) {
        table.put("k" + i, 0L);
        table.prefer("k" + i);
      }
      System.out.println("ready");
      Thread.sleep(Long.MAX_VALUE);
    }
  }

  public static class Caller {
    public static void main(String[] args) {
      Leasehold member = join();
      Table<Long> table = member.table("t", Codecs.int64());
      Random dice = new Random(1);
      int passed = 0, stale = 0;
      for (int round = 0; round < ROUNDS; round++) {
        Map<String, Long> last = new TreeMap<>();
        List<CompletableFuture<Long>> calls = new ArrayList<>();
        for (int i = 0; i < KEYS; i++) table.get("k" + (round * KEYS + i));
        for (long number = 1; number <= CALLS; number++) {
          int[] two = dice.ints(0, KEYS).distinct().limit(2).toArray();
          String one = "k" + (round * KEYS + two[0]), other = "k" + (round * KEYS + two[1]);
          RequestId id = args[0].equals("ids") ? RequestId.of("n" + number, Instant.now()) : null;
          calls.add(member.transactAsync(STAMP, table.key(one), table.key(other), number, id));
          last.put(one, number);
          last.put(other, number);
        }
        for (int i = 0; i < CALLS; i++) if (calls.get(i).join() > i + 1) passed++;
        for (var key : last.entrySet()) {
          long value = table.get(key.getKey());
          if (value != key.getValue() && stale++ < 3)
            System.out.println(
                key.getKey() + " ends as " + value + ", but its last write set " + key.getValue());
        }
      }
      System.out.printf(
          "all %d transfers returned; %d ran after a later one; %d keys end with an older value%n",
          ROUNDS * CALLS, passed, stale);
      Runtime.getRuntime().halt(passed + stale > 0 ? 11 : 10);
    }
  }

  static ProcessBuilder java(Class<?> main, String argument) {

    return new ProcessBuilder(
            "java",
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
            "-cp",
            Desk.CP,
            main.getName(),
            argument)
        .redirectError(ProcessBuilder.Redirect.INHERIT);
  }

  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          Process owner = java(Owner.class, "-").start();
          Desk.need("ready".equals(owner.inputReader().readLine()), "the owner starts");
          String ids = desk.args.contains("noids") ? "none" : "ids";
          int exit = java(Caller.class, ids).inheritIO().start().waitFor();
          Desk.need(exit == 10 || exit == 11, "every call returns");
          return exit == 11;
        });
  }
}
