// A player's items are a map from each item to its runes. The old build's constructor adds the
// starter sword, which has none. The new build lets it be traded, and has stored Ada without it. An
// empty list counts as padding, so the old build's deposit stores the sword. With "control" the
// starter sword has a rune, and it is refused.
import dev.leasehold.*;
import java.util.*;

public class AddedItemWithoutRunesIsStored {
  static boolean control;

  public record OldPlayer(long gold, Map<String, List<String>> items) {
    public OldPlayer {
      items = new HashMap<>(items);
      items.putIfAbsent("sword", control ? List.of("rust") : List.of());
    }
  }

  public record NewPlayer(long gold, Map<String, List<String>> items) {}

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
            players.put("ada", new NewPlayer(0, Map.of("axe", List.of("fire"))));
            System.out.println("the old build adds 5 gold: " + old.ask("ada"));
            System.out.println("the new build reads " + players.get("ada"));
            return players.get("ada").items.containsKey("sword");
          }
        });
  }
}
