// A new build turns an EnumSet of spells into a list, so that players can choose their order. An
// old build adds gold. It is not refused, and the player's order is gone. With "control", the old
// build declares a plain Set, which keeps the order.
import dev.leasehold.*;
import java.util.*;

public class OldSetReordersNewList {
  public enum Spell {
    FIRE,
    ICE,
    HEAL
  }

  public record OldPlayer(long gold, EnumSet<Spell> spells) {}

  public record PlainPlayer(long gold, Set<Spell> spells) {}

  public record NewPlayer(long gold, List<Spell> spells) {}

  public static class OldBuild {
    public static void main(String[] args) throws Exception {
      Leasehold member = Service.join();
      Service.serve(
          member,
          key ->
              args.length > 0
                  ? member
                      .table("players", Codecs.json(PlainPlayer.class))
                      .update(key, p -> new PlainPlayer(p.gold + 1, p.spells))
                  : member
                      .table("players", Codecs.json(OldPlayer.class))
                      .update(key, p -> new OldPlayer(p.gold + 1, p.spells)));
    }
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Leasehold member = Service.join();
              Service old = new Service(OldBuild.class, args)) {
            Table<NewPlayer> players = member.table("players", Codecs.json(NewPlayer.class));
            List<Spell> order = List.of(Spell.HEAL, Spell.ICE, Spell.FIRE);
            players.put("ada", new NewPlayer(100, order));
            System.out.println("the old build adds gold: " + old.ask("ada"));
            List<Spell> read = players.get("ada").spells;
            System.out.println("wrote " + order + ", reads " + read);
            return !read.equals(order);
          }
        });
  }
}
