import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * A cluster has timers, so a forgotten service on 0.8.0 is turned away, and keeps trying. The
 * coordinator is rebuilt by the manual, and admits it. While it runs, the timers that were waiting
 * do not, and no write can set one. In the control the coordinator restarts on its own folder.
 *
 * <p>Promises: the coordinator admits no older member, and a rebuild loses nothing
 * (docs/recovery.md).
 */
public class RebuildAdmitsOldMember {
  static final Command<Long, Void, Void> FINISH =
      new Command<>(
          "finish",
          1,
          Codecs.none(),
          Codecs.none(),
          (craft, none) -> {
            craft.set(1L);
            return null;
          });

  static final Command<Long, Void, Void> BEGIN =
      new Command<>(
          "begin",
          1,
          Codecs.none(),
          Codecs.none(),
          (craft, none) -> {
            craft.set(0L);
            craft.schedule("finish", craft.now().plusSeconds(15), FINISH, null);
            return null;
          });

  public static class Game {
    public static void main(String[] a) {
      Leasehold member = Leasehold.builder().coordinators(a[0]).register(BEGIN, FINISH).start();
      Table<Long> crafts = member.table("craft", Codecs.int64());
      Camp.serve(
          member, w -> w[0].equals("begin") ? crafts.apply(w[1], BEGIN, null) : crafts.get(w[1]));
    }
  }

  public static class Forgotten {
    public static void main(String[] a) throws Exception {
      Leasehold.builder().coordinators(a[0]).startTimeout(Duration.ofMinutes(2)).start();
      System.err.println("has joined");
      Thread.sleep(Long.MAX_VALUE);
    }
  }

  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.upSmall();
          var game = e.instance("game", Game.class);
          game.must("begin sword");
          ProcessBuilder b = Camp.java(Forgotten.class.getName(), e.coordinators);
          String jars = Camp.CP.split(":")[0] + ":" + System.getenv("JARS_0_8_0");
          Collections.replaceAll(b.command(), Camp.CP, jars);
          e.new Instance("old", b);
          Camp.need(
              Camp.within(12, () -> e.log(7400).contains("cannot run beside")), "it is refused");

          e.kill(7400);
          if (e.control) {
            e.start(7400);
          } else {
            e.operate("rebuild-coordinator");
            e.loseDisks(7400);
          }
          Camp.need(e.ready(7400), "the coordinator serves");
          boolean ran = Camp.within(35, () -> game.call("get sword").equals("1"));
          String next = game.retry(8, "begin shield");
          boolean admitted = e.log("old").contains("has joined");
          return new Camp.Verdict(
              admitted && (!ran || next.startsWith("!")),
              "the old member stays out, the timer runs, and another can be set",
              "admitted: %s; ran: %s; another: %s; status exits with %d"
                  .formatted(admitted, ran, next.split(":")[0], e.cli("status").exit()));
        });
  }
}
