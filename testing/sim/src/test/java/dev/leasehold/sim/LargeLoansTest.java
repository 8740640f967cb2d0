package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.MovePolicy;
import dev.leasehold.Table;
import dev.leasehold.Transaction;
import dev.leasehold.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A member lends maps of 3 MiB to others, who run a transaction that it does not have. */
class LargeLoansTest {
  private static final int MAP_BYTES = 3 << 20;
  private static final int BORROWERS = 6;

  private static final Transaction<Long, Long> SURVEY =
      new Transaction<>("survey", 1, Codecs.int64(), Codecs.int64(), (cells, number) -> number);

  private final World world = new World(1, null);
  private final Cluster cluster =
      new Cluster(world, Mix.plain(1 + BORROWERS, 1, MovePolicy.NEVER_MOVE, true));
  private final Service lender;

  LargeLoansTest() {
    cluster.memoryBytes = 8 << 20;
    cluster.services.get(0).crash();
    lender = cluster.replace(cluster.services.get(0), false);
    assertThat(world.runUntil(lender::up, 5 * SECOND)).isTrue();
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void whatItHasLentStaysNearItsCapAndEveryBorrowerIsServed() {
    List<CompletableFuture<?>> surveys = new ArrayList<>();
    long mostBytes = 0;
    for (int i = 1; i <= BORROWERS; i++) {
      finish(maps(lender).async().put("map" + i, new byte[MAP_BYTES]));
      finish(maps(lender).async().release("map" + i));
    }
    cluster.slowStore(100 * MILLISECOND, 3 * SECOND);
    for (int i = 1; i <= BORROWERS; i++) {
      Service borrower = cluster.services.get(i);
      borrower.slowSideThread(3 * SECOND);
      // The request for the loan comes while the map is being loaded, before it could be evicted.
      var unused = maps(lender).async().prefer("map" + i);
      world.runFor(20 * MILLISECOND);
      surveys.add(
          borrower
              .leasehold()
              .withTimeout(Duration.ofSeconds(30))
              .transactAsync(
                  SURVEY,
                  List.of(maps(borrower).key("notes" + i), maps(borrower).key("map" + i)),
                  0L));
      world.runFor(300 * MILLISECOND);
      mostBytes = Math.max(mostBytes, lender.leasehold().stats().ownedBytes());
    }

    assertThat(lender.leasehold().stats().loans()).isGreaterThanOrEqualTo(3);
    assertThat(mostBytes).isLessThan(2 * cluster.memoryBytes);
    surveys.forEach(this::finish);
  }

  private void finish(CompletableFuture<?> call) {
    world.runUntil(call::isDone, 30 * SECOND);
    assertThat(call).isCompleted();
  }

  private static Table<byte[]> maps(Service member) {
    return member.leasehold().table("map", Codecs.bytes());
  }
}
