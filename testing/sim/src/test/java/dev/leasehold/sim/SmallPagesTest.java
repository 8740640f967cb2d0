package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.sim.game.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SmallPagesTest extends Stage {
  /** A member has room for 16 full pages, and holds each back for over 50 ms. */
  @Test
  void pagesThatAreHeldBackTakeOnlyTheirOwnSize() {
    List<CompletableFuture<?>> pages = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      pages.add(Request.open(b.leasehold(), 0).table().async().keys("k", null, 10));
      world.runFor(MILLISECOND);
    }
    world.runFor(SECOND);

    assertThat(
            pages.stream()
                .filter(page -> !page.isDone() || page.isCompletedExceptionally())
                .count())
        .isZero();
  }
}
