// An argument's class comes from a shared module, and has a static helper that returns a
// List<Row>. Row is of a dependency that this service leaves out, and the helper is never called.
// Every call under a caller's id throws TypeNotPresentException; calls without one work.
// New in 0.11.0. With "control" Row is there.
//
// Promise: the changelog's "This release only fixes bugs"; values.md lists what is refused, and
// how.
// Cause: AdjustedFields.adjustedBy calls getGenericReturnType on each static method. Its caller
// catches LinkageError for absent classes, but this one is a RuntimeException.
import java.util.*;

public class AbsentClassFailsCallsWithIds {
  static final String GAME =
      """
      public class Game {
        static class Row {}
        record Order(int count) {
          static List<Row> toRows(Order order) { return List.of(); }
        }
        static final Command<Long, Order, Long> BUY =
            new Command<>("buy", 1, Codecs.json(Order.class), Codecs.int64(), (swords, order) -> {
              swords.set((swords.get() == null ? 0 : swords.get()) + order.count());
              return swords.get();
            });
        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(BUY);
          Table<Long> swords = member.table("swords", Codecs.int64());
          Edition.serve(member, words -> words[0].equals("plain")
              ? swords.apply("ada", BUY, new Order(1))
              : swords.apply("ada", BUY, new Order(1), RequestId.of(words[0], Instant.now())));
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          Edition build = new Edition(GAME);
          if (!control)
            Rig.sh("rm " + System.getProperty("java.io.tmpdir") + "/build*/'Game$Row.class'");
          var service = build.start("service");
          service.require("plain", "1");
          String answer = service.ask("order-1");
          return Edition.verdict(!answer.equals("ok 2"), "2", answer);
        });
  }
}
