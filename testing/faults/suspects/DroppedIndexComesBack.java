import dev.leasehold.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/**
 * A tool drops an index that knows no types, as one of 0.12.0 does not, while a member asks its
 * first query of it. The drop returns, nobody calls create, and the index exists again: the member
 * had listed it, and then has its typed definition built. It is a race of some milliseconds, so the
 * program tries up to 300 tables. It tests Index.drop. In the control the query ends before the
 * drop.
 */
public class DroppedIndexComesBack {
  record Lot(long price) {}

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(2);
          Leasehold tool = site.member(), game = site.member();
          for (int i = 0; i < 300 && Rig.now() < 55_000; i++) {
            Table<byte[]> raw = tool.table("lot" + i, Codecs.raw());
            raw.index("price").create();
            Index<Lot> byPrice = game.table("lot" + i, Codecs.json(Lot.class)).index("price");
            CompletableFuture<Void> query =
                CompletableFuture.runAsync(
                    () -> {
                      LockSupport.parkNanos(ThreadLocalRandom.current().nextInt(6_000_000));
                      Site.failureOf(() -> byPrice.keys(null, 1));
                    });
            if (control) {
              query.join();
              Rig.sleep(60);
            }
            raw.index("price").drop();
            query.join();
            Rig.sleep(60);
            if (!raw.indexes().isEmpty()) {
              Rig.sleep(3000);
              Rig.say("3 s after drop " + (i + 1) + ", the table has " + raw.indexes());
              if (!raw.indexes().isEmpty()) return true;
            }
          }
          return false;
        });
  }
}
