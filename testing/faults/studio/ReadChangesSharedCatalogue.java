// Kinds of items are immutable objects of a static catalogue, and a @JsonCreator looks one up by
// its id. A deploy raises a potion's price from 5 to 9. Once the new build has read a player who
// got a potion before the deploy, the catalogue's own potion costs 5 again, for everybody, and a
// value that was written with 9 reads as 5. With "control", that player has an elixir instead.
//
// Promise: P8, and docs/values.md: state never comes from outside the value, and the codec sees to
// that. No read may change another key's value, or the program's constants.
// Cause: Assembly.create takes what a factory returns for a fresh object, and sets its final
// fields.
import java.util.*;

public class ReadChangesSharedCatalogue {
  static final String GAME =
      """
      public class Game {
        static final class Kind {
          static final Kind POTION = new Kind("potion", %d), ELIXIR = new Kind("elixir", 50);
          static final Map<String, Kind> BY_ID = Map.of("potion", POTION, "elixir", ELIXIR);
          private final String id;
          private final int price;

          private Kind(String id, int price) { this.id = id; this.price = price; }
          @JsonCreator static Kind of(@JsonProperty("id") String id) { return BY_ID.get(id); }
          public String getId() { return id; }
          public int getPrice() { return price; }
        }
        record Player(int gold, Kind hand) {}

        public static void main(String[] args) throws Exception {
          Leasehold member = GameBuild.join();
          GameBuild.serve(member, words -> {
            Table<Player> players = member.table("player", Codecs.json(Player.class));
            Kind kind = Kind.of(words[0]);
            players.prefer(words[1]);
            if (kind != null) players.put(words[1], new Player(100 - kind.getPrice(), kind));
            Player player = players.get(words[1]);
            return "gold " + player.gold() + ", price " + player.hand().getPrice();
          });
        }
      }
      """;

  public static void main(String[] args) {
    GameBuild.check(
        rig -> {
          var old = new GameBuild(GAME.formatted(5)).start("old");
          String ada = old.ask(List.of(args).contains("control") ? "elixir ada" : "potion ada");
          if (ada.startsWith("CodecException")) return false;
          old.stop();
          var next = new GameBuild(GAME.formatted(9)).start("new");
          String right = "ok gold 91, price 9";
          next.require("potion bo", right);
          next.ask("get ada");
          String bo = next.ask("get bo");
          String cy = next.ask("potion cy");
          System.out.printf(
              "expected \"%s\" for bo and cy, got \"%s\" and \"%s\"%n", right, bo, cy);
          return !bo.equals(right) || !cy.equals(right);
        });
  }
}
