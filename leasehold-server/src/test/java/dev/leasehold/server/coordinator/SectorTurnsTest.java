package dev.leasehold.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.lease.TimerMessages.RunSectors;
import dev.leasehold.internal.member.Tuning;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SectorTurnsTest {
  private static final int ALL = 0b1111;

  private final Set<Long> members = new HashSet<>(Set.of(1L, 2L));
  private final SectorTurns turns = new SectorTurns(members::contains);

  @Test
  void aSectorIsGivenToAnotherOnlyOnceItsRunnerHasBeenTold() {
    assertThat(turns.offer(1, ALL, 0, 0).sectors()).isEqualTo(ALL);
    assertThat(turns.offer(2, ALL, 0, 0)).isEqualTo(new RunSectors(0, true));
    assertThat(turns.offer(1, ALL, 0, 0).sectors()).isEqualTo(0b1100);
    assertThat(turns.offer(2, ALL, 0, 0)).isEqualTo(new RunSectors(0b0011, false));
  }

  @Test
  void aRunnerThatFallsSilentOrLeavesIsReplaced() {
    long laterNanos = Tuning.SILENT_RUNNER_NANOS + 1;
    turns.offer(1, ALL, 0, 0);
    assertThat(turns.offer(2, ALL, 0, laterNanos).sectors()).isEqualTo(ALL);
    members.remove(2L);
    assertThat(turns.offer(1, ALL, 0, laterNanos).sectors()).isEqualTo(ALL);
  }

  @Test
  void anUnfitRunnerKeepsOnlyWhatNobodyCanRunBetter() {
    turns.offer(1, ALL, ALL, 0);
    turns.offer(2, ALL, 0b0001, 0);
    assertThat(turns.offer(1, ALL, ALL, 0)).isEqualTo(new RunSectors(0b0001, false));
    assertThat(turns.offer(2, ALL, 0b0001, 0).sectors()).isEqualTo(0b1110);
  }

  @Test
  void aNewLeaderLeavesEachRunnerWhatItHad() {
    assertThat(turns.offer(1, 0b0101, 0, 0).sectors()).isEqualTo(0b0101);
    assertThat(turns.offer(2, 0b1010, 0, 0).sectors()).isEqualTo(0b1010);
    assertThat(turns.offer(1, 0b0101, 0, 0).sectors()).isEqualTo(0b0101);
  }
}
