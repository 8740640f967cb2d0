import dev.leasehold.*;
import java.time.*;

/**
 * A guild has 150 timers that wait, and one payout that fails. {@code leasehold timers guild/north}
 * says that it lists "first those that are failing, then the earliest". It shows no failing timer,
 * and not the earliest either, since it cuts the list by name before it sorts it. The control gives
 * the guild 50 timers. With {@code postgres} the store is PostgreSQL behind a gateway.
 */
public class KeysTimersHideFailingOne {
  static final Command<Long, Void, Void> PAY =
      new Command<>(
          "pay",
          1,
          Codecs.none(),
          Codecs.none(),
          (guild, none) -> {
            throw new IllegalStateException("the payout is broken");
          });
  static final Command<Long, Long, Void> PLAN =
      new Command<>(
          "plan",
          1,
          Codecs.int64(),
          Codecs.none(),
          (guild, count) -> {
            for (int i = 0; i < count; i++)
              guild.schedule(
                  "dues-" + (1000 + i), guild.now().plus(Duration.ofDays(30)), PAY, null);
            guild.schedule("war-starts", guild.now().plus(Duration.ofHours(1)), PAY, null);
            guild.schedule("weekly-payout", guild.now(), PAY, null);
            return null;
          });

  public static void main(String[] args) {
    Ground.run(
        args,
        ground -> {
          Leasehold member = Ground.member(PAY, PLAN).timeout(Duration.ofSeconds(20)).start();
          member.table("guild", Codecs.int64()).apply("north", PLAN, ground.control ? 50L : 150L);
          Ground.need(
              Ground.within(30, () -> !member.timers().failing(null, 10).items().isEmpty()),
              "the payout fails");
          String listed = ground.cli("timers", "guild/north");
          Ground.need(listed.endsWith("[exit 0]") && listed.contains("dues-"), listed);
          listed.lines().limit(4).forEach(line -> Rig.say(line.replaceAll(" +", " ")));
          boolean failing = listed.contains("weekly-payout");
          boolean earliest = listed.contains("war-starts");
          Rig.say("lists the failing timer: " + failing + "; lists the earliest: " + earliest);
          return !failing || !earliest;
        });
  }
}
