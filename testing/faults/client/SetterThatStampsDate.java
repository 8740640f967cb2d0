// A setter notes the day of the change in a stored field of its base class. Decoding calls it too.
// The write is acknowledged, and on the next day no other process can read the key. A time zone
// stands in for that day. With "control", the program stamps the day and the setter does not.
import dev.leasehold.*;
import java.time.LocalDate;
import java.util.TimeZone;

public class SetterThatStampsDate {
  static boolean control;

  public static class Entity {
    public LocalDate updated;
  }

  public static class Player extends Entity {
    private long gold;

    public long getGold() {
      return gold;
    }

    public void setGold(long gold) {
      this.gold = gold;
      if (!control) updated = LocalDate.now();
    }
  }

  public static class Tomorrow {
    public static void main(String[] args) throws Exception {
      control = args.length > 0;
      TimeZone.setDefault(TimeZone.getTimeZone("GMT+14"));
      Leasehold member = Service.join();
      Table<Player> players = member.table("player", Codecs.json(Player.class));
      Service.serve(member, key -> players.get(key).updated);
    }
  }

  public static void main(String[] args) {
    control = args.length > 0;
    TimeZone.setDefault(TimeZone.getTimeZone("GMT-12"));
    Service.check(
        () -> {
          try (Leasehold member = Service.join();
              Service tomorrow = new Service(Tomorrow.class, args)) {
            Table<Player> players = member.table("player", Codecs.json(Player.class));
            // A write during which the day changes is refused.
            for (int i = 0; i < 2; i++) {
              Player player = new Player();
              player.setGold(500);
              player.updated = LocalDate.now();
              try {
                players.put("ada", player);
              } catch (CodecException refused) {
                continue;
              }
              String read = tomorrow.ask("ada");
              System.out.println("wrote " + player.updated + ", reads " + read);
              return !read.equals(player.updated.toString());
            }
            return false;
          }
        });
  }
}
