import java.util.concurrent.*;

/**
 * The standby is stalled, and a deposit waits for it. An archiver with the same name connects,
 * acknowledges and leaves while the gateway's server processes are paused, which stands for their
 * not being scheduled. The deposit is acknowledged, and the promoted standby lacks it. With
 * "control" the archiver stays, and the deposit is not acknowledged.
 */
public class PassingSenderAcknowledges {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          Standbys pg = new Standbys(f, "ANY 1 (walreceiver)");
          pg.startGateway();
          Fleet.Member m = f.member("member");
          m.must("put ada 100");
          m.must("prefer ada");
          Rig.sleep(2000);
          String receiver = Fleet.sql(5433, "SELECT pid FROM pg_stat_wal_receiver");
          Rig.sh("kill -STOP " + receiver);
          Future<String> call =
              Executors.newSingleThreadExecutor().submit(() -> m.call("put ada 1000"));
          String written = "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
          Fleet.need(Fleet.within(3, () -> Fleet.sql(5432, written).equals("t")), "a commit waits");
          Rig.sleep(100);

          String theirs =
              Fleet.sql(
                  5432,
                  "SELECT string_agg(pid::text, ' ') FROM pg_stat_activity WHERE usename = 'plain'");
          Rig.sh("kill -STOP " + theirs);
          String end = Fleet.sql(5432, "SELECT pg_current_wal_flush_lsn()");
          Process archiver = pg.archiver("walreceiver");
          pg.awaitSenders(1, "flush_lsn >= '" + end + "'");
          if (!f.control) {
            archiver.destroyForcibly();
            pg.awaitSenders(1, "true");
          }
          Rig.sh("kill -CONT " + theirs);

          String deposit = call.get();
          Rig.sh("kill -QUIT " + pg.standby.process.pid() + "; kill -KILL " + receiver);
          pg.standby.process.waitFor();
          long stored = pg.failOver();
          Fleet.say("put(ada, 1000): " + deposit + ". The promoted standby has " + stored);
          return deposit.equals("done") && stored != 1000;
        });
  }
}
