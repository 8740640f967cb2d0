import dev.leasehold.*;
import dev.leasehold.postgres.*;
import java.time.*;

/**
 * Just after keepFor has returned, list() through a gateway of 0.8.0 says that the table keeps no
 * history. The control has a new gateway.
 */
class OldGatewayDeniesHistory {
  public static void main(String[] a) {
    Fleet.run(
        () -> {
          String url = Fleet.postgres(1).url();
          Fleet f = new Fleet(1);
          if (a.length > 0) f.up(0, url);
          else OldRelease.gateway(f, 0, System.getenv("JARS_0_8_0"), url);
          Table<Long> t =
              Leasehold.builder()
                  .coordinators(Fleet.COORDINATOR)
                  .start()
                  .table("t", Codecs.int64());
          Leasehold direct =
              Leasehold.builder()
                  .coordinators(Fleet.COORDINATOR)
                  .store(PostgresStore.at(url))
                  .start();
          t.put("k", 1L);
          Rig.pump(1L << 40, 1, 2, i -> t.async().put("other", i));
          direct.table("t", Codecs.int64()).history().keepFor(Duration.ofDays(1));
          try {
            Rig.say("" + t.history().list("k", null, 9));
          } catch (RuntimeException e) {
            Rig.say("" + e);
            return e instanceof IllegalStateException;
          }
          return false;
        });
  }
}
