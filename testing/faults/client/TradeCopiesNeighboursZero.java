// A new build gives wands 3 charges by default, and so stores a 0 and leaves out a 3. An old build
// moves wands between players. A full wand that joins a spent one becomes spent, and a spent one
// that joins a full one becomes full. With "control", the receivers' bags are empty. It belongs in
// testing/faults/client.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.util.*;

public class TradeCopiesNeighboursZero {
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public static class OldWand {
    public int charges;
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public static class NewWand {
    public int charges = 3;
  }

  public static class OldPlayer {
    public List<OldWand> bag = new ArrayList<>();
  }

  public static class NewPlayer {
    public List<NewWand> bag = new ArrayList<>();

    List<Integer> charges() {
      return bag.stream().map(wand -> wand.charges).toList();
    }
  }

  static NewPlayer holding(List<Integer> charges) {
    NewPlayer player = new NewPlayer();
    for (int each : charges) {
      NewWand wand = new NewWand();
      wand.charges = each;
      player.bag.add(wand);
    }
    return player;
  }

  public static class OldBuild {
    public static void main(String[] args) throws Exception {
      Transfer<OldPlayer, OldPlayer, Void, Void> give =
          new Transfer<>(
              "give",
              1,
              Codecs.none(),
              Codecs.none(),
              (from, to, unused) -> {
                OldPlayer giver = from.get(), taker = to.get();
                taker.bag.add(giver.bag.remove(0));
                from.set(giver);
                to.set(taker);
                return null;
              });
      Leasehold member = Service.join();
      Table<OldPlayer> players = member.table("players", Codecs.json(OldPlayer.class));
      Service.serve(
          member, n -> member.transact(give, players.key("ada" + n), players.key("bob" + n), null));
    }
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          boolean fault = false;
          try (Leasehold member = Service.join();
              Service old = new Service(OldBuild.class)) {
            Table<NewPlayer> players = member.table("players", Codecs.json(NewPlayer.class));
            for (int given : new int[] {3, 0}) {
              List<Integer> bag = new ArrayList<>(args.length > 0 ? List.of() : List.of(3 - given));
              players.put("ada" + given, holding(List.of(given)));
              players.put("bob" + given, holding(bag));
              String outcome = old.ask("" + given);
              if (outcome.equals("null")) bag.add(given);
              List<Integer> got = players.get("bob" + given).charges();
              System.out.println("trade: " + outcome + "; Bob should have " + bag + ", has " + got);
              fault |= !got.equals(bag);
            }
          }
          return fault;
        });
  }
}
