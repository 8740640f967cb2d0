// A transaction on a guild of 200 kB and a small wallet never returns. It was called with a timeout
// of 30 s. The wallet belongs to another process, which is healthy, and makes transactions on it.
// Exits 1 if those fail for over 10 s: only a write to the wallet alone ends the hung one's loan.
// With "control" the guild has 20 kB.
import dev.leasehold.*;
import java.io.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.locks.*;

public class HungTransactionBlocksOthers {
  static final Transaction<Long, Long> HANG =
      new Transaction<>(
          "hang",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (cells, unused) -> {
            System.out.println("running");
            while (true) LockSupport.park();
          });

  static final Transaction<Long, Long> QUICK =
      new Transaction<>("quick", 1, Codecs.int64(), Codecs.int64(), (cells, n) -> n);

  /** The process that calls the transaction. Only it knows the code. */
  static void caller(String coordinators, int bytes) {
    Leasehold m =
        Leasehold.builder()
            .coordinators(coordinators)
            .movePolicy(MovePolicy.NEVER_MOVE)
            .register(HANG)
            .start();
    Table<byte[]> guilds = m.table("guild", Codecs.bytes());
    guilds.put("g", new byte[bytes]);
    guilds.prefer("g");
    Table<Long> wallets = m.table("wallet", Codecs.int64());
    wallets.get("w");
    m.withTimeout(Duration.ofSeconds(30))
        .transactAsync(HANG, List.of(guilds.key("g"), wallets.key("w")), 0L)
        .whenComplete((r, e) -> System.err.println("the transaction ended: " + Rig.why(e)));
    Rig.sleep(8000);
    System.err.println("after 8 s the caller's isLive() is " + m.isLive());
    Rig.sleep(100_000);
  }

  public static void main(String[] a) {
    try {
      if (a.length == 3) caller(a[1], Integer.parseInt(a[2]));
      Rig rig = new Rig(1, 1, 150).up();
      Leasehold m =
          Leasehold.builder()
              .coordinators(rig.coords)
              .movePolicy(MovePolicy.NEVER_MOVE)
              .register(QUICK)
              .start();
      Table<Long> wallets = m.table("wallet", Codecs.int64());
      wallets.put("w", 0L);
      wallets.prefer("w");
      String bytes = List.of(a).contains("control") ? "20000" : "200000";
      Process other =
          new ProcessBuilder(
                  Rig.JAVA,
                  "-cp",
                  Rig.CP,
                  "HungTransactionBlocksOthers",
                  "caller",
                  rig.coords,
                  bytes)
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      Runtime.getRuntime().addShutdownHook(new Thread(other::destroyForcibly));
      if (new BufferedReader(new InputStreamReader(other.getInputStream())).readLine() == null)
        System.exit(2);
      long began = Rig.now();
      while (true) {
        try {
          m.transact(QUICK, List.of(wallets.key("w"), wallets.key("x")), 1L);
          break;
        } catch (LeaseholdException e) {
          String read;
          try {
            read = "" + wallets.get("w");
          } catch (LeaseholdException f) {
            read = Rig.why(f);
          }
          Rig.say("transact: " + Rig.why(e) + "; get: " + read);
        }
      }
      long took = Rig.now() - began;
      Rig.say("the wallet's owner could use it after " + took + " ms");
      System.exit(took > 10_000 ? 1 : 0);
    } catch (Throwable e) {
      e.printStackTrace();
      System.exit(2);
    }
  }
}
