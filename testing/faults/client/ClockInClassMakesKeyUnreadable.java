// A getter adds the energy that has grown since, and a record's constructor drops expired buffs.
// Both writes are acknowledged, and once the clock has moved no other process can read the keys.
// The reader's clock is an hour ahead in place of a wait. With "control" it is not.
import dev.leasehold.*;
import java.time.*;
import java.util.*;

public class ClockInClassMakesKeyUnreadable {
  static Clock clock = Clock.systemUTC();

  public static class Hero {
    public long since;
    private long energy;

    public long getEnergy() {
      return energy + Duration.ofMillis(clock.millis() - since).toHours();
    }

    public void setEnergy(long energy) {
      this.energy = energy;
    }
  }

  public record Buffs(List<Long> ends) {
    public Buffs {
      ends = ends.stream().filter(end -> end > clock.millis()).toList();
    }
  }

  public static class Later {
    public static void main(String[] args) throws Exception {
      if (args.length == 0) clock = Clock.offset(clock, Duration.ofHours(1));
      Leasehold member = Service.join();
      Table<Hero> heroes = member.table("hero", Codecs.json(Hero.class));
      Table<Buffs> buffs = member.table("buffs", Codecs.json(Buffs.class));
      Service.serve(member, name -> (name.equals("hero") ? heroes : buffs).get("ada") != null);
    }
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Leasehold member = Service.join();
              Service later = new Service(Later.class, args)) {
            Hero hero = new Hero();
            hero.since = clock.millis() - 60_000;
            member.table("hero", Codecs.json(Hero.class)).put("ada", hero);
            Buffs buffs = new Buffs(List.of(clock.millis() + 1_800_000));
            member.table("buffs", Codecs.json(Buffs.class)).put("ada", buffs);
            boolean unreadable = false;
            for (String name : List.of("hero", "buffs")) {
              String read = later.ask(name);
              System.out.println(name + " can be read: " + read);
              unreadable |= read.startsWith("CodecException");
            }
            return unreadable;
          }
        });
  }
}
