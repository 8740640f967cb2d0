import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * A crafting service with 20 kinds of timer is down, while its timers go on falling due. Two
 * instances of a mail service run, and their timers work. The coordinator is then restarted. No
 * mail timer runs any more. With "control" the crafting service has 15 kinds.
 */
public class ElectionStopsHealthyTimers {
  static Command<Long, Void, Void> job(String name) {
    return new Command<>(
        name,
        1,
        Codecs.none(),
        Codecs.none(),
        (cell, none) -> {
          cell.set(1L);
          return null;
        });
  }

  public static class Service {
    public static void main(String[] a) {
      List<Command<Long, Void, Void>> jobs = new ArrayList<>();
      for (int i = 0; i < Integer.parseInt(a[2]); i++) jobs.add(job(a[1] + i));
      Command<Long, Long, Void> begin =
          new Command<>(
              a[1],
              1,
              Codecs.int64(),
              Codecs.none(),
              (cell, millis) -> {
                jobs.forEach(
                    job -> cell.schedule(job.name(), cell.now().plusMillis(millis), job, null));
                return null;
              });
      LeaseholdBuilder builder = Leasehold.builder().coordinators(a[0]).register(begin);
      jobs.forEach(builder::register);
      Leasehold member = builder.start();
      Table<Long> table = member.table(a[1], Codecs.int64());
      Estate.serve(
          member,
          w ->
              switch (w[0]) {
                case "spread" -> {
                  for (int i = 0; i < 300; i++) table.apply("k" + i, begin, 5000L + 100 * i);
                  yield "done";
                }
                case "begin" -> table.apply(w[1], begin, 0L);
                case "get" -> table.get(w[1]);
                default -> "ready " + member.isReady() + ", " + member.problems();
              });
    }
  }

  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          e.upSmall();
          var mail = e.instance("mail", Service.class, "mail", "1");
          e.instance("mail2", Service.class, "mail", "1");
          var craft = e.instance("craft", Service.class, "craft", e.control ? "15" : "20");
          craft.must("spread");
          craft.close();
          Rig.sleep(7000);
          mail.must("begin ada");
          Estate.need(
              Estate.within(10, () -> mail.call("get ada").equals("1")), "mail's timers run");
          e.kill(7400);
          e.start(7400);
          Estate.need(e.ready(7400), "the coordinator is back");
          Rig.sleep(8000);
          mail.must("begin bo");
          boolean ran = Estate.within(45, () -> mail.call("get bo").equals("1"));
          mail.show("health");
          return new Estate.Verdict(!ran, "the mail timer runs within 45 s", "it ran: " + ran);
        });
  }
}
