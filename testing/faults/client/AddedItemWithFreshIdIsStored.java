// The old build's constructor gives a player with no sword a starter sword, which has a random id
// like every item. The new build lets swords be traded, and has stored Ada without one. By
// docs/values.md, elements that decoding adds "are never stored". The old build's deposit stores
// the sword, and another one after each trade. With "control" its id is fixed, and it is refused.
// Folder: client.
import dev.leasehold.*;
import java.util.*;

public class AddedItemWithFreshIdIsStored {
  static boolean control;

  public record OldPlayer(long gold, Map<UUID, String> items) {
    public OldPlayer {
      if (!items.containsValue("sword")) {
        items = new HashMap<>(items);
        items.put(control ? new UUID(7, 7) : UUID.randomUUID(), "sword");
      }
    }
  }

  public record NewPlayer(long gold, Map<UUID, String> items) {}

  public static class OldBuild {
    public static void main(String[] args) throws Exception {
      control = args.length > 0;
      Leasehold member = Service.join();
      Table<OldPlayer> players = member.table("player", Codecs.json(OldPlayer.class));
      Service.serve(member, key -> players.update(key, p -> new OldPlayer(p.gold + 5, p.items)));
    }
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Leasehold member = Service.join();
              Service old = new Service(OldBuild.class, args)) {
            Table<NewPlayer> players = member.table("player", Codecs.json(NewPlayer.class));
            players.put("ada", new NewPlayer(0, Map.of(UUID.randomUUID(), "potion")));
            System.out.println("the old build adds 5 gold: " + old.ask("ada"));
            System.out.println("the new build reads " + players.get("ada"));
            return players.get("ada").items.containsValue("sword");
          }
        });
  }
}
