import java.util.*;

/**
 * add-shard is stopped once it has listed a shard, whose servers begin and get no key. They then
 * start on new volumes. For an empty shard "that is listed, but was never added" the manual says to
 * run add-shard. In the control they keep their folders.
 */
public final class NeverAddedShardCannotBeAdded {
  public static void main(String[] a) throws Exception {
    Site s = new Site();
    s.init(3, 1);
    List<Integer> hosts = s.fresh(3);
    Site.Run first = s.run("add-shard " + Site.list(hosts));
    while (!java.nio.file.Files.readString(first.out()).contains("Waiting for shard"))
      Rig.sleep(100);
    first.end(0);
    s.start(hosts);
    s.ready();
    Rig.sleep(2000);
    s.kill(hosts);
    if (a.length == 0) s.destroy(hosts);
    s.start(hosts);
    boolean added = s.run(first.words()).end(60) == 0;
    if (!added) s.show();
    System.exit(added ? 0 : 1);
  }
}
