// Every server restarts with no volume mounted, while a member goes on writing. The shards refuse,
// as they should. All servers are then
// stopped, and started on their own folders, as the manual and their logs say. status is healthy,
// but some keys can no longer be written.
// It is a race, and shows in about half of the runs. In the control, the servers stay down for that
// time instead.
// It belongs in testing/faults/operator.
import dev.leasehold.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

public class WrongFoldersStrandKeys {
  static final int KEYS = 200;
  static volatile boolean writing = true;

  public static void main(String[] args) {
    Ops.main(
        args,
        control -> {
          String all = Ops.at(0, 1, 2);
          Ops c = new Ops(Ops.at(0), Ops.at(1), Ops.at(2)).up();
          Leasehold member = c.member();
          Table<Long> gold =
              member.table("gold", Codecs.int64()).withTimeout(Duration.ofSeconds(2));
          for (int i = 0; i < 40; i++) new Thread(() -> write(gold)).start();
          Rig.sleep(2000);

          c.kill(all);
          Rig.sh("cd " + c.dir + " && mkdir volumes && mv data-* volumes");
          if (!control) c.start(all);
          Rig.sleep(16_000);
          if (!control) c.kill(all);
          Rig.sh("cd " + c.dir + " && rm -rf data-* && mv volumes/* .");
          c.up(all);
          Rig.sleep(8000);
          writing = false;
          Rig.sleep(2000);

          Ops.say(c.run("status"));
          if (!report("the member that ran throughout", member)) return false;
          member.close();
          c.stop(all);
          c.up(all);
          Rig.sleep(6000);
          return report("a new member, after every process has restarted", c.member());
        });
  }

  static void write(Table<Long> gold) {
    for (; writing; Rig.sleep(10)) {
      try {
        gold.update(
            "p" + ThreadLocalRandom.current().nextInt(KEYS), old -> old == null ? 1 : old + 1);
      } catch (RuntimeException expectedDuringTheOutage) {
      }
    }
  }

  static boolean report(String who, Leasehold member) {
    AsyncTable<Long> gold =
        member.table("gold", Codecs.int64()).withTimeout(Duration.ofSeconds(8)).async();
    List<CompletableFuture<String>> calls = new ArrayList<>();
    for (int i = 0; i < KEYS; i++)
      calls.add(gold.put("p" + i, 1L).handle((ok, e) -> e == null ? null : e.toString()));
    List<String> failed =
        calls.stream().map(CompletableFuture::join).filter(Objects::nonNull).toList();
    Ops.say(
        who
            + ": "
            + failed.size()
            + " of "
            + KEYS
            + " keys fail. "
            + failed.stream().findFirst().orElse(""));
    return !failed.isEmpty();
  }
}
