// The cluster moves from shard 0 to a new shard 1. Its coordinator is then rebuilt with the cluster
// file from before. It learns the map
// from shard 1, as it should, but admits no member, and logs no reason. The control uses the
// current file. It belongs in testing/faults/operator.
import dev.leasehold.*;
import java.nio.file.*;
import java.time.Duration;

public class RebuildWithOldFileAdmitsNobody {
  public static void main(String[] args) {
    Ops.main(
        args,
        control -> {
          String coordinator = Ops.at(0), first = Ops.at(1), second = Ops.at(2);
          Ops c = new Ops(coordinator, first).up();
          try (Leasehold m = c.member()) {
            m.table("gold", Codecs.int64()).put("p", 7L);
          }
          String old = Files.readString(c.file);
          Ops.Running grow = c.begin("add-shard", second);
          Ops.need(grow.says("Start each", 60), grow.out());
          c.up(second);
          Ops.need(grow.await().code() == 0, grow.out());
          c.must("remove-shard", "0");
          c.stop(first);

          c.kill(coordinator);
          c.wipe(coordinator);
          if (!control) Files.writeString(c.file, old);
          c.must("rebuild-coordinator");
          c.up(coordinator);
          try (Leasehold m =
              Leasehold.builder()
                  .coordinators(coordinator)
                  .startTimeout(Duration.ofSeconds(25))
                  .start()) {
            Ops.need(m.table("gold", Codecs.int64()).get("p") == 7, "the value is wrong");
            return false;
          } catch (IllegalStateException e) {
            Ops.say(e + "\n" + c.servers.get(coordinator).out());
            return true;
          }
        });
  }
}
