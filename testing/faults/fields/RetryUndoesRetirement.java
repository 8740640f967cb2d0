// In a rollback an old member's procedure returns a value in part. The field is retired, and the
// member writes again. Then that request is retried, and gets its first result, which stops the
// member's writes once more although no key has the field. With "control" there is no retry.
import dev.leasehold.*;
import java.time.*;

public class RetryUndoesRetirement {
  public record Old(long gold) {}

  public record New(long gold, long fame) {}

  public static void main(String[] args) {
    Build.check(
        rig -> {
          new Build(Old.class).close();
          new Build(New.class).ask("put ada {'gold':1,'fame':5}");
          Build old = new Build(Old.class);
          String request = "edit ada {'gold':2} #" + RequestId.of("edit", Instant.now());
          old.ask(request);
          Build.retire(rig, "player", "$.fame");
          old.ask("put bea {'gold':1}");
          if (args.length == 0) old.ask(request);
          Rig.sleep(3000);
          return old.fails("put bea {'gold':2}");
        });
  }
}
