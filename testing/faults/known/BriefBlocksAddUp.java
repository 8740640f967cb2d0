/**
 * One member sends 100 commands, on 100 keys, that each block for 80 ms. Another member's quick
 * commands on other keys of that owner then wait for seconds, and fail. In the control each blocks
 * for 800 ms, which is long enough to be moved aside.
 */
public class BriefBlocksAddUp {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          f.upSmall();

          Fleet.Member owner = Crowd.launch(f, "owner", null),
              slow = Crowd.launch(f, "slow", null),
              other = Crowd.launch(f, "other", null);
          owner.joined().must("own a 100");
          owner.must("own s 100");
          other.joined().must("start quick add a 100 100 0");
          slow.joined().must("start learn add s 100 100 0");
          Rig.sleep(3000);
          slow.must("stop learn");
          other.must("tally quick");
          for (int i = 0; i < 100; i++) slow.must("once slow s" + i + (f.control ? " 800" : " 80"));
          Rig.sleep(10_000);
          String tally = other.must("tally quick");
          Fleet.say("quick commands on other keys: " + tally);
          return tally.contains("Exception") || tally.matches(".*/\\d{4} ms.*");
        });
  }
}
