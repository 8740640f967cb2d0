import dev.leasehold.*;
import java.util.concurrent.*;

/**
 * A member's process has one core, which 1,500 of its own threads keep busy for 15 s. The servers
 * have other cores. The member loses its lease. With "control" one thread is busy.
 */
public class BusyMemberLosesLease {
  public static void main(String[] args) {
    Scene.run(
        args,
        control -> {
          Rig rig = new Rig(1, 1, 200).up();
          Leasehold member = rig.member();
          Rig.Tally writes = new Scene.Writes(member, "gold").next();
          Rig.sleep(2000);
          long end = Rig.now() + 18_000;
          for (int i = 0; i < (control ? 1 : 1500); i++)
            new Thread(
                    () -> {
                      Rig.sleep(end - 15_000 - Rig.now());
                      while (Rig.now() < end) {}
                    })
                .start();
          String core = Rig.sh("awk '{print $39}' /proc/self/stat");
          Rig.sh("taskset -acp " + core + " " + ProcessHandle.current().pid());
          Rig.sleep(end + 3000 - Rig.now());
          Rig.say(member.stats().expiries() + " leases lost; writes: " + writes);
          return member.stats().expiries() > 0;
        });
  }
}
