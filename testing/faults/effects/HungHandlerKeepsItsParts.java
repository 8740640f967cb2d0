import dev.leasehold.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * Two instances share a consumer, and the handler of one never returns. That one keeps its parts,
 * so their changes reach nobody. In the control it is killed.
 *
 * <p>Promise (P12): a consumer gets every committed item.
 *
 * <p>Cause: a part is handed over only once its handler has finished with it.
 */
public class HungHandlerKeepsItsParts {
  public static class Game {
    public static void main(String[] a) {
      Leasehold member = Leasehold.builder().coordinators(a[0]).start();
      Table<Long> gold = member.table("gold", Codecs.int64());
      Set<String> handled = ConcurrentHashMap.newKeySet();
      gold.changes()
          .consume(
              "billing",
              changes -> {
                changes.forEach(change -> handled.add(change.key()));
                if (a[1].equals("hangs")) new Semaphore(0).acquireUninterruptibly();
              });
      Estate.serve(
          member,
          w -> {
            if (w[0].equals("put")) for (int i = 0; i < 100; i++) gold.put("player-" + i, 1L);
            return handled.size();
          });
    }
  }

  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          e.upSmall();
          e.operate("keep-changes", "gold", "1d");
          var hung = e.instance("hung", Game.class, "hangs");
          hung.must("put");
          Estate.need(Estate.within(30, () -> !hung.call("count").equals("0")), "the handler runs");
          var healthy = e.instance("healthy", Game.class, "returns");
          if (e.control) hung.process.destroyForcibly();
          boolean came = Estate.within(40, () -> healthy.call("count").equals("100"));
          return new Estate.Verdict(!came, "100 keys' changes within 40 s", healthy.call("count"));
        });
  }
}
