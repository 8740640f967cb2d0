import java.nio.file.*;
import java.util.stream.*;

/**
 * Players are imported, and the game then writes all of them. One of two shards loses its disks,
 * and is repaired with `trust-disk`. To get the lost players back, the operator runs the same
 * import again. It exits with 0, but overwrites confirmed writes on the healthy shard, and calls
 * lines done whose keys are absent. In the control the shard restarts on its own folder.
 *
 * <p>Promises: docs/data.md: a rerun "at any later time" "writes the lines that are missing and no
 * others, so it undoes nothing that the game has done since". trust-disk costs only "the writes
 * that no remaining disk holds".
 *
 * <p>Cause: each of ImportLane's 128 marks is a key on any shard, whatever the shards of its lines.
 * A missing mark counts as a lane that never began, also beside other lanes' marks of a finished
 * import.
 */
public class ImportRerunUndoesHealthyWrites {
  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.up(new int[] {7400}, new int[] {7500}, new int[] {7600});
          Path file = e.dir.resolve("gold.jsonl");
          Files.write(
              file,
              IntStream.range(0, Shop.PLAYERS)
                  .mapToObj(i -> "{\"key\":\"p" + i + "\",\"int64\":1}")
                  .toList());
          e.operate("import", "gold", file.toString());
          var before = e.instance("before", Shop.class);
          before.must("put-all 500");
          before.close();

          if (e.control) {
            e.kill(7600);
            e.start(7600);
            Camp.need(e.ready(7600), "the shard serves");
          } else {
            e.loseDisks(7600);
            Rig.sleep(2000);
            e.operate("trust-disk", "--server", Camp.at(7600), "--accept-loss");
          }
          var after = e.instance("after", Shop.class);
          String kept = after.must("stored 500");
          Rig.say("import again: " + e.cli("import", "gold", file.toString()));
          String left = after.must("stored 500");
          return new Camp.Verdict(
              !left.equals(kept),
              kept + " players keep their 500 gold",
              "%s do, and %s of 40 have the file's value".formatted(left, after.must("stored 1")));
        });
  }
}
