import java.nio.file.*;

/**
 * An owner is paused past its lease, and neither of its clocks shows the pause, as under some
 * hypervisors. Another member takes the key and writes it. The old owner, which is cut off, then
 * reads the old value. In the control its clocks run on.
 */
public class UnseenPauseServesStaleValue {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          f.upSmall();
          Path offset = Files.writeString(f.dir.resolve("offset"), "+0");
          ProcessBuilder agent = Fleet.ahead(f.agent(null), 0);
          agent.environment().remove("FAKETIME");
          agent.environment().remove("FAKETIME_DONT_FAKE_MONOTONIC");
          agent.environment().put("FAKETIME_TIMESTAMP_FILE", offset.toString());
          agent.environment().put("FAKETIME_NO_CACHE", "1");
          // Without this, a timed wait under libfaketime never ends, and the member cannot start.
          agent.environment().put("FAKETIME_FORCE_MONOTONIC_FIX", "1");
          Fleet.Member owner = f.launch("owner", agent).joined(), other = f.member("other");
          owner.must("put ada 100");
          owner.must("prefer ada");
          owner.must("get ada");
          long pausedAt = Rig.now();
          owner.signal("STOP");
          other.must("put ada 1000");
          f.signal("STOP", 7400);
          if (!f.control) Files.writeString(offset, "-" + (Rig.now() - pausedAt) / 1000.0);
          owner.signal("CONT");
          String read = owner.call("get ada");
          Fleet.say("after put(ada, 1000) has returned, the old owner reads " + read);
          return read.equals("100");
        });
  }
}
