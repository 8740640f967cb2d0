import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * A player hands in a sword for repair. The command takes it from the bag, and schedules a timer
 * that carries it back. A canary adds a field to the sword and never sets it. It serves one such
 * call, and is rolled back as docs/schemas.md says, with `schema --retire`. The timer then fails
 * for ever at the old build, which has its command in that version, so the sword never comes back.
 * No command can mend a timer's argument. In the control the old build serves the call.
 *
 * <p>Promise (docs/timers.md; docs/schemas.md): a timer runs if any member has registered its
 * command's version and opened its table. Old builds handle all in which an added field is unset, a
 * canary makes none of their calls fail, and after `--retire` none fails.
 *
 * <p>Cause: RunContext.setTimer encodes the argument with its plain codec, which writes the unset
 * field. ScratchCells.call decodes it with decodeWhole and that plain codec, which does not have
 * the table's guests, so the unset field is unknown. `--retire` scans only the table's values.
 */
public class CanaryTimerNeverRuns {
  public static class Old {
    public record Sword(String name) {}

    public record Player(List<Sword> bag) {}

    static final Command<Player, Sword, Void> DELIVER =
        new Command<>(
            "deliver",
            1,
            Codecs.json(Sword.class),
            Codecs.none(),
            (player, sword) -> {
              player.set(new Player(List.of(sword)));
              return null;
            });
    static final Command<Player, Long, Void> REPAIR =
        new Command<>(
            "repair",
            1,
            Codecs.int64(),
            Codecs.none(),
            (player, seconds) -> {
              Sword sword = player.get().bag().get(0);
              player.set(new Player(List.of()));
              player.schedule("repaired", player.now().plusSeconds(seconds), DELIVER, sword);
              return null;
            });

    public static void main(String[] a) {
      Leasehold member = Leasehold.builder().coordinators(a[0]).register(DELIVER, REPAIR).start();
      Table<Player> players = member.table("player", Codecs.json(Player.class));
      Estate.serve(
          member,
          w -> {
            if (w[0].equals("create")) players.put(w[1], new Player(List.of(new Sword("sabre"))));
            else if (w[0].equals("prefer")) players.prefer(w[1]);
            else if (w[0].equals("repair")) players.apply(w[1], REPAIR, Long.valueOf(w[2]));
            return players.get(w[1]);
          });
    }
  }

  public static class Canary {
    public record Sword(String name, int enchantment) {}

    public record Player(List<Sword> bag) {}

    static final Command<Player, Sword, Void> DELIVER =
        new Command<>(
            "deliver",
            1,
            Codecs.json(Sword.class),
            Codecs.none(),
            (player, sword) -> {
              player.set(new Player(List.of(sword)));
              return null;
            });
    static final Command<Player, Long, Void> REPAIR =
        new Command<>(
            "repair",
            1,
            Codecs.int64(),
            Codecs.none(),
            (player, seconds) -> {
              Sword sword = player.get().bag().get(0);
              player.set(new Player(List.of()));
              player.schedule("repaired", player.now().plusSeconds(seconds), DELIVER, sword);
              return null;
            });

    public static void main(String[] a) {
      Leasehold member = Leasehold.builder().coordinators(a[0]).register(DELIVER, REPAIR).start();
      Table<Player> players = member.table("player", Codecs.json(Player.class));
      Estate.serve(
          member,
          w -> {
            if (w[0].equals("prefer")) players.prefer(w[1]);
            else if (w[0].equals("repair")) players.apply(w[1], REPAIR, Long.valueOf(w[2]));
            return players.get(w[1]);
          });
    }
  }

  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          e.upSmall();
          var old = e.instance("old", Old.class);
          old.must("create ada");
          var canary = e.instance("canary", Canary.class);
          var serving = e.control ? old : canary;
          serving.must("prefer ada");
          long due = Rig.now() + 12_000;
          serving.must("repair ada 12");

          canary.close();
          e.retire("player", "$.bag[].enchantment");
          Rig.sleep(Math.max(0, due - Rig.now()));
          boolean back = Estate.within(20, () -> old.call("get ada").contains("sabre"));
          e.operate("timers");
          return new Estate.Verdict(
              !back, "the sword is back within 20 s of the timer's time", old.must("get ada"));
        });
  }
}
