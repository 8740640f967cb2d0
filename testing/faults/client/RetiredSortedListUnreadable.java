// A new build sorts a bag as it decodes it, and lists the bag in
// @Retired, as values.md says. It cannot read a bag that the old build has stored in another order.
// With "control" the stored bag is in order already.
import dev.leasehold.*;
import java.util.*;

public class RetiredSortedListUnreadable {
  public record Item(String name, int price) {}

  public record OldPlayer(List<Item> bag) {}

  @Retired("bag")
  public record NewPlayer(List<Item> bag) {
    public NewPlayer {
      bag = bag.stream().sorted(Comparator.comparing(Item::price)).toList();
    }
  }

  public static class NewBuild {
    public static void main(String[] args) throws Exception {
      Leasehold member = Service.join();
      Service.serve(member, member.table("players", Codecs.json(NewPlayer.class))::get);
    }
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Leasehold member = Service.join();
              Service newer = new Service(NewBuild.class)) {
            List<Item> bag = List.of(new Item("axe", 5), new Item("bow", args.length > 0 ? 9 : 1));
            member.table("players", Codecs.json(OldPlayer.class)).put("ada", new OldPlayer(bag));
            String read = newer.ask("ada");
            System.out.println("the new build reads: " + read);
            return read.startsWith("CodecException");
          }
        });
  }
}
