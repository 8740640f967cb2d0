// Items gain a level, which players already have. Once the old build has read one such item, its
// procedure that raises any player's own level is refused. With "control", it has not read that
// item.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.time.*;
import java.util.*;

public class MissedFieldStopsItsNamesake {
  public static class New {
    record Item(String kind, long level) {}

    record Player(long level, Item item) {}

    static final Command<Player, Void, Long> LEVEL_UP =
        new Command<>(
            "level-up",
            1,
            Codecs.none(),
            Codecs.int64(),
            (cell, none) -> {
              cell.set(new Player(cell.get().level + 1, cell.get().item));
              return cell.get().level;
            });

    public static void main(String[] args) throws Exception {
      Leasehold member = Service.join(LEVEL_UP);
      Table<Player> players = member.table("player", Codecs.json(Player.class));
      players.put("ada", new Player(1, new Item("axe", 5)));
      players.put("bob", new Player(1, new Item("axe", 0)));
      Service.serve(member, line -> line);
    }
  }

  record Item(String kind) {}

  record Player(long level, Item item) {}

  static final Command<Player, Void, Long> LEVEL_UP =
      new Command<>(
          "level-up",
          1,
          Codecs.none(),
          Codecs.int64(),
          (cell, none) -> {
            cell.set(new Player(cell.get().level + 1, cell.get().item));
            return cell.get().level;
          });

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Service newer = new Service(New.class);
              Leasehold member = Service.join(LEVEL_UP)) {
            Table<Player> players = member.table("player", Codecs.json(Player.class));
            players.get(args.length == 0 ? "ada" : "bob");
            String bob = Service.outcome(() -> players.apply("bob", LEVEL_UP, null));
            String ada = Service.outcome(() -> players.apply("ada", LEVEL_UP, null));
            System.out.println("bob: " + bob + ", ada: " + ada);
            return !bob.equals("2") || !ada.equals("2");
          }
        });
  }
}
