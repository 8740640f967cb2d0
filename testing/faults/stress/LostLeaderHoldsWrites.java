/**
 * A shard's leader is killed, up to three times. A write then takes over a second, where the
 * election is said to take 600 ms. With "control" a follower is killed.
 */
public class LostLeaderHoldsWrites {
  public static void main(String[] args) {
    Scene.run(
        args,
        control -> {
          Rig rig = new Rig(1, 3, 200).up();
          Scene.Writes writes = new Scene.Writes(rig.member(), "gold");
          for (int round = 0; round < 3; round++) {
            Rig.sleep(4000);
            int leader = Scene.leader(rig), victim = control ? leader % 3 + 1 : leader;
            Rig.Tally after = writes.next();
            rig.kill(victim);
            Rig.sleep(4000);
            Rig.say("writes: " + after);
            if (after.pct(1) > 1000 || after.ok() < after.of("")) return true;
            rig.start(victim);
            if (!rig.ready(victim, 60)) throw new IllegalStateException(rig.tail(victim, 5));
          }
          return false;
        });
  }
}
