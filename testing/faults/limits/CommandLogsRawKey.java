import java.nio.file.*;
import java.util.concurrent.*;
import java.util.stream.*;

/**
 * An operator imports keys that players have named, with a terminal's escape sequence and a line
 * break in them. The shard stalls for 4 s meanwhile. The command prints a warning with one of those
 * keys as it is, so the sequence reaches the terminal, and the rest of the key passes for a line of
 * the command's own. In the control the shard does not stall.
 *
 * <p>Promise: the commands print control and invisible characters in keys as escapes.
 *
 * <p>Cause: a command that joins the cluster logs to standard error as any member does, and nothing
 * there passes through Terminal.safe. Troubles.storeIsLate logs the key. Troubles.threw,
 * TimerWrites.postpone and a gateway's Lane.sendOrSplit do the same in the logs of services and
 * gateways.
 */
public class CommandLogsRawKey {
  public static void main(String[] args) {
    Strain.run(
        args,
        a -> {
          Rig rig = new Rig(1, 1, 200).up();
          String line = "{\"key\":\"%d\\u001b[31m\\nImported 0 keys.\",\"text\":\"x\"}";
          Path file =
              Files.write(
                  rig.dir.resolve("guilds.jsonl"),
                  IntStream.range(0, 50_000).mapToObj(line::formatted).toList());
          long raw = 0;
          // The warning names whichever key has waited longest, which may be the import's own.
          for (int round = 0; round < 6 && raw == 0; round++) {
            String table = "guild" + round;
            long before = commits();
            Future<String> said =
                Executors.newSingleThreadExecutor()
                    .submit(() -> rig.cli("import", table, "" + file));
            while (!said.isDone() && commits() < before + 20) Rig.sleep(20);
            if (!a.contains("control"))
              Rig.sh("kill -STOP %d; sleep 4; kill -CONT %1$d".formatted(rig.p[1].pid()));
            String output = said.get();
            System.out.println(output.replace("\033", "<ESC>"));
            Strain.need(output.contains("Imported 50000 keys"), "the import ends");
            raw = output.chars().filter(c -> c == 033).count();
          }
          return new Strain.Verdict(raw > 0, "no raw ESC in the command's output", "" + raw);
        });
  }

  static long commits() {
    return Rig.metric(1, "leasehold_store_commits_total");
  }
}
