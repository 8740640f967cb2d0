import dev.leasehold.*;

/**
 * A cluster on PostgreSQL has run, and its gateway still does. The coordinator comes back on an
 * empty volume. `begin --without-ticket` should refuse, and name the two remedies. It prints
 * "Done", and begins a second coordinator of generation 1, under which no call works.
 *
 * <p>Promise: G5 (it waits for every server, and refuses if any has seen the cluster run).
 *
 * <p>Cause: BeginCommand and ServerSurvey ask ClusterFile.servers(), which leaves the gateways out.
 *
 * <p>The control has a shard in the gateway's place.
 */
public class BeginIgnoresGateways {
  public static void main(String[] args) {
    PgSite.run(
        args.length > 0 ? BeginIgnoresGateways::withShard : BeginIgnoresGateways::withGateway);
  }

  static boolean withGateway() throws Exception {
    PgSite site = new PgSite(Rig.CP, 1);
    site.createPostgres(0);
    site.startGateway(0, PgSite.url("postgres", 0));
    Table<String> gold = PgSite.member().table("gold", Codecs.string());
    gold.put("ada", "500");
    site.coordinator.destroyForcibly().waitFor();
    PgSite.must("mv %s/data %1$s/unmounted".formatted(site.dir));
    Site.java(
            Rig.CP,
            "dev.leasehold.server.Main",
            "server",
            "--config",
            site.dir + "/c.properties",
            "--listen",
            PgSite.COORDINATOR,
            "--data",
            site.dir + "/data")
        .redirectErrorStream(true)
        .redirectOutput(site.dir.resolve("empty.log").toFile())
        .start();
    String said = site.cli("begin", "--without-ticket");
    Rig.say(said);
    Rig.say("status: " + site.cli("status"));
    return said.contains("Done");
  }

  static boolean withShard() throws Exception {
    Site site = new Site().up(7400, 1, 1);
    site.member().table("gold", Codecs.string()).put("ada", "500");
    site.kill(7400);
    PgSite.must("mv %s %s/unmounted".formatted(site.data(7400), site.dir));
    site.start(7400);
    Site.Ran said = site.cli("begin", "--without-ticket");
    Site.say(said);
    return said.text().contains("Done");
  }
}
