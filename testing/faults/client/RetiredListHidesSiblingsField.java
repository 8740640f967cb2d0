// A bag drops empty potions as it is decoded, and so is listed in
// @Retired. A new build gives blades a "level", which potions have already. An old build adds gold.
// It is not refused, and the blade's level is gone. With "control" no potion has run out.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.util.*;

public class RetiredListHidesSiblingsField {
  public static class Old {
    public sealed interface Ware {}

    public record Blade(int edge) implements Ware {}

    public record Potion(int sips, int level) implements Ware {}

    @Retired("bag")
    public record Player(long gold, List<Ware> bag) {
      public Player {
        bag = bag.stream().filter(w -> !(w instanceof Potion p && p.sips == 0)).toList();
      }
    }

    public static void main(String[] args) throws Exception {
      Leasehold member = Service.join();
      Table<Player> players = member.table("players", Codecs.json(Player.class));
      Service.serve(member, key -> players.update(key, p -> new Player(p.gold + 1, p.bag)));
    }
  }

  public sealed interface Ware {}

  public record Blade(int edge, int level) implements Ware {}

  public record Potion(int sips, int level) implements Ware {}

  public record Player(long gold, List<Ware> bag) {}

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Leasehold member = Service.join();
              Service old = new Service(Old.class)) {
            Table<Player> players = member.table("players", Codecs.json(Player.class));
            Blade blade = new Blade(3, 9);
            players.put("ada", new Player(100, List.of(blade, new Potion(args.length, 1))));
            System.out.println("the old build adds gold: " + old.ask("ada"));
            Ware read = players.get("ada").bag.get(0);
            System.out.println("wrote " + blade + ", reads " + read);
            return !read.equals(blade);
          }
        });
  }
}
