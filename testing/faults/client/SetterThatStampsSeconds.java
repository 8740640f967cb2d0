// An entity's setter stamps a stored field with the present, in whole seconds. Decoding calls that
// setter. A write cannot wait for the next second, so deposits are acknowledged. Other processes
// then
// cannot read those keys or overwrite them (P8).
// With "control", the setter stamps nothing and the command does.
import dev.leasehold.*;
import java.util.*;

public class SetterThatStampsSeconds {
  static boolean control;

  public static class Entity {
    public long updatedAt;

    void touch() {
      updatedAt = System.currentTimeMillis() / 1000;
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
            return p.updatedAt;
          });

  static void configure(String[] args) {
    control = List.of(args).contains("control");
  }

  public static class Other {
    public static void main(String[] args) throws Exception {
      configure(args);
      Leasehold member = Service.join();
      Table<Player> players = member.table("player", Codecs.json(Player.class));
      Service.serve(member, key -> players.get(key).updatedAt);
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
          Rig.sleep(1100);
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
