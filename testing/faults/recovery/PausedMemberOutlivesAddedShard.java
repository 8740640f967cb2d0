import dev.leasehold.store.Key;
import java.util.stream.IntStream;

/**
 * A member is paused while a shard is added, gets the member's key and loses its disks, and while
 * `trust-disk --accept-loss` runs. It then goes on, and reads that key as absent. In the control no
 * disk is lost, and it must read its value.
 *
 * <p>Promise: docs/internals/replication.md, such a member "ends itself when it next hears that
 * shard or joins".
 *
 * <p>Cause: the member compared only the histories of shards that it had met before.
 */
public class PausedMemberOutlivesAddedShard {
  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.upSmall();
          String key =
              IntStream.range(0, 100)
                  .mapToObj(i -> "p" + i)
                  .filter(name -> new Key("gold", name).slot(2) == 1)
                  .findFirst()
                  .orElseThrow();
          var game = e.instance("game", Shop.class);
          game.must("put " + key + " 500");
          Rig.sh("kill -STOP " + game.process.pid());
          Process add =
              e.command("add-shard", Camp.at(7600))
                  .redirectOutput(e.dir.resolve("add.log").toFile())
                  .start();
          Camp.need(
              Camp.within(60, () -> java.nio.file.Files.readString(e.config).contains(":7600")),
              "the edit");
          e.start(7600);
          Camp.need(add.waitFor() == 0, "add-shard");
          if (!e.control) e.loseDisks(7600);
          Rig.sleep(5000);
          if (!e.control) e.operate("trust-disk", "--server", Camp.at(7600), "--accept-loss");
          Rig.sh("kill -CONT " + game.process.pid());
          String[] read = {""};
          Camp.within(
              60,
              () -> {
                read[0] = game.call("get " + key);
                return !read[0].startsWith("!") || read[0].contains("trust-disk");
              });
          boolean refused = read[0].contains("trust-disk");
          String expected = e.control ? "500" : "a refusal that names the repair";
          return new Camp.Verdict(e.control ? !read[0].equals("500") : !refused, expected, read[0]);
        });
  }
}
