// A hot bar is an empty subList of the bag. The put returns, and it reads back as a list of its
// own, so what is added to it does not reach the bag.
// With "control" the subList has an element, and the put is refused.
import dev.leasehold.*;
import java.util.*;

public class EmptyViewReadsBackSeparate {
  public static class Player {
    public List<String> bag = new ArrayList<>(List.of("sword")), hotBar;
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Leasehold member = Service.join()) {
            Table<Player> players = member.table("player", Codecs.json(Player.class));
            Player written = new Player();
            written.hotBar = written.bag.subList(0, args.length);
            try {
              players.put("ada", written);
            } catch (CodecException refused) {
              return false;
            }
            Player read = players.get("ada");
            written.hotBar.add("potion");
            read.hotBar.add("potion");
            System.out.println(
                "the bag as written holds " + written.bag + ", and as read back " + read.bag);
            return !written.bag.equals(read.bag);
          }
        });
  }
}
