// One of a shard's three servers is dead and the others have restarted, so the operator runs
// `trust-disk`. One server crashes as the order is sent, and restarts. The command says to run it
// again, and then refuses: the replicas "hold different histories". The shard stays down until a
// folder
// is given up. With "control", that server restarts before the command.
//
// Promise: docs/recovery.md: "If it is interrupted, run it again."
// Cause: the order raises a replica's term on disk at once, and LossOrder.settledAnswers refuses
// two
// histories, though the later one has no entry.
import java.io.*;
import java.util.*;

public class TrustDiskRefusesSecondRun {
  static final String[] TRUST = {"trust-disk", "--server", Rig.addr(1), "--accept-loss"};

  static String nft(String command) {
    return Rig.sh("nft '" + command + "'");
  }

  static void restart(Rig rig, int server) throws Exception {
    rig.kill(server);
    rig.start(server);
    for (long end = Rig.now() + 60_000; Rig.http(server, "/metrics") == null; Rig.sleep(100))
      Edition.need(Rig.now() < end, "a restart");
    Rig.sleep(3000);
  }

  /** Of what the command sends once it has announced the loss, only the order is this long. */
  static String crashAtTheOrder(Rig rig) throws Exception {
    nft("add table ip cut; add chain ip cut in { type filter hook input priority 0; }");
    List<String> line =
        new ArrayList<>(List.of("java", "-cp", Rig.CP, "dev.leasehold.server.Main"));
    line.addAll(List.of(TRUST));
    line.addAll(List.of("--config", rig.dir + "/c.properties"));
    Process command = new ProcessBuilder(line).redirectErrorStream(true).start();
    BufferedReader said = command.inputReader();
    String first = said.readLine();
    Edition.need(first.contains("Stop every member"), "an order: " + first);
    Edition.need(
        nft("add rule ip cut in tcp dport 7420 ip length > 110 counter drop").isEmpty(), "nft");
    while (command.isAlive() && nft("list table ip cut").contains("packets 0")) Rig.sleep(20);
    rig.kill(2);
    nft("delete table ip cut");
    String rest = String.join(" ", said.lines().toList());
    restart(rig, 2);
    return rest;
  }

  public static void main(String[] args) {
    Edition.check(
        args,
        3,
        (rig, control) -> {
          Edition.need(rig.cli("put", "gold/ada", "500").contains("written"), "a write");
          rig.kill(3);
          rig.kill(2);
          restart(rig, 1);
          restart(rig, 2);
          if (!control) {
            String first = crashAtTheOrder(rig);
            Rig.say("the first run: " + first);
            Edition.need(first.contains("Run this command again"), "an interrupted order");
          }
          String second = rig.cli(TRUST);
          Rig.say("the next run: " + second);
          boolean serves = rig.cli("get", "gold/ada").contains("500");
          return Edition.verdict(
              !serves, "a shard that serves", serves ? "that" : second.replace('\n', ' '));
        });
  }
}
