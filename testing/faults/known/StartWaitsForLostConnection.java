/**
 * The standby reconnects while the primary still lists its lost connection: that sender is paused.
 * A gateway that starts now counts two standbys, and serves only once the lost connection has
 * ended. With "control" the primary hears of the loss at once.
 */
public class StartWaitsForLostConnection {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          Standbys pg = new Standbys(f, "ANY 1 (walreceiver)");
          String lost = Fleet.sql(5432, "SELECT pid FROM pg_stat_replication");
          if (!f.control) Rig.sh("kill -STOP " + lost);
          Rig.sh("kill " + Fleet.sql(5433, "SELECT pid FROM pg_stat_wal_receiver"));
          pg.awaitSenders(1, "state = 'streaming' AND pid <> " + lost);
          pg.startGateway();
          if (f.ready(20, 7500)) return false;
          Fleet.need(f.log(7500).contains("1 of 2 standbys"), "the gateway's reason");
          Rig.sh("kill -CONT " + lost);
          Fleet.need(f.ready(30, 7500), "a start once the lost connection has ended");
          Fleet.say("the gateway waited for as long as the lost connection was listed");
          return true;
        });
  }
}
