package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.rpc.LogMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReignsTest {
  private static final byte[] ROLES = {1};

  @TempDir Path root;
  private final Reigns reigns = new Reigns();

  /** Term 5 has the entries 2 and 3, and term 7 has 5 and 6. */
  private void logTwoReigns() {
    assertThat(reigns.apply(2, Reigns.beginning(5, 55, 0))).isTrue();
    assertThat(reigns.apply(3, ROLES)).isFalse();
    reigns.apply(5, Reigns.beginning(7, 77, 9));
    reigns.apply(6, ROLES);
  }

  private static void assertHoldsThoseAlone(Reigns reigns) {
    assertThat(reigns.newest()).isEqualTo(new LogMark(7, 77, 6));
    assertThat(reigns.holds(new LogMark(5, 55, 3))).isTrue();
    assertThat(reigns.holds(new LogMark(7, 77, 5))).isTrue();
    assertThat(reigns.holds(new LogMark(5, 55, 4))).as("a later entry of an old leader").isFalse();
    assertThat(reigns.holds(new LogMark(6, 66, 3))).as("a leader in between").isFalse();
    assertThat(reigns.holds(new LogMark(7, 78, 5))).as("a term that was used twice").isFalse();
    assertThat(reigns.holds(new LogMark(8, 88, 6))).as("a later leader").isFalse();
  }

  @Test
  void aMarkIsHeldOnlyIfThatVeryLeaderGotSoFar() {
    logTwoReigns();
    assertHoldsThoseAlone(reigns);
  }

  @Test
  void aSnapshotKeepsAllInAFormThatNeverChanges() throws IOException {
    logTwoReigns();
    reigns.apply(6, Reigns.loss(7, new LogMark(5, 55, 4)));
    reigns.addTo(folder -> {}).writeTo(root.resolve("state"));
    assertThat(HexFormat.of().formatHex(Files.readAllBytes(root.resolve("reigns"))))
        .isEqualTo("%016x".repeat(9).formatted(0, 9, 7, 5, 55, 3, 7, 77, 6));

    Reigns restored = Reigns.restore(root.resolve("state"));
    assertHoldsThoseAlone(restored);
    assertThat(restored.unorderedHistory()).isEqualTo(9);
    assertThat(restored.lossIn(8)).isEqualTo(7);
    assertThat(restored.lossIn(Terms.beginHistory(0, 8))).isZero();
  }

  @Test
  void aMarkFromBeforeTheOldestReignThatIsKeptPasses() {
    for (int term = 1; term <= Reigns.MOST_KEPT + 2; term++) {
      reigns.apply(term, Reigns.beginning(term, term, 0));
    }
    assertThat(reigns.holds(new LogMark(1, 1, 9))).isTrue();
    assertThat(reigns.holds(new LogMark(2, 2, 9))).isFalse();
  }
}
