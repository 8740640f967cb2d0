import dev.leasehold.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/**
 * 7,000 matches have each had a topic with a keepFor of its own. Then 128 more begin at once on one
 * instance, which also makes 100 small writes a second to another table. Each keepFor lists all
 * settings, and compares each with all others on the member's engine thread. So the small writes
 * stop for seconds. In the control the earlier matches have set one topic.
 *
 * <p>Rule (BUGS.md, 6): "No step costs more for all the topics, tables or erasures that there have
 * ever been."
 */
public class ManySettingsStallMember {
  static final int EARLIER = 7000, AT_ONCE = 128;

  public static void main(String[] args) {
    Stress.run(
        args,
        control -> {
          Rig rig = new Rig(1, 1, 300).up();
          List<Leasehold> others = new ArrayList<>();
          for (int i = 0; i < 4; i++) others.add(rig.member().withTimeout(Duration.ofSeconds(60)));
          ExecutorService pool = Executors.newFixedThreadPool(AT_ONCE);
          List<Future<?>> calls = new ArrayList<>();
          for (int i = 0; i < EARLIER; i++) {
            int match = i;
            calls.add(pool.submit(() -> keep(others.get(match % 4), control ? 0 : match)));
          }
          for (Future<?> call : calls) call.get();
          Rig.say("the earlier matches have their settings");

          Leasehold member = rig.member();
          var writes = new Stress.Background(member);
          calls.clear();
          for (int i = 0; i < AT_ONCE; i++) {
            int match = EARLIER + i;
            calls.add(pool.submit(() -> keep(member.withTimeout(Duration.ofSeconds(60)), match)));
          }
          for (Future<?> call : calls) call.get();
          Rig.sleep(3000);
          Rig.Tally small = writes.lately();
          Rig.say("small writes: " + small);
          return small.ok() < small.of("") || small.pct(1) > 1000;
        });
  }

  static void keep(Leasehold member, int match) {
    member.events(new Topic<>("match-" + match, Codecs.int64())).keepFor(Duration.ofDays(30));
  }
}
