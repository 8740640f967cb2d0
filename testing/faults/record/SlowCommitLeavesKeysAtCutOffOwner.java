import dev.leasehold.*;
import java.time.Duration;

/**
 * A key's owner loses its link to the store. The store also stalls for 0.7 s every 4 s, which fails
 * no call of a healthy member. That member keeps writing a key of its own, and tries for 20 s to
 * write the cut-off owner's.
 *
 * <p>docs/promises.md: if an owner is cut off only from the store, "others' writes to its keys wait
 * for 2 s, and the keys then move to their callers". Here the key never moves, and every write to
 * it times out.
 *
 * <p>Cause: after one commit of over 0.5 s, {@code Mover.canTakeKeys} is false for 5 s, and {@code
 * Mover.wanting} hands a stuck key only to a caller that would take it. So a member that is a
 * little slow leaves keys with one that has no store at all.
 *
 * <p>With {@code control} the store does not stall.
 */
public class SlowCommitLeavesKeysAtCutOffOwner {
  public static class Holder {
    public static void main(String[] args) throws Exception {
      Table<Long> gold =
          Leasehold.builder()
              .coordinators(args[0])
              .start()
              .table("gold", Codecs.int64())
              .withTimeout(Duration.ofSeconds(20));
      gold.put("guild", 0L);
      gold.prefer("guild");
      System.out.println("ready");
      System.in.read();
    }
  }

  public static void main(String[] args) {
    try {
      Rig rig = new Rig(1, 1, 100);
      rig.heap = "-Xmx256m";
      rig.up();
      Outpost owner = new Outpost(Holder.class, rig.coords).ready();
      Table<Long> gold = rig.member().table("gold", Codecs.int64());
      gold.prefer("own");
      Rig.Tally own = new Rig.Tally();
      new Thread(
              () -> {
                for (; ; Rig.sleep(50))
                  gold.async().put("own", 1L).whenComplete((done, e) -> own.add(e, 0));
              })
          .start();
      long store = rig.p[1].pid();
      if (args.length == 0)
        new Thread(
                () -> {
                  for (; ; Rig.sleep(3300))
                    Rig.sh("kill -STOP " + store + "; sleep 0.7; kill -CONT " + store);
                })
            .start();
      Rig.sleep(1000);
      owner.cutFromStore(rig);

      long start = Rig.now();
      boolean done = false;
      int failed = 0;
      while (!done && Rig.now() < start + 20_000) {
        try {
          gold.put("guild", 1L);
          done = true;
        } catch (NotAppliedException | OutcomeUnknownException e) {
          failed++;
        }
      }
      Rig.say("the caller's writes to its own key: " + own.n);
      System.out.println(
          "expected the write to succeed after about 2 s, got "
              + (done ? "success" : "none")
              + " after "
              + (Rig.now() - start)
              + " ms and "
              + failed
              + " timeouts");
      System.exit(done ? 0 : 1);
    } catch (Throwable e) {
      e.printStackTrace();
      System.exit(2);
    }
  }
}
