// A new field's default is a HashSet. A result in which it is unset is not sorted as the table's
// values are, so the old build cannot get it. With "control", the set has one element.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.time.*;
import java.util.*;

public class UnsetHashSetHidesResult {
  public static class Canary {
    static class Player {
      public long gold = 7;
      public Set<String> emotes = new HashSet<>(List.of("wave", "bow", "dance", "cheer", "sit"));
    }

    static long earn(Table<Player> players, String id) {
      Command<Player, Void, Player> earn =
          new Command<>(
              "earn",
              1,
              Codecs.none(),
              Codecs.json(Player.class),
              (cell, none) -> {
                cell.set(new Player());
                return new Player();
              });
      return players.apply("ada", earn, null, RequestId.parse(id)).gold;
    }

    public static void main(String[] args) throws Exception {
      Leasehold member = Service.join();
      Service.serve(member, id -> earn(member.table("player", Codecs.json(Player.class)), id));
    }
  }

  public static class Control {
    static class Player {
      public long gold = 7;
      public Set<String> emotes = new HashSet<>(List.of("wave"));
    }

    static long earn(Table<Player> players, String id) {
      Command<Player, Void, Player> earn =
          new Command<>(
              "earn",
              1,
              Codecs.none(),
              Codecs.json(Player.class),
              (cell, none) -> {
                cell.set(new Player());
                return new Player();
              });
      return players.apply("ada", earn, null, RequestId.parse(id)).gold;
    }

    public static void main(String[] args) throws Exception {
      Leasehold member = Service.join();
      Service.serve(member, id -> earn(member.table("player", Codecs.json(Player.class)), id));
    }
  }

  static class Player {
    public long gold = 7;
  }

  static long earn(Table<Player> players, String id) {
    Command<Player, Void, Player> earn =
        new Command<>(
            "earn",
            1,
            Codecs.none(),
            Codecs.json(Player.class),
            (cell, none) -> {
              cell.set(new Player());
              return new Player();
            });
    return players.apply("ada", earn, null, RequestId.parse(id)).gold;
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Leasehold member = Service.join();
              Service canary = new Service(args.length == 0 ? Canary.class : Control.class)) {
            Table<Player> players = member.table("player", Codecs.json(Player.class));
            String id = RequestId.of("order-1", Instant.now()).toString();
            long first = Long.parseLong(canary.ask(id));
            String retry = Service.outcome(() -> earn(players, id));
            System.out.println("the canary got " + first + ", and the old build " + retry);
            return !retry.equals("7");
          }
        });
  }
}
