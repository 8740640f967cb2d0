// An entity's setter moves a stored deadline to half an hour from now. Decoding calls that setter.
// The JSON does not hold the present second, so the check for stamps does not run, and deposits are
// acknowledged. Other processes then cannot read those keys or overwrite them (P8).
// With "control", the setter stamps nothing and the command does.
import dev.leasehold.*;
import java.util.*;

public class SetterThatStampsDeadline {
  static boolean control;

  public static class Entity {
    public long idleAt;

    void touch() {
      idleAt = System.currentTimeMillis() + 30 * 60_000;
    }
  }

  public static class Player extends Entity {
    private long gold;

    public long getGold() {
      return gold;
    }

    public void setGold(long gold) {
      this.gold = gold;
      if (!control) touch();
    }
  }

  static final Command<Player, Long, Long> DEPOSIT =
      new Command<>(
          "deposit",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (cell, gold) -> {
            Player p = cell.get() == null ? new Player() : cell.get();
            p.setGold(p.getGold() + gold);
            p.touch();
            cell.set(p);
            return p.idleAt;
          });

  static void configure(String[] args) {
    control = List.of(args).contains("control");
  }

  public static class Other {
    public static void main(String[] args) throws Exception {
      configure(args);
      Leasehold member = Service.join();
      Table<Player> players = member.table("player", Codecs.json(Player.class));
      Service.serve(member, key -> players.get(key).idleAt);
    }
  }

  public static void main(String[] args) {
    configure(args);
    Service.check(
        () -> {
          Map<String, String> stamps = new LinkedHashMap<>();
          try (Leasehold member = Service.join(DEPOSIT)) {
            Table<Player> players = member.table("player", Codecs.json(Player.class));
            for (int i = 0; i < 300; i++) {
              String key = "p" + i,
                  stamp = Service.outcome(() -> players.apply(key, DEPOSIT, 500L));
              if (stamp.matches("\\d+")) stamps.put(key, stamp);
            }
          }
          int unreadable = 0, changed = 0;
          String example = "";
          try (Service other = new Service(Other.class, args)) {
            for (var each : stamps.entrySet()) {
              String read = other.ask(each.getKey());
              if (read.matches("\\d+")) changed += read.equals(each.getValue()) ? 0 : 1;
              else if (unreadable++ == 0) example = read;
            }
          }
          System.out.printf(
              "%d of 300 deposits returned. In another process of the same build, %d of those keys"
                  + " cannot be read, and %d have another time. %s%n",
              stamps.size(), unreadable, changed, example);
          return unreadable + changed > 0;
        });
  }
}
