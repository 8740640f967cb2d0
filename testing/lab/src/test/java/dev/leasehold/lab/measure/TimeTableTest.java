package dev.leasehold.lab.measure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.lab.process.Activity;
import dev.leasehold.lab.process.Cores;
import dev.leasehold.lab.process.Use;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimeTableTest {
  private static final Cores BUSY = new Cores(6, 2, 0, 0, 2);
  private static final Use USUAL = new Use(5, 1, 0.5, 0);

  /** One member on a machine of its own, which is idle for 10 s and then recovers from a fault. */
  private static Span host(int member, double millis, long keys, Cores cores, Use use) {
    String name = "member-" + member;
    Activity machine =
        new Activity(
            "members",
            List.of(
                new Activity.Interval(
                    0,
                    10,
                    new Cores(0, 0, 0, 0, 10),
                    Map.of("member/engine", Use.NONE),
                    Map.of(name, Use.NONE)),
                new Activity.Interval(
                    10, 20, cores, Map.of("member/engine", use), Map.of(name, use))));
    Phase phase = new Phase(10, 10 + millis / 1000, List.of(new Phase.Share(member, millis, keys)));
    return new Span(
        0,
        20,
        List.of(),
        Map.of(),
        new Costs(Map.of(), Map.of(), List.of(machine)),
        new Phase(0, 10, List.of(new Phase.Share(member, 4, 100))),
        List.of(new Span.Episode("kill-zone", 10, 20, List.of(new Span.Recovery(phase, 0)))));
  }

  private static String withLast(long keys, Cores cores, Use use) {
    return TimeTable.of(
        IntStream.range(0, 9)
            .mapToObj(member -> host(member, 1000 + 100 * member, 100, BUSY, USUAL))
            .reduce(host(9, 9000, keys, cores, use), Span::plus),
        List.of());
  }

  @Test
  void eachPhaseHasItsOwnSpreadAndItsOwnUseOfTheMachines() {
    assertThat(withLast(100, BUSY, USUAL))
        .containsSubsequence(
            "kill-zone at 10 s: members whose orphans all take writes | 1400.0 | 1800.0 | 9000.0 |",
            "Steady load (10.0 s)",
            "| members (10) | 0% | 0% | 0% | 0% | 100% |",
            "no long tail",
            "until 90% had finished (1.8 s)",
            "| members (10) | 60% | 20% | 0% | 0% | 20% |",
            "| member/engine | 4.00 | 1.00 | 0.50 |",
            "member 9: waiting for others");
  }

  @Test
  void theLastAreToldApartByWhatHeldThemUp() {
    assertThat(withLast(400, BUSY, USUAL)).contains("member 9: more work");
    assertThat(withLast(100, new Cores(4, 2, 0, 4, 0), USUAL))
        .contains("member 9: a slower machine");
    assertThat(withLast(100, BUSY, new Use(5, 1, 9, 0))).contains("member 9: waiting for a core");
  }
}
