import dev.leasehold.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * A feed's handler throws, once, a Throwable that is neither an Exception nor an Error, as Kotlin's
 * `throw Throwable("...")` or a class that extends Throwable does. Its subscription never calls it
 * again, for any part. `feedFailed` stays 0, and `problems()` is empty. The control throws an
 * Exception.
 *
 * <p>Promise (docs/feed.md; P12): if the handler throws, the items come again after 0.1 to 10 s,
 * and the other parts go on.
 *
 * <p>Cause: HandlerThread.handle catches only Exception and Error, so `done` is never called, and
 * Delivery stays busy for good. Effect.of catches Throwable for procedures.
 */
public class ThrowableStopsConsumer {
  public static class Game {
    @SuppressWarnings("unchecked")
    static <T extends Throwable> void asKotlinWould(Throwable thrown) throws T {
      throw (T) thrown;
    }

    public static void main(String[] a) {
      Leasehold member = Leasehold.builder().coordinators(a[0]).start();
      Table<Long> gold = member.table("gold", Codecs.int64());
      gold.changes().keepFor(Duration.ofDays(1));
      Set<String> handled = new ConcurrentSkipListSet<>();
      AtomicBoolean failed = new AtomicBoolean();
      gold.changes()
          .consume(
              "billing",
              changes -> {
                if (!failed.getAndSet(true)) {
                  Game.<Exception>asKotlinWould(
                      a[1].equals("true") ? new Exception("down") : new Throwable("down"));
                }
                changes.forEach(change -> handled.add(change.key()));
              });
      Estate.serve(
          member,
          w -> {
            if (w[0].equals("put")) gold.put(w[1], 1L);
            return "handled %s, feedFailed %d, problems %s"
                .formatted(handled, member.stats().feedFailed(), member.problems());
          });
    }
  }

  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          e.upSmall();
          var game = e.instance("game", Game.class, "" + e.control);
          game.must("put ada");
          Rig.sleep(3000);
          game.must("put bo");
          boolean came = Estate.within(15, () -> game.call("state").contains("[ada, bo]"));
          return new Estate.Verdict(!came, "both changes within 15 s", game.call("state"));
        });
  }
}
