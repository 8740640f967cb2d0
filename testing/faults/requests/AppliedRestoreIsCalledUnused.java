import dev.leasehold.*;
import java.time.*;

/**
 * A restore under a caller's id returns true. The table's history is then discarded. The retry,
 * seconds later, throws IllegalStateException, "Nothing was changed", which History.restore
 * documents as "with nothing changed and the id unused". In 0.9.1 it returns true.
 *
 * <p>Promise: a retry gets its first outcome. Cause: TableHistory.restore lets a retry reach its
 * receipt only if a record shows that its version is out of date. A row at a higher version does
 * not count.
 *
 * <p>With "postgres" the store is PostgreSQL.
 */
public class AppliedRestoreIsCalledUnused {
  public static class Service {
    public static void main(String[] a) {
      Table<Long> gold =
          Leasehold.builder().coordinators(a[0]).start().table("gold", Codecs.int64());
      History<Long> history = gold.history();
      history.keepFor(Duration.ofDays(30));
      gold.put("ada", 100L);
      gold.put("ada", 0L);
      History.Listing<Long> shown = history.list("ada", null, 10);
      History.State<Long> target = shown.entries().get(0).before();
      RequestId id = RequestId.of("ticket-4", Instant.now());
      if (!history.restore("ada", target, shown.version(), id)) Runtime.getRuntime().halt(2);
      history.discard();
      String retry = Desk.outcome(() -> history.restore("ada", target, shown.version(), id));
      System.out.println("expected true again; the retry got " + retry);
      Runtime.getRuntime().halt(retry.equals("true") ? 10 : 11);
    }
  }

  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          int exit =
              new ProcessBuilder(
                      "java",
                      "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                      "-cp",
                      Desk.CP,
                      Service.class.getName(),
                      Desk.at(Desk.COORDINATOR))
                  .inheritIO()
                  .start()
                  .waitFor();
          Desk.need(exit >= 10, "the service");
          return exit == 11;
        });
  }
}
