import dev.leasehold.*;
import java.util.*;

/**
 * Ada gives her sword to bo with `send`. Just then another command at her owner takes 30 ms. A
 * reader waits until a get shows the sword in bo's hand, and only then gets ada at her owner. She
 * often still has it, so the sword is seen twice: the sent command's effect shows before the write
 * that sent it. The control hands it over with a transfer, beside the same slow command.
 *
 * <p>Promise (P2): a sent command runs after its sender has committed, and "the sender has
 * committed by the time that they run". Scans, history and feeds all hold back for this reason.
 *
 * <p>Cause: Committer.send lets the owner show the old value for 50 ms, also if the commit sends.
 * The store's other readers wait that out, but DueLane.heard starts a sent timer at once.
 */
public class SendShowsBeforeSender {
  public static class Game {
    static final Command<Long, Long, Void> DELIVER =
        new Command<>(
            "deliver",
            1,
            Codecs.int64(),
            Codecs.none(),
            (hand, sword) -> {
              hand.set(sword);
              return null;
            });
    static final Command<Long, String, Void> GIVE =
        new Command<>(
            "give",
            1,
            Codecs.string(),
            Codecs.none(),
            (hand, to) -> {
              hand.send("hand", to, DELIVER, hand.get());
              hand.set(0L);
              return null;
            });
    static final Transfer<Long, Long, Void, Void> TRADE =
        new Transfer<>(
            "trade",
            1,
            Codecs.none(),
            Codecs.none(),
            (from, to, none) -> {
              to.set(from.get());
              from.set(0L);
              return null;
            });

    static final Command<Long, Void, Void> THINK =
        new Command<>(
            "think",
            1,
            Codecs.none(),
            Codecs.none(),
            (hand, none) -> {
              Rig.sleep(30);
              return null;
            });

    public static void main(String[] a) {
      Leasehold member =
          Leasehold.builder()
              .coordinators(a[0])
              .register(DELIVER, GIVE, TRADE, THINK)
              .movePolicy(MovePolicy.NEVER_MOVE)
              .start();
      Table<Long> hands = member.table("hand", Codecs.int64());
      Estate.serve(
          member,
          w ->
              switch (w[0]) {
                case "prefer" -> {
                  hands.prefer(w[1]);
                  yield "done";
                }
                case "forge" -> {
                  hands.put(w[1], Long.valueOf(w[2]));
                  yield "done";
                }
                case "give", "trade" -> {
                  if (w[0].equals("give")) hands.async().apply(w[1], GIVE, w[2]);
                  else member.transactAsync(TRADE, hands.key(w[1]), hands.key(w[2]), null);
                  java.util.concurrent.locks.LockSupport.parkNanos(new Random().nextInt(1_500_000));
                  hands.async().apply("cy", THINK, null);
                  yield "begun";
                }
                default -> hands.get(w[1]);
              });
    }
  }

  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          e.upSmall();
          var near = e.instance("near", Game.class);
          var far = e.instance("far", Game.class);
          far.must("forge ada 1");
          far.must("prefer ada");
          far.must("prefer cy");
          for (int i = 0; i < 8; i++) near.must("prefer bo" + i);
          far.must("give ada bo0");
          Rig.sleep(3000);
          int twice = 0, tries = 200;
          for (int i = 0; i < tries; i++) {
            String sword = "" + (100 + i), bo = "bo" + i % 8;
            Estate.need(far.call("forge ada " + sword).equals("done"), "a sword");
            Rig.sleep(new Random().nextInt(50));
            far.call((e.control ? "trade" : "give") + " ada " + bo);
            for (long end = Rig.now() + 10_000; !near.call("get " + bo).equals(sword); )
              Estate.need(Rig.now() < end, "a delivery");
            if (far.call("get ada").equals(sword)) twice++;
          }
          return new Estate.Verdict(
              twice > 0,
              "once bo has been seen with the sword, ada has it no more",
              "ada still had it in " + twice + " of " + tries + " later reads");
        });
  }
}
