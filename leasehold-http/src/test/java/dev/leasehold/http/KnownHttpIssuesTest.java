package dev.leasehold.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each of these shows a known issue, and fails once that has been fixed. */
@Timeout(120)
class KnownHttpIssuesTest {
  @AutoClose final Game game = new Game();

  private static void expectedToFail(String promise, boolean holds) {
    assertThat(holds).as("This now holds, so take it off the known issues: " + promise).isFalse();
  }

  @Test
  void aLongInAFieldOfAnyType() {
    Game.Hoard hoard = new Game.Hoard();
    hoard.anything = (1L << 53) + 1;
    game.hoards.put("h", hoard);

    expectedToFail(
        "no number goes out in a form that JavaScript rounds",
        game.admin.get("hoard/h").is(200).json().get("anything").isTextual());
  }
}
