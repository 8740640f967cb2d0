import dev.leasehold.*;
import java.nio.file.*;
import java.time.*;
import java.time.temporal.ChronoUnit;

/**
 * A shard's clock is a day ahead for a while, and is then corrected. A deposit from that time is
 * repeated under its name with a new time, well within the retention (34 s here). `outcomeOf` says
 * NOT_SO_FAR, and it runs again. With "lower" the clock stays ahead until the horizon is past the
 * present, and HorizonRepair lowers it (70 s). In the control the clock is right, and the call
 * throws RequestIdReusedException.
 *
 * <p>Promise: docs/promises.md, ids: "The same name with another time or other arguments does not
 * run within the retention"; the guide: a worse clock "cannot make one run twice".
 *
 * <p>Cause: Finding.of compares the horizon only with the id's own time, not with bindsFrom.
 */
public class FastClockFreesName {
  public static class Game {
    public static void main(String[] a) {
      Leasehold member = Leasehold.builder().coordinators(a[0]).register(Shop.ADD).start();
      Table<Long> gold = member.table("gold", Codecs.int64());
      Camp.serve(
          member,
          w -> {
            if (w[0].equals("get")) return gold.get(w[1]);
            RequestId id = RequestId.of(w[2], w.length > 3 ? Instant.parse(w[3]) : Instant.now());
            if (w[0].equals("outcome")) return member.outcomeOf(id, gold.key(w[1]));
            gold.apply(w[1], Shop.ADD, 100L, id);
            return "applied";
          });
    }
  }

  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          RetryAfterSetBackRunsTwice.setClock(e, "+0");
          e.coordinators = Camp.at(7400);
          e.cli("init", "--coordinators", e.coordinators, "--shard", Camp.at(7500));
          String file = Files.readString(e.config).replaceAll("(?m)^receipt-retention.*$", "");
          Files.writeString(e.config, file + "\nreceipt-retention=34s\n");
          e.start(7400);
          e.servers.put(7500, RetryAfterSetBackRunsTwice.onClock(e, e.server(7500)).start());
          Camp.need(e.ready(7400, 7500), "the cluster serves");
          boolean lower = e.args.contains("lower");
          long begun = Rig.now();
          var first = e.instance("first", Game.class);
          first.must("deposit bo warm-up");
          if (!e.control) RetryAfterSetBackRunsTwice.setClock(e, "+1d");
          var second = e.instance("second", Game.class);
          Rig.sleep(begun + (lower ? 32_000 : 22_000) - Rig.now());
          Instant placed = Instant.now();
          first.must("deposit ada order-1 " + placed);
          first.close();
          Rig.sleep(begun + (lower ? 59_000 : 38_000) - Rig.now());
          RetryAfterSetBackRunsTwice.setClock(e, "+0");
          Rig.sleep(1200);
          second.must("deposit bo other");
          Rig.say(Rig.sh("grep -o 'This shard.s horizon.*' " + e.dir + "/7500.log"));
          second.show("deposit ada order-1 " + placed);
          second.show(
              "deposit ada order-1 " + placed.plusMillis(999).truncatedTo(ChronoUnit.SECONDS));
          second.show("outcome ada order-1");
          second.show("deposit ada order-1");
          long age = Duration.between(placed, Instant.now()).toSeconds();
          Camp.need(age < 33, "a repetition within the retention");
          String gold = second.must("get ada");
          return new Camp.Verdict(!gold.equals("100"), "100 gold", gold + " after " + age + " s");
        });
  }
}
