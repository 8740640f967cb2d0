import com.fasterxml.jackson.annotation.JsonInclude;
import dev.leasehold.*;
import java.util.*;

/**
 * A timer pays a guild's wages each second, and schedules itself again with its own argument: a
 * list of 1,500 workers, which its codec encodes in 17 kB, since the class leaves out its defaults.
 * It runs on 0.9.1. Once the unchanged service is on this release, every try fails, because the
 * argument "may hold at most 65536 bytes". No wages are paid again.
 *
 * <p>Promises: docs/timers.md allows an argument of "64 KiB, encoded", and CHANGELOG.md asks for no
 * step before such a service is deployed.
 *
 * <p>Cause: RunContext.setTimer measures what ScratchCells.encodePayload returns, which now spells
 * out the defaults. The limits on arguments, results and events are measured in the same way.
 *
 * <p>The control's second deploy is on 0.9.1 too. With "postgres" the store is PostgreSQL.
 */
public class SpeltOutDefaultsStrandTimer {
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public static class Worker {
    public int id;
    public int wage = 1;
    public int morale = 100;
    public boolean employed = true;
  }

  public record Payroll(List<Worker> workers) {}

  public static class Service {
    static final Codec<Payroll> PAYROLL = Codecs.json(Payroll.class);
    static final Command<Long, Payroll, Void> PAY =
        new Command<>(
            "pay",
            1,
            PAYROLL,
            Codecs.none(),
            (cell, payroll) -> {
              cell.set(cell.get() + 1);
              cell.schedule("wages", cell.now().plusSeconds(1), Service.PAY, payroll);
              return null;
            });

    public static void main(String[] args) {
      try (Leasehold member = Leasehold.builder().coordinators(args[0]).register(PAY).start()) {
        Table<Long> paydays = member.table("paydays", Codecs.int64());
        if (paydays.putIfAbsent("north", 0L)) {
          Payroll payroll = new Payroll(new ArrayList<>());
          for (int i = 1; i <= 1500; i++) {
            Worker worker = new Worker();
            worker.id = i;
            payroll.workers().add(worker);
          }
          System.out.println("the codec's bytes: " + PAYROLL.encode(payroll).length);
          paydays.apply("north", PAY, payroll);
        }
        Rig.sleep(8000);
      }
    }
  }

  static void deploy(Desk desk, String classPath) throws Exception {
    Process service =
        new ProcessBuilder(
                "java", "-cp", classPath, Service.class.getName(), Desk.at(Desk.COORDINATOR))
            .redirectOutput(ProcessBuilder.Redirect.INHERIT)
            .redirectError(desk.dir.resolve("service.log").toFile())
            .start();
    Desk.need(service.waitFor() == 0, "the service runs");
  }

  public static void main(String[] args) {
    String released = System.getenv("JARS_0_9_1");
    Desk.runFrom(
        released,
        args,
        desk -> {
          String old = Desk.CP.split(":")[0] + ":" + released;
          deploy(desk, old);
          long before = paydays(desk);
          Desk.need(before >= 3, "the timer runs on 0.9.1");
          if (!desk.control) desk.upgrade();
          deploy(desk, desk.control ? old : Desk.CP);
          long after = paydays(desk) - before;
          Rig.say(before + " paydays before the deploy, and " + after + " after it");
          Rig.say(desk.cli("timers"));
          return after == 0;
        });
  }

  public static class Observer {
    public static void main(String[] a) {
      try (Leasehold member = Leasehold.builder().coordinators(a[0]).start()) {
        System.out.println(member.table("paydays", Codecs.int64()).get("north"));
      }
    }
  }

  static long paydays(Desk desk) throws Exception {
    String path = Desk.CP.split(":")[0] + ":" + desk.jars;
    return Long.parseLong(
        new ProcessBuilder("java", "-cp", path, Observer.class.getName(), Desk.at(Desk.COORDINATOR))
            .start()
            .inputReader()
            .readLine());
  }
}
