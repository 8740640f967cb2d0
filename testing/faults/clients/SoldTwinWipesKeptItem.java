import dev.leasehold.*;
import java.util.*;

/**
 * A bag holds two swords, of which the second has 7 gems, a field that a new build has added. An
 * old client sees two equal swords, sells the first, and puts the bag back with If-Match. That is
 * acknowledged, and the sword that it kept has lost its gems. 0.12.0 refused it. It tests "A PUT
 * that leaves out a field is refused if the key has that field set, so an old client cannot wipe
 * what a new build has added" (http.md). In the control the item that is sold is a bow.
 */
public class SoldTwinWipesKeptItem {
  record Item(String name, int gems) {}

  record Bag(List<Item> items) {}

  public static void main(String[] args) throws Exception {
    if (args.length > 1) {
      Leasehold member = Leasehold.builder().coordinators(args[1]).start();
      member.table("bag", Codecs.json(Bag.class));
      Served.listen(member, args[2]);
      return;
    }
    Rig rig = new Rig(1, 1, 170).up();
    String token = Served.token(rig, "shop read:bag write:bag");
    Served http = new Served(rig, SoldTwinWipesKeptItem.class, 7480, "-Xmx512m");
    Table<Bag> bags = rig.member().table("bag", Codecs.json(Bag.class));
    Item sold = new Item(args.length == 1 ? "bow" : "sword", 0), kept = new Item("sword", 7);
    bags.put("ada", new Bag(List.of(sold, kept)));

    String path = "tables/bag/keys/ada", rest = Served.json("{'items':[{'name':'sword'}]}");
    Served.Reply read = http.call(token, "GET", path, null);
    Served.need(read.status() == 200, "the bag is read: " + read);
    Rig.say(
        "the old client's PUT: " + http.call(token, "PUT", path, rest, "If-Match", read.etag()));
    Rig.say("the key held " + read.body() + ", and holds " + bags.get("ada"));
    Served.verdict(!bags.get("ada").items().contains(kept), "the kept sword has lost its gems");
  }
}
