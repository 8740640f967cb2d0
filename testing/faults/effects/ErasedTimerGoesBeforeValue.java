import dev.leasehold.*;
import java.util.*;

/**
 * An owner erases a key that has a timer, and just then another command there takes 40 ms. Another
 * process lists the key's timers until there is none. A later get at the owner often still returns
 * the erased value. The control cancels the timer and deletes the value in a command.
 *
 * <p>Promise (docs/timers.md): once listings "show that a timer has come or gone, a get shows the
 * write that did it".
 *
 * <p>Cause: Committer.send stops showing the old value only if Batch.changesTimers, which does not
 * count an erasure. The store deletes an erased key's timers by itself.
 */
public class ErasedTimerGoesBeforeValue {
  public static class Game {
    static final Command<Long, Void, Void> THINK =
        new Command<>(
            "think",
            1,
            Codecs.none(),
            Codecs.none(),
            (cell, none) -> {
              Rig.sleep(40);
              return null;
            });
    static final Command<Long, Void, Void> CLOSE =
        new Command<>(
            "close",
            1,
            Codecs.none(),
            Codecs.none(),
            (lot, none) -> {
              lot.cancel("close");
              lot.set(null);
              return null;
            });
    static final Command<Long, Void, Void> OPEN =
        new Command<>(
            "open",
            1,
            Codecs.none(),
            Codecs.none(),
            (lot, none) -> {
              lot.set(1L);
              lot.schedule("close", lot.now().plusSeconds(3600), CLOSE, null);
              return null;
            });

    public static void main(String[] a) {
      Leasehold member =
          Leasehold.builder()
              .coordinators(a[0])
              .register(THINK, OPEN, CLOSE)
              .movePolicy(MovePolicy.NEVER_MOVE)
              .start();
      Table<Long> lots = member.table("lot", Codecs.int64());
      Estate.serve(
          member,
          w -> {
            switch (w[0]) {
              case "prefer" -> lots.prefer(w[1]);
              case "open" -> lots.apply(w[1], OPEN, null);
              case "erase", "close" -> {
                if (w[0].equals("erase")) lots.async().erase("sword");
                else lots.async().apply("sword", CLOSE, null);
                java.util.concurrent.locks.LockSupport.parkNanos(new Random().nextInt(1_500_000));
                lots.async().apply("other", THINK, null);
              }
              case "await" -> {
                while (!member.timers().of("lot", "sword", null, 10).items().isEmpty())
                  Rig.sleep(1);
              }
              default -> {
                return String.valueOf(lots.get("sword"));
              }
            }
            return "done";
          });
    }
  }

  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          e.upSmall();
          var owner = e.instance("owner", Game.class);
          var reader = e.instance("reader", Game.class);
          for (String key : List.of("sword", "other")) {
            owner.must("open " + key);
            owner.must("prefer " + key);
          }
          int stale = 0, tries = 150;
          for (int i = 0; i < tries; i++) {
            Estate.need(owner.call("open sword").equals("done"), "a lot");
            owner.call(e.control ? "close" : "erase");
            Estate.need(reader.call("await").equals("done"), "the timer's end");
            if (owner.call("get").equals("1")) stale++;
            Rig.sleep(60);
          }
          return new Estate.Verdict(
              stale > 0,
              "once the timer is listed no more, the value is gone too",
              "a later get still had it in " + stale + " of " + tries + " tries");
        });
  }
}
