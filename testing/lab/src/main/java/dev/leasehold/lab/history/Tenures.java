package dev.leasehold.lab.history;

import dev.leasehold.lab.history.Violation.Kind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks promise P5. A tenure is the time for which one member may answer for a key: from when it
 * began to serve it, until it stopped or its own count of its lease ran out. Before that end, the
 * key is neither granted to another member nor served by one.
 */
final class Tenures {
  /** In the order in which they happen at one epoch. */
  private enum Step {
    GRANTED,
    SERVING,
    STOPPED
  }

  private record Event(int key, long epoch, long member, Step step, long nanos) {}

  private static final Comparator<Event> ORDER =
      Comparator.comparingInt(Event::key)
          .thenComparingLong(Event::epoch)
          .thenComparingLong(Event::member)
          .thenComparing(Event::step)
          .thenComparingLong(Event::nanos);

  private final Timeline timeline;
  private final Findings findings;
  private final List<Event> events = new ArrayList<>();
  private final Map<Long, Long> leaseEnds = new HashMap<>();

  private Tenures(Timeline timeline, Findings findings) {
    this.timeline = timeline;
    this.findings = findings;
  }

  /** Checks the members' and the coordinator's records, and returns how many tenures there were. */
  static long check(Path folder, List<Tape> tapes, Timeline timeline, Findings findings) {
    var tenures = new Tenures(timeline, findings);
    tapes.forEach(tenures::read);
    Audits.readGrants(
        folder,
        grant ->
            tenures.events.add(
                new Event(
                    Audits.number(grant.key()),
                    grant.epoch(),
                    grant.member(),
                    Step.GRANTED,
                    timeline.endOfWallMillis(grant.wallMillis()))));
    return tenures.check();
  }

  /** Beginnings count as late as the skew allows, and ends as early. */
  private void read(Tape tape) {
    for (int row = 0; row < tape.rows(); row++) {
      long what = tape.get(row, 0);
      long nanos = tape.get(row, TenureRecorder.NANOS);
      long member = tape.get(row, TenureRecorder.MEMBER);
      int key = (int) tape.get(row, TenureRecorder.KEY);
      long epoch = tape.get(row, TenureRecorder.EPOCH);
      if (what == TenureRecorder.SERVING) {
        events.add(new Event(key, epoch, member, Step.SERVING, timeline.end(tape, nanos)));
      } else if (what == TenureRecorder.STOPPED) {
        events.add(new Event(key, epoch, member, Step.STOPPED, timeline.start(tape, nanos)));
      } else if (what == TenureRecorder.LEASE_UNTIL) {
        leaseEnds.merge(member, timeline.start(tape, nanos), Math::max);
      }
    }
  }

  private long check() {
    Event[] sorted = events.toArray(Event[]::new);
    Arrays.parallelSort(sorted, ORDER);
    long tenures = 0;
    for (int i = 0; i < sorted.length; i++) {
      if (sorted[i].step == Step.SERVING) {
        tenures++;
        checkTenure(sorted, i);
      }
    }
    return tenures;
  }

  /** Compares a tenure with what follows it, up to the next other member's. */
  private void checkTenure(Event[] sorted, int index) {
    Event tenure = sorted[index];
    long end = leaseEnds.getOrDefault(tenure.member, Long.MIN_VALUE);
    for (int i = index + 1;
        i < sorted.length && sorted[i].key == tenure.key && end > tenure.nanos;
        i++) {
      Event next = sorted[i];
      if (next.member == tenure.member) {
        // A member that fences its own key goes on under a new epoch, which has its own check.
        if (next.step == Step.SERVING && next.epoch > tenure.epoch) {
          return;
        }
        if (next.step == Step.STOPPED && next.epoch == tenure.epoch) {
          end = Math.min(end, next.nanos);
        }
      } else if (next.step != Step.STOPPED && next.nanos < end) {
        report(tenure, end, next);
        return;
      } else if (next.step == Step.SERVING) {
        return;
      }
    }
  }

  private void report(Event tenure, long end, Event next) {
    boolean grant = next.step == Step.GRANTED;
    findings.add(
        grant ? Kind.EARLY_GRANT : Kind.TWO_OWNERS,
        "key %d: member %d could serve it at epoch %d from %s to %s, but member %d %s at epoch %d by %s"
            .formatted(
                tenure.key,
                tenure.member,
                tenure.epoch,
                Timeline.seconds(tenure.nanos),
                Timeline.seconds(end),
                next.member,
                grant ? "was granted it" : "began to serve it",
                next.epoch,
                Timeline.seconds(next.nanos)));
  }
}
