/**
 * Kills a shard's leader again and again, and prints the longest write and the terms that each
 * election took. The arguments are the kills and the replicas. Compile it with Rig.java and
 * stress/Scene.java of testing/faults, and run it in a network namespace of its own.
 */
public class LeaderKills {
  public static void main(String[] args) {
    Scene.run(
        args,
        control -> {
          Rig rig = new Rig(1, Integer.parseInt(args[1]), 400).up();
          Scene.Writes writes = new Scene.Writes(rig.member(), "gold");
          for (int round = 0; round < Integer.parseInt(args[0]); round++) {
            Rig.sleep(700);
            int leader = Scene.leader(rig);
            long term = Rig.metric(leader, "leasehold_replica_term");
            Rig.Tally after = writes.next();
            rig.kill(leader);
            Rig.sleep(1900);
            long terms = Rig.metric(Scene.leader(rig), "leasehold_replica_term") - term;
            System.out.println("longest " + after.pct(1) + " terms " + terms);
            rig.start(leader);
            rig.ready(leader, 60);
          }
          return false;
        });
  }
}
