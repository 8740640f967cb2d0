package dev.leasehold.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulationTest {
  /** Returns how many seeds to run: all of them, but for the quick check's smaller share. */
  private static String seeds(int all) {
    return String.valueOf(all * Integer.getInteger("seeds.percent", 100) / 100);
  }

  @Test
  void everyPromiseHoldsInTheFirstSeeds() throws ReflectiveOperationException {
    assertThat(Main.run("--seeds", seeds(2000))).as("the exit code; the seed is printed").isZero();
  }

  @Test
  void everyPromiseHoldsWhileKeysExpire() throws ReflectiveOperationException {
    assertThat(Main.run("--seeds", seeds(1100), "--expiry")).isZero();
  }

  @Test
  void aMoveEndsThoughItsSourceOpenedItBeforeKnowingItsGeneration()
      throws ReflectiveOperationException {
    assertThat(Main.run("--first", "10704659171", "--seeds", "1", "--expiry")).isZero();
  }

  @Test
  void aTimerMayGoByTheTimeOfCoordinatorsThatWereJustReplaced()
      throws ReflectiveOperationException {
    assertThat(Main.run("--first", "522002586", "--seeds", "1", "--history", "--timers", "--stop"))
        .isZero();
  }

  @Test
  void aHistoryHoldsEveryAppliedWriteOnce() throws ReflectiveOperationException {
    assertThat(Main.run("--seeds", seeds(500), "--history")).isZero();
    assertThat(Main.run("--first", "501", "--seeds", seeds(300), "--history", "--expiry")).isZero();
  }

  @Test
  void consumersGetEveryChangeAndEventInOrder() throws ReflectiveOperationException {
    assertThat(Main.run("--seeds", seeds(200), "--feed")).isZero();
  }

  @Test
  void aQueryShowsEveryAcknowledgedWriteAndNothingElse() throws ReflectiveOperationException {
    assertThat(Main.run("--seeds", seeds(200), "--indexes")).isZero();
    assertThat(Main.run("--first", "201", "--seeds", seeds(80), "--indexes", "--expiry")).isZero();
  }

  @Test
  void aMirrorThatHasCaughtUpHasEveryAcknowledgedWriteAndNothingElse()
      throws ReflectiveOperationException {
    assertThat(Main.run("--seeds", seeds(150), "--mirrors")).isZero();
    assertThat(Main.run("--first", "151", "--seeds", seeds(50), "--mirrors", "--expiry")).isZero();
  }

  @Test
  void writesThatShareACommitKeepEveryPromise() throws ReflectiveOperationException {
    assertThat(Main.run("--seeds", seeds(100), "--saves")).isZero();
  }

  @Test
  void everyTimerRunsOnceAndNoneEarly() throws ReflectiveOperationException {
    assertThat(Main.run("--seeds", seeds(400), "--timers")).isZero();
  }

  @Test
  void everyPromiseHoldsBesideTheLastReleases() throws ReflectiveOperationException {
    assertThat(Main.run("--seeds", seeds(300), "--stop")).isZero();
    assertThat(Main.run("--seeds", seeds(80), "--stop", "--feed", "--timers")).isZero();
  }

  @Test
  void noOutcomeLiesWhereverATurnThrows() throws ReflectiveOperationException {
    assertThat(Main.run("--seeds", seeds(500), "--fault", "THROW")).isZero();
  }

  @Test
  void nothingIsLostOrServedFromOldOrEmptyDisks() throws ReflectiveOperationException {
    assertThat(Main.run("--seeds", seeds(480), "--recovery")).isZero();
  }

  @Test
  void aSeedWithLostDisksReplaysExactly() {
    for (long seed = 1; seed <= 5; seed++) {
      assertThat(Simulation.runRecovery(seed, line -> {}).digest())
          .isEqualTo(Simulation.runRecovery(seed, null).digest());
    }
  }

  @Test
  void crossingTransfersDoNotTimeOutOnLoansFromAnOldRelease() {
    assertThat(Simulation.run(5038828, null).failure()).isNull();
  }

  @Test
  void aSeedReplaysExactlyWhetherItIsTracedOrNot() {
    for (long seed = 1; seed <= 20; seed++) {
      List<String> first = new ArrayList<>();
      List<String> second = new ArrayList<>();
      long digest = Simulation.run(seed, null).digest();
      assertThat(Simulation.run(seed, first::add).digest()).isEqualTo(digest);
      Simulation.run(seed, second::add);
      assertThat(second).isEqualTo(first);
      assertThat(Simulation.run(-seed, null).digest()).isNotEqualTo(digest);
    }
  }
}
