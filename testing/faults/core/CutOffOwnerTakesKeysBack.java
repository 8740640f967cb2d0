import dev.leasehold.*;
import java.util.*;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The owner of two keys reads each 500 times a second, and is cut off from the store alone. Two
 * other members make transfers between those keys. The owner hands the keys over every 2 s, and
 * takes them back at once, so no transfer succeeds for many seconds, or for the whole cut.
 *
 * <p>Promise: "Others' writes to its keys wait for 2 s, and the keys then move to their callers"
 * (docs/promises.md, Availability).
 *
 * <p>Cause: just after the offer, one of the owner's reads asks the directory in
 * ReadCall.lookForOwner. That still names the owner, which replaces its hint at the heir.
 * Host.start then acquires the key anew, though the member knows that it cannot load it, and that
 * voids the offer. Even the first offer comes only after 3 s: Committer.timeOut fences the chain
 * after 1 s, and Mover.timeOut counts its 2 s from the new claim. This program allows for that.
 *
 * <p>In the control the owner reads each key 25 times a second.
 */
public class CutOffOwnerTakesKeysBack {
  static final Transfer<Long, Long, Long, Void> PAY =
      new Transfer<>(
          "pay",
          1,
          Codecs.int64(),
          Codecs.none(),
          (from, to, n) -> {
            from.set(from.get() - n);
            to.set(to.get() + n);
            return null;
          });
  static final Command<Long, Long, Void> ADD =
      new Command<>(
          "add",
          1,
          Codecs.int64(),
          Codecs.none(),
          (cell, n) -> {
            cell.set(cell.get() + n);
            return null;
          });
  static volatile boolean trading = true;

  /** Takes both keys, and reads them so often that they stay. */
  public static class Home {
    public static void main(String[] args) {
      Leasehold member = Leasehold.builder().coordinators(args[0]).register(PAY, ADD).start();
      Table<Long> gold = member.table("gold", Codecs.int64());
      for (String key : List.of("ada", "bo")) {
        gold.put(key, 100L);
        gold.prefer(key);
      }
      System.out.println(gold.owner("ada").orElseThrow().address());
      for (; ; Rig.sleep(Integer.parseInt(args[1]))) {
        gold.async().get("ada");
        gold.async().get("bo");
      }
    }
  }

  public static void main(String[] args) {
    Site.run(
        args,
        site -> {
          String gapMillis = site.control ? "40" : "2";
          ProcessBuilder b = Site.java(Home.class.getName(), Site.at(Site.COORDINATOR), gapMillis);
          String user =
              "setpriv --reuid=1001 --regid=1001 --clear-groups"
                  + " --inh-caps=+dac_read_search --ambient-caps=+dac_read_search";
          b.command().addAll(0, List.of(user.split(" ")));
          b.redirectError(site.dir.resolve("home.log").toFile());
          String home = b.start().inputReader().readLine();
          AtomicLong lastGoodStart = new AtomicLong();
          List<Thread> traders = new ArrayList<>();
          Table<Long> any = null;
          for (int i = 0; i < 2; i++) {
            Leasehold member = site.member(PAY, ADD).start();
            Table<Long> gold = any = member.table("gold", Codecs.int64());
            Runnable trade =
                () -> {
                  for (; trading; Rig.sleep(50)) {
                    long began = Rig.now();
                    String outcome =
                        Site.outcome(
                            () -> member.transact(PAY, gold.key("ada"), gold.key("bo"), 1L));
                    if (!outcome.startsWith("!")) lastGoodStart.accumulateAndGet(began, Math::max);
                  }
                };
            traders.add(new Thread(trade));
          }
          traders.forEach(Thread::start);
          Rig.sleep(3000);
          for (String key : List.of("ada", "bo"))
            Site.need(any.owner(key).orElseThrow().address().equals(home), "the keys stay");
          Site.need(Rig.now() - lastGoodStart.get() < 1000, "transfers succeed");
          String cut =
              "ip rule add pref 100 lookup local && ip rule del pref 0"
                  + " && ip rule add pref 10 uidrange 1001-1001 dport 7500-7519 blackhole";
          Site.need(Rig.sh(cut).isEmpty(), "the cut");
          long cutAt = Rig.now();
          boolean resumed = Site.within(30, () -> lastGoodStart.get() > cutAt);
          long waited = Rig.now() - cutAt;
          trading = false;
          Site.need(waited > 500, "the cut holds writes up");
          Rig.say(
              "expected transfers to succeed again after about 2 s, and 4.5 s at most; got "
                  + (resumed ? "the first after " : "none in ")
                  + waited
                  + " ms");
          return waited > 4500;
        });
  }
}
