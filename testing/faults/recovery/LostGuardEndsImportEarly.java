import dev.leasehold.*;
import dev.leasehold.store.Key;
import java.nio.file.*;
import java.util.*;
import java.util.stream.*;

/**
 * An import that replaces players' values is interrupted. One of two shards then loses its disks,
 * and is repaired with `trust-disk`. The operator runs the same import again. If the lost shard had
 * the import's guard key, the rerun says "Nothing was written: this file has been imported into
 * this table already", and never writes the remaining lines, not even on the healthy shard. It
 * exits with 3, but its advice (a new --name with --if-absent) leaves those keys at their old
 * values too, and exits with 0. In the control the other shard is lost, and the rerun writes the
 * remaining lines.
 *
 * <p>Promise: docs/data.md: "After an interruption, run the same command again, at any later time
 * ... It writes the lines that are missing". Only "lost keys" are excepted after trust-disk.
 *
 * <p>Cause: ImportCommand.run takes marks with no guard for a finished import (hasEnded). The marks
 * have copies, but the guard is one key on one shard. New in 0.11.0.
 */
public class LostGuardEndsImportEarly {
  static final int LINES = 60_000;

  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.up(new int[] {7400}, new int[] {7500}, new int[] {7600});
          Path file = e.dir.resolve("gold.jsonl");
          Files.write(
              file,
              IntStream.range(0, LINES)
                  .mapToObj(i -> "{\"key\":\"p" + i + "\",\"int64\":500}")
                  .toList());
          List<String> last = IntStream.range(LINES - 200, LINES).mapToObj(i -> "p" + i).toList();
          String guard;
          try (Leasehold m = Leasehold.builder().coordinators(e.coordinators).start()) {
            Table<Long> gold = m.table("gold", Codecs.int64());
            gold.putAll(last.stream().collect(Collectors.toMap(k -> k, k -> 1L)));
            Process run =
                e.command("import", "gold", file.toString())
                    .redirectOutput(e.dir.resolve("import.log").toFile())
                    .start();
            Table<byte[]> marks = m.table("leasehold.imports", Codecs.bytes());
            Camp.need(Camp.within(60, () -> marks.keys("", null, 10).items().size() > 3), "begun");
            run.destroyForcibly().waitFor();
            guard =
                marks.keys("", null, 1000).items().stream()
                    .filter(k -> k.split("/").length == 2)
                    .findAny()
                    .orElseThrow();
          }
          Rig.sleep(4000);
          int lost = new Key("leasehold.imports", guard).slot(2) ^ (e.control ? 1 : 0);
          e.loseDisks(7500 + 100 * lost);
          Rig.sleep(2000);
          e.operate("trust-disk", "--server", Camp.at(7500 + 100 * lost), "--accept-loss");

          List<String> healthy =
              last.stream().filter(k -> new Key("gold", k).slot(2) != lost).toList();
          Rig.say("the same import again: " + tail(e.cli("import", "gold", file.toString())));
          long done = imported(e, healthy);
          if (done < healthy.size() && e.args.contains("advice")) {
            Rig.say(tail(e.cli("import", "gold", file.toString(), "--name", "b", "--if-absent")));
            done = imported(e, healthy);
          }
          return new Camp.Verdict(
              done < healthy.size(),
              "the file's last " + healthy.size() + " lines for the healthy shard are written",
              done + " are");
        });
  }

  static String tail(Camp.Ran ran) {
    return ran.toString().replaceAll("\\d+ keys so far.\n", "");
  }

  static long imported(Camp e, List<String> keys) {
    try (Leasehold m = Leasehold.builder().coordinators(e.coordinators).start()) {
      return m.table("gold", Codecs.int64()).getAll(keys).values().stream()
          .filter(gold -> gold == 500)
          .count();
    }
  }
}
