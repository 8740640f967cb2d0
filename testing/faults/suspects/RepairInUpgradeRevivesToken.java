import dev.leasehold.*;

/**
 * An upgrade from 0.12.0 has not ended. A token is withdrawn, and its shard then goes on from an
 * older disk with trust-disk. Only members of this build start afterwards, and they take the
 * withdrawn secret until the cluster's level rises. It tests "After a restore, every token gets 401
 * until you run tokens confirm. The same follows trust-disk" (http.md). In the control no member of
 * 0.12.0 has run.
 */
public class RepairInUpgradeRevivesToken {
  public static class Old {
    public static void main(String[] args) throws Exception {
      Leasehold.builder().coordinators(args[0]).start();
      System.out.println("serving");
      Thread.currentThread().join();
    }
  }

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          String classPath = Web.classPath();
          String old = Rig.CP.split(":")[0] + ":" + System.getenv("JARS_0_12_0");
          Process last = site.service(Old.class, control ? Rig.CP : old);
          String leaked = Web.addToken(site, "leaked write:gold");
          TrustDiskRevivesWithdrawnToken.copyDisk(site);
          site.must("tokens", "withdraw", "leaked");
          last.destroyForcibly().waitFor();
          Rig.sleep(4000);

          site.kill(1);
          Rig.sh("cd " + site.dir + " && rm -r d1 && mv older d1");
          site.launch(1);
          Rig.sleep(10_000);
          Rig.say(site.must("trust-disk", "--server", Rig.addr(1), "--accept-loss"));
          site.await(1);
          site.service(RestoreRevivesWithdrawnToken.Service.class, classPath);
          Rig.say(site.must("tokens", "list"));
          int status = RestoreRevivesWithdrawnToken.put(leaked);
          Rig.say("a PUT with the withdrawn token gets " + status);
          Site.expect(status == 204 || status == 401, "the member serves");
          return status == 204;
        });
  }
}
