import dev.leasehold.*;
import java.time.Duration;

/**
 * A member of 0.9.1 pages through a busy key's history, as the example's SupportController does. If
 * an owner of this build recorded the commands, each page reads all newer records again, so the
 * time grows with the square of their number.
 *
 * <p>Cause: Undo.withoutTimers writes a whole value in the form DELTA, which 0.9.1's standsAlone
 * does not know, so its KeyPast.walkFrom always falls back to the row.
 *
 * <p>The control's owner runs 0.9.1. With "postgres" the store is PostgreSQL. It compares times.
 */
public class OldReaderRereadsHistory {
  public static class Service {
    static final Command<Long, Long, Void> ADD =
        new Command<>(
            "add",
            1,
            Codecs.int64(),
            Codecs.none(),
            (cell, n) -> {
              cell.set((cell.get() == null ? 0 : cell.get()) + n);
              return null;
            });

    public static void main(String[] a) throws Exception {
      Leasehold member = Leasehold.builder().coordinators(a[0]).register(ADD).start();
      Table<Long> banks = member.table("bank", Codecs.int64());
      long start = Rig.now(), count = 0;
      if (a[1].equals("write")) {
        banks.history().keepFor(Duration.ofDays(30));
        count = Rig.pump(60_000, 64, 100, i -> banks.async().apply("guild", ADD, 1L)).ok();
      } else {
        History.Id next = null;
        do {
          History.Listing<Long> page = banks.history().list("guild", next, 1000);
          count += page.entries().size();
          next = page.next();
        } while (next != null);
      }
      if (count == 60_000) System.out.println(Rig.now() - start);
      member.close();
      System.exit(0);
    }
  }

  static long millis(boolean old, String task) throws Exception {
    String path = old ? Desk.CP.split(":")[0] + ":" + System.getenv("JARS_0_9_1") : Desk.CP;
    return Long.parseLong(
        new ProcessBuilder(
                "java",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                "-cp",
                path,
                Service.class.getName(),
                Desk.at(Desk.COORDINATOR),
                task)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start()
            .inputReader()
            .readLine());
  }

  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          millis(desk.control, "write");
          long now = millis(false, "read"), old = millis(true, "read");
          Rig.say("60,000 records took this build " + now + " ms, and 0.9.1 " + old + " ms");
          return old > 3 * now;
        });
  }
}
