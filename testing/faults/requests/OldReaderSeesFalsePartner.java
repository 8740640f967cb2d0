import dev.leasehold.*;
import java.time.Duration;

/**
 * During the roll from 0.9.1, or after a rollback, an upgraded member has run a command that sends
 * gold. A member of 0.9.1 that reads this key's history is told that the command was a transaction
 * with the key "bo" of the table "leasehold.sent/gold", at version 0. Following that partner, as
 * docs/history.md says to, throws. 0.9.1's `history` command prints the same partner.
 *
 * <p>Promises: H4 and H5 (partners are the transaction's other keys, and partner.version() finds it
 * in their history), U1.
 *
 * <p>Cause: TimerUse.after stores receivers among a record's partners, and only this build's
 * TableHistory.list takes them out.
 *
 * <p>The control reads with this build. With "postgres" the store is PostgreSQL.
 */
public class OldReaderSeesFalsePartner {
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
  static final Command<Long, Long, Void> GIVE =
      new Command<>(
          "give",
          1,
          Codecs.int64(),
          Codecs.none(),
          (cell, n) -> {
            cell.set(cell.get() - n);
            cell.send("gold", "bo", ADD, n);
            return null;
          });

  public static class Support {
    public static void main(String[] a) {
      Leasehold member = Leasehold.builder().coordinators(a[0]).start();
      var write =
          member.table("gold", Codecs.int64()).history().list("ada", null, 1).entries().get(0);
      System.out.println(
          "expected no partners of the command '"
              + write.procedure()
              + "'; got "
              + write.partners());
      for (History.Partner partner : write.partners()) {
        try {
          member.table(partner.table(), Codecs.int64()).history().list(partner.key(), null, 10);
        } catch (RuntimeException e) {
          System.out.println("following it, at version " + partner.version() + ": " + e);
        }
      }
      Runtime.getRuntime().halt(write.partners().isEmpty() ? 10 : 11);
    }
  }

  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          Table<Long> gold = desk.member(ADD, GIVE).start().table("gold", Codecs.int64());
          gold.history().keepFor(Duration.ofDays(30));
          gold.put("ada", 100L);
          gold.apply("ada", GIVE, 60L);
          Desk.need(Desk.within(20, () -> gold.get("bo") != null), "the delivery");
          String path =
              desk.control ? Desk.CP : Desk.CP.split(":")[0] + ":" + System.getenv("JARS_0_9_1");
          String quiet = "-Dorg.slf4j.simpleLogger.defaultLogLevel=error";
          new ProcessBuilder(
                  "java",
                  quiet,
                  "-cp",
                  path,
                  "dev.leasehold.server.Main",
                  "history",
                  "--config",
                  desk.dir + "/c.properties",
                  "gold/ada")
              .inheritIO()
              .start()
              .waitFor();
          int exit =
              new ProcessBuilder(
                      "java",
                      quiet,
                      "-cp",
                      path,
                      Support.class.getName(),
                      Desk.at(Desk.COORDINATOR))
                  .inheritIO()
                  .start()
                  .waitFor();
          Desk.need(exit >= 10, "the reader");
          return exit == 11;
        });
  }
}
