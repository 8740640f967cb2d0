/**
 * A command never returns on one key, and a member calls it there 100 times a second. That member's
 * quick commands on the same owner's other keys, from another thread, wait for a second and are
 * refused as overloaded, for as long as this lasts. In the control the command returns. With "old"
 * the members run JARS_0_8_0, which passes. Keys never move, except with
 * "adaptive", where the owners keep theirs by using them most.
 */
public class StuckKeyFailsOwnersOtherKeys {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          f.upSmall();
          String jars = f.args.contains("old") ? System.getenv("JARS_0_8_0") : null;
          Fleet.Member owner = Crowd.launch(f, "owner", jars),
              caller = Crowd.launch(f, "caller", jars);
          owner.joined().must("own a 100");
          owner.must("own h 1");
          if (f.args.contains("adaptive")) {
            owner.must("start home add a 100 400 0");
            owner.must("start own add h 1 400 0");
          }
          caller.joined().must("start quick add a 100 100 0");
          caller.must("once add h0 0");
          Rig.sleep(3000);
          caller.must("start stuck slow h 1 100 " + (f.control ? 0 : 99_999_999));
          Rig.sleep(8000);
          caller.must("tally quick");
          Rig.sleep(25_000);
          String tally = caller.must("tally quick");
          Fleet.say("quick commands on other keys: " + tally);
          return tally.contains("Exception");
        });
  }
}
