/**
 * The gateway declares standby_fsync, and so asks no standby.
 *
 * <p>The synchronous standby is down, and an archiver of the log has its name. A deposit is
 * acknowledged, and the standby lacks it when it is promoted. With "control" the archiver has a
 * name of its own, and the deposit is not acknowledged.
 */
public class UnaskedStandbyLacksWrite {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          Standbys pg = new Standbys(f, "walreceiver");
          f.gatewayOptions.add("--durable-without=standby_fsync");
          pg.startGateway();
          Fleet.Member m = f.member("member");
          m.must("put ada 100");
          pg.standby.stop("INT");
          pg.awaitSenders(0, "true");
          pg.archiver(f.control ? "archiver" : "walreceiver");
          pg.awaitSenders(1, "true");
          String deposit = m.retry(15, "put ada 1000");
          long stored = pg.failOver();
          Fleet.say("put(ada, 1000): " + deposit + ". The promoted standby has " + stored);
          return deposit.equals("done") && stored != 1000;
        });
  }
}
