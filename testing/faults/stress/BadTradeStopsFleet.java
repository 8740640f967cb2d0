// A transfer never returns if the payer's wallet holds a certain value. That one player pays three
// others, whose wallets three other processes own, 9 s apart. A transfer runs at the payee's owner,
// so each new request stops another member.
// Exits 1 if more than one member is stopped.
// With "control" no wallet is bad.
import dev.leasehold.*;
import java.io.*;
import java.util.*;

public class BadTradeStopsFleet {
  static void hangIfBad(Long wallet) {
    while (wallet != null && wallet < 0) Rig.sleep(1000);
  }

  static final Transfer<Long, Long, Long, Long> PAY =
      new Transfer<>(
          "pay",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (from, to, n) -> {
            hangIfBad(from.get());
            hangIfBad(to.get());
            return n;
          });

  static void member(String coordinators, String name) throws IOException {
    Leasehold m = Leasehold.builder().coordinators(coordinators).register(PAY).start();
    Table<Long> wallets = m.table("wallet", Codecs.int64());
    wallets.put(name, 100L);
    wallets.prefer(name);
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = in.readLine()) != null; ) {
      try {
        String[] words = line.split(" ");
        if (words[0].equals("pay"))
          m.transactAsync(PAY, wallets.key(name), wallets.key(words[1]), 1L, null).join();
        else wallets.async().put(name, Long.parseLong(words[1])).join();
        System.out.println("ok");
      } catch (RuntimeException e) {
        System.out.println(Rig.why(e));
      }
    }
  }

  static String ask(Process member, String line) throws IOException {
    member.outputWriter().write(line + "\n");
    member.outputWriter().flush();
    return Objects.requireNonNull(member.inputReader().readLine());
  }

  public static void main(String[] a) {
    try {
      if (a.length == 3) member(a[1], a[2]);
      Rig rig = new Rig(1, 1, 150).up();
      List<Process> fleet = new ArrayList<>();
      for (int i = 0; i < 4; i++) {
        Process p =
            new ProcessBuilder(
                    Rig.JAVA,
                    "-Xmx256m",
                    "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                    "-cp",
                    Rig.CP,
                    "BadTradeStopsFleet",
                    "member",
                    rig.coords,
                    "player" + i)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(p::destroyForcibly));
        fleet.add(p);
      }
      for (Process p : fleet) if (!ask(p, "put 100").equals("ok")) System.exit(2);
      if (!List.of(a).contains("control") && !ask(fleet.get(0), "put -1").equals("ok"))
        System.exit(2);
      for (int i = 1; i < 4; i++) {
        Rig.say("the request: " + ask(fleet.get(0), "pay player" + i));
        Rig.sleep(9000);
      }
      int working = 0;
      for (Process p : fleet) working += ask(p, "put 100").equals("ok") ? 1 : 0;
      Rig.say(working + " of 4 members can save their own player");
      System.exit(working < 3 ? 1 : 0);
    } catch (Throwable e) {
      e.printStackTrace();
      System.exit(2);
    }
  }
}
