import dev.leasehold.*;
import java.util.*;

/**
 * A game emits an event with each purchase, and has done so for a while. It uses no timers. One of
 * its two shards goes down. An instance that is started now cannot commit any purchase, not even on
 * keys of the healthy shard, and the error blames releases before 0.9.0. Its puts there succeed.
 * With the argument `pause` no instance is new: one only loses its lease, by a pause of 5 s. With
 * `coordinator` the coordinator is down instead, and an owner that has not yet emitted fails. In
 * the control the instance has made one purchase before the outage.
 *
 * <p>Promise (docs/promises.md, "Availability"): a shard that is down stops calls on its own keys,
 * and the exceptions that are listed (erase, send, a JSON table's entry). Without the coordinator,
 * owners go on committing. docs/feed.md asks for every server only at "the first event".
 *
 * <p>Cause: TimerPermit.refusalOf lets events pass only if the coordinator has logged timers, or
 * this member has, under this very lease, asked the coordinator (useHistory) and every shard
 * (RemoteStore.expectTimers). Nothing records that the cluster already has events.
 */
public class FirstEventNeedsEveryShard {
  public static class Game {
    static final Topic<Long> SOLD = new Topic<>("sold", Codecs.int64());
    static final Command<Long, Long, Long> BUY =
        new Command<>(
            "buy",
            1,
            Codecs.int64(),
            Codecs.int64(),
            (gold, price) -> {
              gold.set(gold.get() - price);
              gold.emit(SOLD, price);
              return gold.get();
            });

    public static void main(String[] a) {
      Leasehold member = Leasehold.builder().coordinators(a[0]).register(BUY).start();
      Table<Long> gold = member.table("gold", Codecs.int64());
      Estate.serve(
          member,
          w -> {
            if (w[0].equals("buy")) return gold.apply(w[1], BUY, 1L);
            else if (w[0].equals("prefer")) gold.prefer(w[1]);
            else gold.put(w[1], 100L);
            return "done";
          });
    }
  }

  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          e.up(new int[] {7400}, new int[] {7500}, new int[] {7600});
          List<String> healthy = new ArrayList<>();
          for (int i = 0; healthy.size() < 2; i++)
            if (new dev.leasehold.store.Key("gold", "p" + i).slot(2) == 0) healthy.add("p" + i);
          String ada = healthy.get(0), bo = healthy.get(1);
          boolean pause = e.args.contains("pause"), coordinator = e.args.contains("coordinator");

          var first = e.instance("first", Game.class);
          first.must("put " + ada);
          first.must("buy " + ada);
          Estate.Instance second = null;
          if (e.control || pause || coordinator) {
            second = e.instance("second", Game.class);
            second.must("put " + bo);
            second.must("prefer " + bo);
            if (e.control || pause) second.must("buy " + bo);
          }
          e.kill(coordinator ? 7400 : 7600);
          Rig.say(coordinator ? "the coordinator is down" : "shard 1 is down");
          if (second == null) second = e.instance("second", Game.class);
          if (pause && !e.control) {
            Rig.sh("kill -STOP " + second.process.pid());
            Rig.sleep(5000);
            Rig.sh("kill -CONT " + second.process.pid());
            Rig.sleep(3000);
          }
          first.must("buy " + ada);
          second.must("put " + bo);
          if (!coordinator) second.must("prefer " + bo);
          String own = second.retry(15, "buy " + bo);
          second.must("put " + bo);
          return new Estate.Verdict(
              own.startsWith("!"),
              "purchases on a healthy shard's key succeed, as its puts do",
              "after 15 s of tries at its owner: " + own.split(":")[0]);
        });
  }
}
