/**
 * A shard and the coordinators lose their disks while a member runs. After the rebuild, trust-disk
 * must refuse "while a member runs". In the control the coordinators are not lost.
 */
public final class TrustDiskMissesMembersAfterRebuild {
  public static void main(String[] a) throws Exception {
    Site s = new Site();
    s.init(3, 1);
    s.member(Site.NEW);
    s.mustServe();
    s.destroy(s.shard(0));
    s.start(s.shard(0));
    if (a.length == 0) s.rebuild();
    Rig.sleep(10_000);
    String server = Rig.addr(s.shard(0).get(0));
    if (s.run("trust-disk --accept-loss --as-listed --server " + server).end(60) != 0)
      System.exit(0);
    Rig.say("The member that kept running serves: " + s.serves(30) + "; " + s.failure);
    System.exit(1);
  }
}
