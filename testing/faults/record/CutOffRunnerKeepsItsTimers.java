import dev.leasehold.*;
import java.time.*;
import java.util.*;
import java.util.stream.*;

/**
 * Five processes have registered one command, and four of them own 600 auctions. The fifth, which
 * owns none, loses its links to the other members, but not to the servers. The owners then set
 * timers that close 20 auctions a second, for 30 s.
 *
 * <p>docs/timers.md: a timer needs only that some member has its command and its table, and runs
 * within 4 s even if its owner or its runner dies. Here a quarter of the timers do not run for as
 * long as the cut lasts, though their owners, the store and the coordinator are well, and a healthy
 * member stands by.
 *
 * <p>Cause: {@code TimerRunner.unfit} gives up a quarter of the keys only for a late store or a
 * slow clock, not when every run times out. The directory recalls no key for a member that waits
 * for most owners, so the runner never gets the keys either. The write that would mark a timer as
 * failing goes to its owner too, so no listing shows one.
 *
 * <p>With {@code control} no link is cut. With {@code killed} that process is killed instead, which
 * passes as well.
 */
public class CutOffRunnerKeepsItsTimers {
  static final int OWNERS = 4, EACH = 150, TOO_LATE_MILLIS = 15_000;
  static final Command<String, Long, Long> CLOSE =
      new Command<>(
          "close",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (lot, due) -> {
            lot.set("closed " + (System.currentTimeMillis() - due));
            return 0L;
          });
  static final Command<String, Long, Long> OPEN =
      new Command<>(
          "open",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (lot, millis) -> {
            Instant due = lot.now().plusMillis(millis);
            lot.set("open " + due.toEpochMilli());
            lot.schedule("close", due, CLOSE, due.toEpochMilli());
            return 0L;
          });

  static List<String> keysOf(int owner) {
    return IntStream.range(0, owner < OWNERS ? EACH : 0).mapToObj(i -> owner + "-" + i).toList();
  }

  static void open(Table<String> lots, int owner, long millis) {
    for (String key : keysOf(owner)) {
      lots.prefer(key);
      lots.apply(key, OPEN, millis += 200);
    }
  }

  static long stillOpen(Table<String> lots, List<String> keys) {
    return lots.getAll(keys).values().stream().filter(value -> value.startsWith("open")).count();
  }

  public static class Game {
    public static void main(String[] args) throws Exception {
      Leasehold leasehold = Leasehold.builder().coordinators(args[0]).register(OPEN, CLOSE).start();
      Table<String> lots =
          leasehold.table("lot", Codecs.string()).withTimeout(Duration.ofSeconds(20));
      open(lots, Integer.parseInt(args[1]), 3_600_000);
      System.out.println("ready");
      for (Scanner orders = new Scanner(System.in); orders.hasNext(); ) {
        if (orders.next().equals("open")) {
          open(lots, Integer.parseInt(args[1]), 1000);
          System.out.println("ready");
        } else {
          System.out.println(
              "ready "
                  + leasehold.isReady()
                  + ", live "
                  + leasehold.isLive()
                  + ", problems "
                  + leasehold.problems()
                  + ", timers.late.millis "
                  + leasehold.stats().timersLateMillis()
                  + ", timers.failed "
                  + leasehold.stats().timersFailed());
        }
      }
    }
  }

  public static void main(String[] args) {
    try {
      String mode = args.length > 0 ? args[0] : "";
      Rig rig = new Rig(1, 1, 150);
      rig.heap = "-Xmx256m";
      rig.up();
      Outpost cut = new Outpost(Game.class, rig.coords, "" + OWNERS).ready();
      Leasehold own = rig.member(OPEN, CLOSE);
      Table<String> lots = own.table("lot", Codecs.string()).withTimeout(Duration.ofSeconds(20));
      open(lots, 0, 3_600_000);
      List<Outpost> others = new ArrayList<>();
      for (int owner = 1; owner < OWNERS; owner++)
        others.add(new Outpost(Game.class, rig.coords, "" + owner));
      for (Outpost other : others) other.ready();
      Rig.sleep(3000);

      if (mode.equals("killed")) cut.process.destroyForcibly();
      else if (!mode.equals("control")) cut.cutFromMembers(rig);
      others.forEach(other -> other.order("open"));
      open(lots, 0, 1000);
      for (Outpost other : others) other.ready();
      List<String> keys =
          IntStream.range(0, OWNERS).boxed().flatMap(owner -> keysOf(owner).stream()).toList();
      Rig.sleep(32_000);
      long[] late =
          lots.getAll(keys).values().stream()
              .map(value -> value.split(" "))
              .mapToLong(
                  f ->
                      f[0].equals("closed")
                          ? Long.parseLong(f[1])
                          : System.currentTimeMillis() - Long.parseLong(f[1]))
              .sorted()
              .toArray();
      long tooLate = Arrays.stream(late).filter(millis -> millis > TOO_LATE_MILLIS).count();
      Rig.say(stillOpen(lots, keys) + " of " + keys.size() + " auctions are still open");
      if (tooLate > 0 && cut.process.isAlive()) {
        cut.order("report");
        Rig.say(
            "the cut-off member: "
                + cut.lines.take()
                + "; timers listed as failing: "
                + own.timers().failing(null, 1000).items().size());
        Outpost.heal();
        Rig.sleep(12_000);
        Rig.say("12 s after the links are back, " + stillOpen(lots, keys) + " are");
      }
      System.out.println(
          "expected no timer to be 15 s late, got "
              + tooLate
              + ", and the latest by "
              + late[late.length - 1]
              + " ms");
      System.exit(tooLate > 0 ? 1 : 0);
    } catch (Throwable e) {
      e.printStackTrace();
      System.exit(2);
    }
  }
}
