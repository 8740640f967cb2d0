/**
 * A backup is restored. A backup of that cluster is restored in turn. Within a day the operator
 * goes back to the first backup. Versions are now far below those of the cluster before, so a
 * receiver that keeps each key's highest order() drops every new write of every key, for good. The
 * control restores the first backup all three times.
 *
 * <p>Promises: docs/feed.md, "or keep each key's highest order()"; versions jump past those that
 * callers have kept. A restore gives up P12 only "for the writes that are lost".
 *
 * <p>Cause: Restore.from adds the backup's age plus a day to the backup's own versions. So each
 * restore in a chain adds one more day, and an earlier backup of the chain lacks those days.
 */
public class OlderBackupLowersFeedOrder {
  static String play(Camp e, int round) throws Exception {
    var shop = e.instance("shop" + round, Shop.class);
    shop.must("keep");
    shop.must("consume");
    shop.must("put-all " + round);
    Camp.need(Camp.within(20, () -> shop.call("consumed " + round).equals("40")), "consumed");
    String orders = shop.call("orders " + round);
    Rig.say("an order: " + orders.split(" ")[0] + "; calls of missed(): " + shop.call("missed"));
    shop.close();
    return orders;
  }

  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          String first = e.dir + "/first.backup", second = e.dir + "/second.backup";
          e.upSmall();
          play(e, 1);
          e.operate("backup", first);
          e.restoreInto(6000, first);
          play(e, 2);
          e.operate("backup", second);
          e.restoreInto(6200, e.control ? first : second);
          String earlier = play(e, 3);
          e.restoreInto(6400, first);
          int dropped = Shop.dropped(earlier, play(e, 4));
          return new Camp.Verdict(
              dropped > 0, "the receiver takes all 40 new writes", "it drops " + dropped);
        });
  }
}
