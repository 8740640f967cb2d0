package dev.leasehold.lab.history;

import static dev.leasehold.lab.history.TenureRecorder.LEASE_UNTIL;
import static dev.leasehold.lab.history.TenureRecorder.SERVING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.lab.history.Violation.Kind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One host writes each key in the tenth hour, and another reads them. There are three parts. */
class PartsTest {
  private static final int KEYS = 7;
  private static final int PARTS = 3;

  @TempDir Path folder;
  private Recorder east;
  private Recorder west;

  @BeforeEach
  void writeEachKey() {
    east = new Recorder(folder.resolve("east"), "ada");
    west = new Recorder(folder.resolve("west"), "bo");
    for (int key = 0; key < KEYS; key++) {
      east.applied(east.invoke(key, key, Recorder.NO_KEY, 5, at(10)), at(11), written(key), null);
      west.finalRead(key, at(90), at(91), written(key));
    }
  }

  @Test
  void everyCallIsCheckedOnce() {
    Verdict verdict = check(0);
    assertThat(verdict.violations()).isZero();
    assertThat(verdict.operationsChecked()).isEqualTo(2 * KEYS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void aStaleReadOfAnyKeyIsFound(int key) {
    west.read(key, at(20), at(21), State.initial(key));
    assertFinds(Kind.NOT_LINEARIZABLE, 0);
  }

  @Test
  void soIsOneThatOnlyTheClocksCorrectionShows() {
    west.read(4, at(5), at(6), State.initial(4));
    assertFinds(Kind.NOT_LINEARIZABLE, 15);
  }

  @Test
  void aLostWriteIsFound() {
    int attempt = east.invoke(99, 5, Recorder.NO_KEY, 1, at(30));
    east.applied(attempt, at(31), written(5).after(99, 1), null);
    assertFinds(Kind.LOST_WRITE, 0);
  }

  @Test
  void twoOwnersAreFoundByALeaseThatNamesNoKey() {
    var owner = new TenureRecorder(folder.resolve("east"), "owner");
    owner.record(LEASE_UNTIL, at(50), 1, 0, 0);
    owner.record(SERVING, at(1), 1, 5, 10);
    new TenureRecorder(folder.resolve("west"), "heir").record(SERVING, at(20), 2, 5, 11);
    assertFinds(Kind.TWO_OWNERS, 0);
  }

  @Test
  void aTransferBetweenPartsIsRefusedAndNotHalfChecked() {
    east.invoke(99, 0, 1, 5, at(30));
    assertThatThrownBy(() -> check(0)).hasMessageContaining("on one host");
  }

  private void assertFinds(Kind kind, int westIsBehindHours) {
    assertThat(check(westIsBehindHours).examples())
        .extracting(Violation::kind)
        .containsExactly(kind);
  }

  private Verdict check(int westIsBehindHours) {
    List<Path> parts = IntStream.range(0, PARTS).mapToObj(i -> folder.resolve("part" + i)).toList();
    Parts.split(folder.resolve("east"), "east", 0, below(parts, "east"));
    Parts.split(folder.resolve("west"), "west", at(westIsBehindHours), below(parts, "west"));
    Clocks clocks = Clocks.within(Duration.ofMillis(10));
    return IntStream.range(0, PARTS)
        .mapToObj(i -> Checker.checkPart(parts.get(i), KEYS, i, PARTS, clocks))
        .reduce(Verdict::plus)
        .orElseThrow();
  }

  private static List<Path> below(List<Path> parts, String host) {
    return parts.stream().map(part -> part.resolve(host)).toList();
  }

  private static State written(int key) {
    return State.initial(key).after(key, 5);
  }

  private static long at(int hours) {
    return TimeUnit.HOURS.toNanos(hours);
  }
}
