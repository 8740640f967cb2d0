// No fault. A registered command on a value of 200 kB, which another process owns, takes 4.5 s.
// It is called through failFast() with a timeout of 30 s. Exits 1 if it does not commit: the owner
// drops the run after 3 s, and fails the library's own next copy, and so the request id for good,
// because its function "does not return".
// With "control" the call is made without failFast(). Belongs in testing/faults/client.
import dev.leasehold.*;
import java.io.*;
import java.time.*;
import java.util.*;

public class FailFastFailsSlowCommand {
  static final Command<byte[], Long, Long> SLOW =
      new Command<>(
          "slow",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (cell, millis) -> {
            Rig.sleep(millis);
            byte[] next = cell.get().clone();
            next[0]++;
            cell.set(next);
            return (long) next[0];
          });

  static Leasehold member(String coordinators) {
    return Leasehold.builder()
        .coordinators(coordinators)
        .movePolicy(MovePolicy.NEVER_MOVE)
        .register(SLOW)
        .start();
  }

  static void owner(String coordinators) {
    Table<byte[]> guilds = member(coordinators).table("guild", Codecs.bytes());
    guilds.put("g", new byte[200_000]);
    guilds.prefer("g");
    System.out.println("ready");
    Rig.sleep(150_000);
  }

  public static void main(String[] a) {
    try {
      if (a.length == 2) owner(a[1]);
      Rig rig = new Rig(1, 1, 150).up();
      Process owner =
          new ProcessBuilder(
                  Rig.JAVA, "-cp", Rig.CP, "FailFastFailsSlowCommand", "owner", rig.coords)
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      Runtime.getRuntime().addShutdownHook(new Thread(owner::destroyForcibly));
      Leasehold m = member(rig.coords).withTimeout(Duration.ofSeconds(30));
      if (new BufferedReader(new InputStreamReader(owner.getInputStream())).readLine() == null)
        System.exit(2);
      Table<byte[]> guilds =
          (List.of(a).contains("control") ? m : m.failFast()).table("guild", Codecs.bytes());
      int failed = 0;
      for (long millis : new long[] {3300, 4500, 4500}) {
        long began = Rig.now();
        String outcome;
        try {
          outcome = "committed as number " + guilds.apply("g", SLOW, millis);
        } catch (LeaseholdException e) {
          outcome = e.toString();
          failed++;
        }
        Rig.say("a run of " + millis + " ms, after " + (Rig.now() - began) + " ms: " + outcome);
        Rig.sleep(1500);
      }
      System.exit(failed > 0 ? 1 : 0);
    } catch (Throwable e) {
      e.printStackTrace();
      System.exit(2);
    }
  }
}
