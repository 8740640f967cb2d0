/**
 * A member is paused while its shard loses its disks. `trust-disk --accept-loss` takes it for
 * stopped. The member then goes on, and reads as absent a key that it had written. In the control
 * it is not paused, and the command refuses.
 *
 * <p>Promise: P2, but for the assumption about operators.
 *
 * <p>Cause: nothing tells the command that the process is only paused, and the member took answers
 * from its shard's new history.
 */
public class PausedMemberOutlivesTrustDisk {
  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.upSmall();
          var game = e.instance("game", Shop.class);
          game.must("put ada 500");
          if (!e.control) Rig.sh("kill -STOP " + game.process.pid());
          e.loseDisks(7500);
          Rig.sleep(5000);
          var trust = e.cli("trust-disk", "--server", Camp.at(7500), "--accept-loss");
          String expected = "a refusal, or no read of a lost value's absence";
          if (trust.exit() != 0) {
            Camp.need(trust.text().contains("still run"), "a refusal for the member");
            return new Camp.Verdict(false, expected, "a refusal");
          }
          Rig.sh("kill -CONT " + game.process.pid());
          String read = game.retry(15, "get ada");
          if (!read.equals("null")) {
            Camp.need(read.contains("trust-disk"), "a refusal that names the repair: " + read);
          }
          return new Camp.Verdict(read.equals("null"), expected, read);
        });
  }
}
