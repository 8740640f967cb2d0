import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * A shard goes on from an old disk, or with "empty" from none, so its keys' versions go back. An
 * erase of such a key then succeeds, and leaves its transactions' arguments on the other shard.
 * "control" only restarts the shard.
 */
public class EraseMissesArgumentsAfterTrustDisk {
  static final int KEYS = 20;
  static final Transfer<String, String, String, Boolean> SHIP =
      new Transfer<>(
          "ship",
          1,
          Codecs.string(),
          Codecs.bool(),
          (account, shop, address) -> {
            account.set("ordered");
            shop.set("sold");
            return true;
          });

  static Leasehold member() {
    return Leasehold.builder().coordinators(Rig.addr(0)).timeout(Duration.ofSeconds(15)).start();
  }

  public static void main(String[] args) throws Exception {
    List<String> words = List.of(args);
    Site site = new Site();
    site.init(1, 2);
    List<Integer> shard = site.shard(1);
    try (Leasehold member = member()) {
      Table<String> table = member.table("t", Codecs.string());
      table.history().keepFor(Duration.ofDays(30));
      site.kill(shard);
      site.folders(shard, "cp -a @ @.old");
      site.start(shard);
      site.ready();
      for (int i = 0; i < 5 * KEYS; i++) {
        member.transact(
            SHIP, table.key("ada" + i % KEYS), table.key("shop" + i % KEYS), "12 Main Street");
      }
      Rig.sleep(2000);
    }
    site.kill(shard);
    if (!words.contains("control")) {
      site.folders(shard, words.contains("empty") ? "rm -r @" : "rm -r @; mv @.old @");
    }
    site.start(shard);
    if (!words.contains("control")) {
      Rig.sleep(10_000);
      site.must("trust-disk --accept-loss --server " + Site.list(shard));
    }
    site.ready();

    Table<String> table = member().table("t", Codecs.string());
    table.history().keepFor(Duration.ofDays(30));
    int left = 0;
    for (int i = 0; i < KEYS; i++) {
      table.erase("ada" + i);
      for (var entry : table.history().list("shop" + i, null, 100).entries()) {
        if (entry.argument() != null) left++;
      }
    }
    Rig.say(left + " arguments of erased keys' transactions are left");
    System.exit(left > 0 ? 1 : 0);
  }
}
