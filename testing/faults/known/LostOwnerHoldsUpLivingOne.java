/**
 * A member makes 2,000 transfers a second between the keys of two owners, and one of those is
 * frozen, or with "kill" killed. From another thread it makes quick commands on other keys of the
 * living owner, which no transfer uses. Those then wait for over a second, or fail. In the control
 * no owner is lost. With "old" the members run JARS_0_8_0, which passes. Keys never move, except
 * with "adaptive", where the owners keep theirs by using them most.
 */
public class LostOwnerHoldsUpLivingOne {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          f.upSmall();
          String jars = f.args.contains("old") ? System.getenv("JARS_0_8_0") : null;
          Fleet.Member living = Crowd.launch(f, "living", jars),
              caller = Crowd.launch(f, "caller", jars);
          living.joined().must("own a 100");
          boolean adaptive = f.args.contains("adaptive");
          if (adaptive) living.must("start home add a 100 400 0");
          caller.joined().must("start quick add a 100 100 0");
          boolean held = false;
          for (int round = 0; round < 3; round++) {
            Fleet.Member lost = Crowd.launch(f, "lost", jars).joined();
            String prefix = "p" + round + "-";
            for (int i = 0; i < 100; i++) (i % 2 == 0 ? living : lost).must("take " + prefix + i);
            if (adaptive) {
              living.must("start own even " + prefix + " 50 1500 0");
              lost.must("start own odd " + prefix + " 50 1500 0");
            }
            int rate = f.args.contains("calm") ? 500 : 2000;
            caller.must("start pay pay " + prefix + " 100 " + rate + " 0");
            Rig.sleep(4000);
            caller.must("tally quick");
            if (!f.control) lost.signal(f.args.contains("kill") ? "KILL" : "STOP");
            Rig.sleep(10_000);
            String tally = caller.must("tally quick");
            Fleet.say("quick commands at the living owner: " + tally);
            held |= tally.contains("Exception") || tally.matches(".*/\\d{4} ms.*");
            caller.must("stop pay");
            if (adaptive) living.must("stop own");
            lost.process.destroyForcibly();
          }
          return held;
        });
  }
}
