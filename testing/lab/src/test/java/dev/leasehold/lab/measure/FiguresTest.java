package dev.leasehold.lab.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FiguresTest {
  private static final long MILLI = 1_000_000;

  private final Meter meter = new Meter();

  private void record(int count, Series series, int second, long millis, boolean answered) {
    for (int i = 0; i < count; i++) {
      meter.record(series, second * 1000L * MILLI, millis * MILLI, answered);
    }
  }

  private Figures figures(int seconds) {
    return new Figures(new Span(0, seconds, meter.take()));
  }

  @Test
  void aQuickFailureIsSlowerThanAnyAnswerAndNoPartOfTheRate() {
    record(980, Series.WRITE, 0, 5, true);
    record(20, Series.WRITE, 0, 0, false);

    Figures figures = figures(1);

    assertThat(figures.number("write_p50_ms")).isCloseTo(5, within(0.1));
    assertThat(figures.number("write_p99_ms")).isEqualTo(Latencies.FAILED_MILLIS);
    assertThat(figures.number("achieved_rate")).isEqualTo(980);
    assertThat(figures.number("errors")).isEqualTo(20);
  }

  @Test
  void readsFromTheHeapDoNotHideThatNearlyEveryWriteFailed() {
    record(850, Series.READ, 0, 0, true);
    record(10, Series.WRITE, 0, 5, true);
    record(140, Series.WRITE, 0, 0, false);
    assertThat(figures(1).collapse()).contains("Only 10 of 150 writes were answered.");

    record(30, Series.WRITE, 0, 5, true);
    record(120, Series.WRITE, 0, 0, false);
    assertThat(figures(1).collapse()).isEmpty();
  }

  @Test
  void anAnswerPastTheDeadlineIsAnError() {
    record(1, Series.READ, 0, 3001, true);

    Figures figures = figures(1);

    assertThat(figures.number("errors")).isEqualTo(1);
    assertThat(figures.number("longest_read_ms")).isEqualTo(3001);
  }

  @Test
  void theWorstWindowShowsAStallThatTheWholeRunHides() {
    for (int second = 0; second < 60; second++) {
      record(100, Series.READ, second, 1, true);
    }
    record(30, Series.READ, 33, 80, true);

    Figures figures = figures(60);

    assertThat(figures.number("read_p99_ms")).isCloseTo(1, within(0.1));
    assertThat(figures.number("worst_5s_read_p99_ms")).isCloseTo(80, within(1.0));
  }

  @Test
  void affectedKeysAreToldApartFromTheOthers() {
    record(1000, Series.WRITE, 0, 4, true);
    record(1, Series.AFFECTED_WRITE, 0, 2900, true);

    Figures figures = figures(1);

    assertThat(figures.number("longest_affected_write_ms")).isEqualTo(2900);
    assertThat(figures.number("longest_other_write_ms")).isEqualTo(4);
    assertThat(figures.number("longest_write_ms")).isEqualTo(2900);
  }

  @Test
  void firstTouchesAreToldApartAndStillCount() {
    record(900, Series.READ, 0, 1, true);
    record(100, Series.FIRST_READ, 0, 8, true);

    Figures figures = figures(1);

    assertThat(figures.number("first_read_p50_ms")).isCloseTo(8, within(0.1));
    assertThat(figures.number("read_p99_ms")).isCloseTo(8, within(0.1));
    assertThat(figures.number("achieved_rate")).isEqualTo(1000);
  }

  @Test
  void aRunHasSettledOnlyAfterItsLastBadSecond() {
    record(1, Series.WRITE, 2, 0, false);
    record(1, Series.WRITE, 4, 1, true);
    record(1, Series.READ, 6, 30, true);

    Figures figures = figures(10);

    assertThat(figures.number("errors_until_s")).isEqualTo(3);
    assertThat(figures.number("loose_from_s")).isEqualTo(7);
  }

  @Test
  void callsOnQuietKeysAndOnOrphansAreCountedApartFromTheOthers() {
    record(7, Series.READ, 0, 1, true);
    record(2, Series.FIRST_WRITE, 0, 1, false);
    record(30, Series.AFFECTED_WRITE, 0, 1, false);
    record(40, Series.RECONNECT_READ, 0, 1, false);
    record(5, Series.QUIET_READ, 0, 1, false);
    record(500, Series.QUIET_WRITE, 0, 8, true);

    Figures figures = figures(1);

    assertThat(figures.fill("{other_errors}/{other_calls} {quiet_errors}/{quiet_calls}"))
        .isEqualTo("2/9 5/505");
    assertThat(figures.number("quiet_write_p99_ms")).isCloseTo(8, within(0.1));
    assertThat(figures.number("achieved_rate")).isEqualTo(7);
  }

  private Span withFault(int from, int until, double recoveryMillis) {
    Phase phase = new Phase(0, 1, List.of(new Phase.Share(0, recoveryMillis, 100)));
    var recoveries = List.of(new Span.Recovery(phase, 100));
    var episodes = List.of(new Span.Episode("kill-owner", from, until, recoveries));
    return new Span(0, 20, meter.take(), Map.of(), Costs.NONE, phase, episodes);
  }

  @Test
  void eachFaultHasItsOwnLineWithAllHostsInIt() {
    record(3, Series.WRITE, 12, 0, false);
    Span first = withFault(10, 20, 2800);
    record(4, Series.WRITE, 19, 0, false);
    Span second = withFault(10, 20, 3100);

    assertThat(new Figures(first.plus(second)).summary())
        .contains("steady, 10 s: 0 errors", "kill-owner, 10 s: 7 errors", "200 orphans, 3100 ms");
  }

  @Test
  void aFaultThatOneHostInflictedLateIsMarked() {
    Span both = withFault(10, 20, 2800).plus(withFault(14, 20, 2800));

    assertThat(new Figures(both).summary()).contains("kill-owner (hosts out of step)");
  }
}
