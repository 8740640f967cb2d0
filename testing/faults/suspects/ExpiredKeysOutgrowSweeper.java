// Two processes put 10,000 new keys a second in all, which live for a second and are never read.
// Both
// have the expiring view. After 40 s, far more keys are in the store than the last 10 s have
// written,
// and the number has grown steadily. With "control", they put 1,000 a second.
//
// Promise: docs/internals/member.md: keys that nobody asks for are removed. It names "a few
// thousand keys a
// second", but not that more members or shards add nothing to that.
// Cause: one member sweeps a table, with 128 removals at a time, and rests for as long as each
// took.

public class ExpiredKeysOutgrowSweeper {
  static final String GAME =
      """
      public class Game {
        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Table<Long> all = member.table("token", Codecs.int64());
          AtomicLong written = new AtomicLong();
          Semaphore room = new Semaphore(1000);
          Edition.serve(member, words -> {
            if (words[0].equals("written")) return written.get();
            if (words[0].equals("stored")) {
              Page<String> page = all.keys("", null, 10_000);
              long count = page.items().size();
              while (page.next() != null)
                count += (page = all.keys("", page.next(), 10_000)).items().size();
              return count;
            }
            Table<Long> tokens = all.expiringAfter(Duration.ofSeconds(1));
            int burst = Integer.parseInt(words[1]) / 100;
            Runnable puts = () -> {
              for (int i = 0; i < burst && room.tryAcquire(); i++)
                tokens.async().put("" + ThreadLocalRandom.current().nextLong(), 1L)
                    .thenRun(written::incrementAndGet)
                    .whenComplete((none, failure) -> room.release());
            };
            Executors.newScheduledThreadPool(1)
                .scheduleAtFixedRate(puts, 0, 10, TimeUnit.MILLISECONDS);
            return "started";
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          int rate = control ? 1000 : 10_000;
          Edition build = new Edition(GAME);
          var one = build.start("one");
          var two = build.start("two");
          var counter = build.start("counter");
          one.result("write " + rate / 2);
          two.result("write " + rate / 2);
          long[] stored = new long[4];
          for (int i = 0; i < stored.length; i++) {
            Rig.sleep(10_000);
            one.result("written");
            two.result("written");
            // It has no expiring view, so it lists due keys and removes none.
            stored[i] = Long.parseLong(counter.result("stored"));
          }
          return Edition.verdict(
              stored[3] > 10L * rate && stored[3] > stored[2] && stored[2] > stored[1],
              "at most " + 10 * rate + " keys",
              java.util.Arrays.toString(stored));
        });
  }
}
