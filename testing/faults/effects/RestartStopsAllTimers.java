import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * A service with five timer commands on four tables is stopped for a few seconds, so 20 kinds of
 * timer fall due. It is started again as the manual says: it registers its commands, starts, and
 * opens its tables. No timer ever runs again, not even a new one, and keepFor times out. With
 * "control" there are three tables, so 15 kinds.
 */
public class RestartStopsAllTimers {
  public static class Player {
    public long done;
  }

  public static class Service {
    public static void main(String[] a) {
      List<Command<Player, Void, Void>> jobs = new ArrayList<>();
      for (String name : List.of("craft", "harvest", "build", "heal", "research"))
        jobs.add(
            new Command<>(
                name,
                1,
                Codecs.none(),
                Codecs.none(),
                (cell, none) -> {
                  Player player = cell.get();
                  player.done++;
                  cell.set(player);
                  return null;
                }));
      Command<Player, Long, Void> begin =
          new Command<>(
              "begin",
              1,
              Codecs.int64(),
              Codecs.none(),
              (cell, seconds) -> {
                cell.set(new Player());
                jobs.forEach(
                    job -> cell.schedule(job.name(), cell.now().plusSeconds(seconds), job, null));
                return null;
              });
      LeaseholdBuilder builder = Leasehold.builder().coordinators(a[0]).register(begin);
      jobs.forEach(builder::register);
      Leasehold member = builder.start();
      List<Table<Player>> realms = new ArrayList<>();
      for (int i = 0; i < Integer.parseInt(a[1]); i++)
        realms.add(member.table("realm" + i, Codecs.json(Player.class)));
      Estate.serve(
          member,
          w ->
              switch (w[0]) {
                case "begin" -> {
                  for (Table<Player> realm : realms)
                    for (int i = 0; i < 10; i++) realm.apply(w[1] + i, begin, Long.parseLong(w[2]));
                  yield "done";
                }
                case "waiting" ->
                    member.timers().waiting(null, 1000).items().size()
                        + member.timers().failing(null, 1000).items().size();
                case "keep" -> {
                  realms.get(0).history().keepFor(Duration.ofDays(1));
                  yield "done";
                }
                default ->
                    "ready "
                        + member.isReady()
                        + ", live "
                        + member.isLive()
                        + ", "
                        + member.problems();
              });
    }
  }

  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          e.upSmall();
          String realms = e.control ? "3" : "4";
          var first = e.instance("first", Service.class, realms);
          first.must("begin ada 6");
          first.close();
          Rig.sleep(7000);
          var next = e.instance("next", Service.class, realms);
          Rig.sleep(5000);
          next.show("waiting");
          next.must("begin bo 0");
          boolean ran = Estate.within(45, () -> next.call("waiting").equals("0"));
          next.show("health");
          next.show("keep");
          Rig.say("status exits with " + e.cli("status").exit());
          return new Estate.Verdict(
              !ran, "no timer left after 45 s", next.call("waiting") + " left");
        });
  }
}
