import java.nio.file.*;
import java.time.*;
import java.util.regex.*;

/**
 * Three replicas have run on right clocks for over a retention (34 s here). Their clocks and one
 * caller's step a day ahead for 29 s, and the leader is killed. Its successor believes the step at
 * once and drops a receipt early, so a deposit runs again under its name. In the control a follower
 * is killed instead.
 *
 * <p>Promise: docs/store.md: the horizon does not "follow a step of the clocks before that has
 * lasted for a retention". The known issue needs a clock that is "ahead at its start".
 *
 * <p>Cause: only RetentionClock.millis sets leadMillis, and only a leader calls it.
 */
public class ElectionBelievesSteppedClock {
  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          RetryAfterSetBackRunsTwice.setClock(e, "+0");
          e.coordinators = Camp.at(7400);
          int[] shard = {7500, 7510, 7520};
          e.cli("init", "--coordinators", e.coordinators, "--shard", Camp.at(shard));
          String file = Files.readString(e.config).replaceAll("(?m)^receipt-retention.*$", "");
          Files.writeString(e.config, file + "\nreceipt-retention=34s\n");
          e.start(7400);
          for (int port : shard)
            e.servers.put(port, RetryAfterSetBackRunsTwice.onClock(e, e.server(port)).start());
          Camp.need(e.ready(7400, 7500, 7510, 7520), "the cluster serves");
          long begun = Rig.now();
          var first = e.instance("first", FastClockFreesName.Game.class);
          var second = e.instance("second", FastClockFreesName.Game.class);
          var java = Camp.java(FastClockFreesName.Game.class.getName(), e.coordinators);
          var beside =
              e.new Instance("beside", RetryAfterSetBackRunsTwice.onClock(e, java)).joined();
          first.must("deposit bo warm-up");
          String status = e.operate("status");
          Matcher found = Pattern.compile("(?m):(75[012]0)\\b.*\\blead").matcher(status);
          Camp.need(found.find(), "a leader");
          int leader = Integer.parseInt(found.group(1));
          // A follower that has led at the start knows the right time, so each is restarted now.
          for (int port : shard) {
            if (port == leader) continue;
            e.kill(port);
            e.servers.put(port, RetryAfterSetBackRunsTwice.onClock(e, e.server(port)).start());
            Camp.need(e.ready(port), "the follower is back");
          }
          Rig.sleep(Math.max(3000, begun + 42_000 - Rig.now()));
          Instant placed = Instant.now();
          long placedAt = Rig.now();
          first.must("deposit ada order-1 " + placed);
          first.close();
          RetryAfterSetBackRunsTwice.setClock(e, "+1d");
          Rig.sleep(2200);
          beside.must("deposit cy ahead");
          e.kill(!e.control ? leader : leader == 7500 ? 7510 : 7500);
          Rig.sleep(placedAt + 29_000 - Rig.now());
          RetryAfterSetBackRunsTwice.setClock(e, "+0");
          Rig.sleep(1200);
          second.show("outcome ada order-1");
          second.show("deposit ada order-1");
          long age = Duration.between(placed, Instant.now()).toSeconds();
          Camp.need(age < 33, "a repetition within the retention");
          String gold = second.must("get ada");
          return new Camp.Verdict(!gold.equals("100"), "100 gold", gold + " after " + age + " s");
        });
  }
}
