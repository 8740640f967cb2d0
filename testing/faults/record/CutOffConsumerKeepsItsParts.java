import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * Two processes share one consumer of a table's changes. One of them then loses its link to the
 * store, but not to the coordinator. A third writes 200 keys, and the healthy consumer gets 30 s to
 * handle them.
 *
 * <p>docs/feed.md: if a consumer's process "is cut off, others take its parts when its lease has
 * ended, in about 4 s". Here nobody takes them for as long as the cut lasts, so half of the changes
 * reach nobody. Under the same fault that member's keys move after 2 s, and so do its timers. The
 * feed keeps its items for 15 s here, so they are gone when the link returns.
 *
 * <p>Cause: {@code Sharing.loaded} dismisses only workers whose member has no lease, and a worker
 * whose reads of the feed go unanswered never gives a part up, as {@code TimerRunner.unfit} does
 * for timers.
 *
 * <p>With {@code control} no link is cut. With {@code whole} it loses the coordinator too, which
 * passes as well.
 */
public class CutOffConsumerKeepsItsParts {
  static final int KEYS = 200;

  public static class Consumer {
    public static void main(String[] args) throws Exception {
      Leasehold leasehold = Leasehold.builder().coordinators(args[0]).start();
      leasehold
          .table("player", Codecs.string())
          .changes()
          .consume(
              "billing",
              new Feed.Handler<>() {
                public void handle(List<Feed.Change<String>> changes) {
                  changes.forEach(
                      change -> System.out.println(change.value() + " " + change.key()));
                }

                public void missed(Instant since) {
                  System.out.println("missed " + since);
                }
              });
      System.out.println("ready");
      System.in.read();
    }
  }

  static long got(String value, Outpost... consumers) {
    return Arrays.stream(consumers)
        .flatMap(c -> c.lines.stream())
        .filter(line -> line.startsWith(value + " "))
        .distinct()
        .count();
  }

  public static void main(String[] args) {
    try {
      String mode = args.length > 0 ? args[0] : "";
      Rig rig = new Rig(1, 3, 150);
      rig.heap = "-Xmx256m";
      rig.up();
      Table<String> players =
          rig.member().table("player", Codecs.string()).withTimeout(Duration.ofSeconds(20));
      players.changes().keepFor(Duration.ofSeconds(15));
      Outpost healthy = new Outpost(Consumer.class, rig.coords).ready(),
          cut = new Outpost(Consumer.class, rig.coords).ready();
      Rig.sleep(5000);
      for (int i = 0; i < KEYS; i++) players.put("p" + i, "before");
      for (long end = Rig.now() + 10_000; Rig.now() < end && got("before", healthy, cut) < KEYS; )
        Rig.sleep(100);
      Rig.say(
          "before: the two consumers got " + got("before", healthy) + " and " + got("before", cut));
      if (got("before", healthy, cut) < KEYS || got("before", cut) == 0)
        throw new IllegalStateException("they do not share the feed");

      if (!mode.equals("control")) cut.cutFromStore(rig);
      if (mode.equals("whole")) cut.cutFromCoordinators(rig);
      for (int i = 0; i < KEYS; i++) players.put("p" + i, "after");
      long start = Rig.now();
      while (Rig.now() < start + 30_000 && got("after", healthy, cut) < KEYS) Rig.sleep(100);
      Rig.say(
          "after: the two consumers got " + got("after", healthy) + " and " + got("after", cut));
      long inTime = got("after", healthy, cut), took = Rig.now() - start;
      Outpost.heal();
      for (long end = Rig.now() + 12_000; Rig.now() < end && got("after", healthy, cut) < KEYS; )
        Rig.sleep(100);
      Rig.say(
          "with the link back: "
              + got("after", healthy, cut)
              + " handled, and "
              + got("missed", healthy, cut)
              + " calls of missed");
      System.out.println(
          "expected all "
              + KEYS
              + " changes to be handled in about 4 s, got "
              + inTime
              + " after "
              + took
              + " ms");
      System.exit(inTime < KEYS ? 1 : 0);
    } catch (Throwable e) {
      e.printStackTrace();
      System.exit(2);
    }
  }
}
