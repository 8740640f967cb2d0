package dev.leasehold.compatibility;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.processes.Releases;
import java.net.URLClassLoader;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs of the known issues. Each says what should hold, and asserts that it does not yet. */
class KnownRollbackIssuesTest {
  private static final ClassLoader OWN = KnownRollbackIssuesTest.class.getClassLoader();

  public record Player(long gold) {}

  public record Rank(List<String> perks) {
    static final Rank NOVICE = new Rank(List.of("novice"));
  }

  public record Ranked(long gold, Rank rank) {
    public Ranked {
      rank = rank == null ? Rank.NOVICE : rank;
    }
  }

  @Test
  void aFieldWithASharedDefaultAfterARollbackToRelease090() throws Exception {
    byte[] first = ReleasedCodec.of(OWN, null, Player.class).open(null);
    byte[] entry = ReleasedCodec.of(OWN, null, Ranked.class).open(first);
    try (URLClassLoader library = ReleasedCodec.load(Releases.classPath("0.9.0"))) {
      assertThatThrownBy(
              () -> ReleasedCodec.of(library, null, Ranked.class).open(entry),
              "This now holds, so take it off the known issues: an admitted class can come back")
          .hasMessageContaining("$.rank");
    }
  }
}
