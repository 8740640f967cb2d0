import dev.leasehold.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * Debian and Ubuntu list a host's own name as 127.0.1.1, so its servers run with --bind 0.0.0.0. An
 * `import` that is run on the first coordinator's host then tells the cluster that it is at
 * 127.0.0.1. No member on another host can reach it, and the game's writes to the keys that it has
 * written each wait over 2 s of their 3 s for a recall.
 *
 * <p>Promise: docs/data.md, "these work while the game runs", and "members must be able to reach" a
 * command, which says nothing when they cannot. --listen avoids it.
 *
 * <p>Cause: MemberCommand.ownAddress takes the route to the first coordinator, even if that is
 * loopback.
 *
 * <p>In the control, that host's own name has its real address.
 */
public class CommandOnServerHostHoldsKeys {
  public static void main(String[] args) {
    Site.run(
        args,
        () -> {
          Site site = new Site();
          Path dns = Files.writeString(site.dir.resolve("dns"), "10.9.0.1 c1\n");
          System.setProperty("jdk.net.hosts.file", dns.toString());
          Path own =
              Site.control ? dns : Files.writeString(site.dir.resolve("own"), "127.0.1.1 c1\n");
          long pid = new ProcessBuilder("unshare", "--net", "sleep", "400").start().pid();
          Rig.sleep(500);
          String c1 = "nsenter -n -t " + pid;
          Hosts.sh(
              ("ip link add game0 type veth peer name host0 netns %d && ip addr add 10.9.0.2/24 dev game0"
                      + " && ip link set game0 up && %s sh -c 'ip addr add 10.9.0.1/24 dev host0"
                      + " && ip link set host0 up && ip link set lo up'")
                  .formatted(pid, c1));
          site.must("init", "--coordinators", "c1:7400", "--shard", "c1:7500", "--plaintext");
          for (int port : new int[] {7400, 7500})
            Hosts.start(site, port, c1, own, "--listen", "c1:" + port, "--bind", "0.0.0.0");
          Site.need(site.ready(90, site.all()), "servers ready");
          StringBuilder lines = new StringBuilder();
          for (int i = 0; i < 300_000; i++) lines.append("{\"key\":\"p" + i + "\",\"int64\":5}\n");
          Files.writeString(site.dir.resolve("gold.jsonl"), lines);
          Table<Long> gold =
              Leasehold.builder()
                  .coordinators("c1:7400")
                  .listen("10.9.0.2:7600")
                  .security(Security.plaintext())
                  .start()
                  .table("gold", Codecs.int64());
          Process command =
              Hosts.on(c1, own, site.command("import", "gold", "gold.jsonl", "--if-absent"))
                  .redirectOutput(site.dir.resolve("import.log").toFile())
                  .start();
          Site.need(
              Site.within(60, () -> site.log("import").matches("(?s).*\\d{5} keys so far.*")),
              "the import under way");
          Rig.Tally tally = new Rig.Tally();
          List<CompletableFuture<?>> calls = new ArrayList<>();
          for (int i = 0; i < 300 && command.isAlive(); i++, Rig.sleep(100)) {
            long start = System.nanoTime();
            calls.add(
                gold.async()
                    .update("p" + i, now -> now == null ? 1 : now + 1)
                    .handle(
                        (result, e) -> {
                          tally.add(e, System.nanoTime() - start);
                          return null;
                        }));
          }
          calls.forEach(CompletableFuture::join);
          Site.say(Rig.sh("grep -v 'so far' " + site.dir + "/import.log | tail -n 4"));
          Site.need(calls.size() >= 20, "20 writes during the import");
          return new Site.Verdict(
              tally.ok() < calls.size() * 0.9 || tally.pct(.5) > 1500,
              "quick writes during the import",
              tally.toString());
        });
  }
}
