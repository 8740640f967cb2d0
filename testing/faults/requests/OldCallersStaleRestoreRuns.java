import dev.leasehold.*;
import java.io.*;
import java.time.Duration;

/**
 * A support tool on 0.9.1 lists ada's history. She then gives all her gold to bo, and is erased.
 * Once her row has been purged, the tool restores her with the version that it saw. At an owner of
 * this build that returns true: the erased value is back, and the gold exists twice.
 *
 * <p>Promises: a restore returns false after any commit since the listing, and erased data stays
 * gone.
 *
 * <p>Cause: KeyState.isAt lets a purged key pass for any lower version, and relies on the caller's
 * look at the records (TableHistory.restore), which a caller of 0.9.1 does not make.
 *
 * <p>The control's owner runs 0.9.1 too. With "postgres" the store is PostgreSQL.
 */
public class OldCallersStaleRestoreRuns {
  public static class Service {
    static final Transfer<Long, Long, Void, Void> GIVE_ALL =
        new Transfer<>(
            "give-all",
            1,
            Codecs.none(),
            Codecs.none(),
            (from, to, none) -> {
              to.set(from.get());
              from.set(0L);
              return null;
            });

    public static void main(String[] a) throws Exception {
      Leasehold member = Leasehold.builder().coordinators(a[0]).register(GIVE_ALL).start();
      Table<Long> gold = member.table("gold", Codecs.int64());
      History.Listing<Long> shown = null;
      BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
      for (String line; (line = in.readLine()) != null; ) {
        String answer = "done";
        switch (line) {
          case "begin" -> {
            gold.history().keepFor(Duration.ofDays(30));
            gold.prefer("ada");
            gold.put("ada", 100L);
          }
          case "look" -> shown = gold.history().list("ada", null, 10);
          case "leave" -> {
            member.transact(GIVE_ALL, gold.key("ada"), gold.key("bo"), null);
            gold.erase("ada");
            gold.release("ada");
          }
          case "own" -> gold.prefer("ada");
          default ->
              answer =
                  gold.history()
                          .restore("ada", shown.entries().get(0).after(), shown.version(), null)
                      + "; ada has "
                      + gold.get("ada")
                      + ", and bo "
                      + gold.get("bo");
        }
        System.out.println(answer);
      }
    }
  }

  static Process start(boolean old) throws IOException {
    String path = old ? Desk.CP.split(":")[0] + ":" + System.getenv("JARS_0_9_1") : Desk.CP;
    return new ProcessBuilder(
            "java",
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
            "-cp",
            path,
            Service.class.getName(),
            Desk.at(Desk.COORDINATOR))
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  static String ask(Process service, String line) throws IOException {
    service.outputWriter().append(line).append('\n').flush();
    String answer = service.inputReader().readLine();
    Desk.need(answer != null, line);
    return answer;
  }

  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          Process game = start(desk.control), tool = start(true);
          ask(game, "begin");
          ask(tool, "look");
          ask(game, "leave");
          Rig.sleep(45_000);
          ask(game, "own");
          String answer = ask(tool, "restore");
          Rig.say("expected false; the restore returned " + answer);
          return answer.startsWith("true");
        },
        "receipt-retention=10s");
  }
}
