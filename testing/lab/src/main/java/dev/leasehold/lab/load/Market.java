package dev.leasehold.lab.load;

import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** Draws the accounts of {@code market} and its variants. Every member draws them alike. */
final class Market {
  private static final double SKEW = 1.5;
  private static final double FLAT_SKEW = 1.1;
  private static final int SEPARATE_MARKETS = 4;
  private static final long SHIFT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MOST_GOLD = 5;

  private final World world;
  private final SplittableRandom random;
  private final int markets;
  private final DiscreteSampler ranks;

  Market(World world, SplittableRandom random) {
    this.world = world;
    this.random = random;
    markets =
        world.workload() == Workload.MARKETS
            ? Math.min(SEPARATE_MARKETS, world.firstExtra() / 2)
            : 1;
    double skew = world.workload() == Workload.MARKET_FLAT ? FLAT_SKEW : SKEW;
    ranks = RejectionInversionZipfSampler.of(random::nextLong, world.firstExtra() / markets, skew);
  }

  int account(long elapsedNanos) {
    return key(random.nextInt(markets), ranks.sample(), elapsedNanos);
  }

  Write transfer(long elapsedNanos) {
    int market = random.nextInt(markets);
    int from = ranks.sample();
    int to = ranks.sample();
    while (to == from) {
      to = ranks.sample();
    }
    // The second draw is the flatter, so in one direction alone the busiest would run out of gold.
    boolean back = random.nextBoolean();
    return new Write(
        Write.Kind.TRANSFER,
        key(market, back ? to : from, elapsedNanos),
        key(market, back ? from : to, elapsedNanos),
        1 + random.nextInt(MOST_GOLD));
  }

  private int key(int market, int rank, long elapsedNanos) {
    long shifts = world.workload() == Workload.MARKET_SHIFTING ? elapsedNanos / SHIFT_NANOS : 0;
    long busiest = shifts <= 0 ? World.HOTTEST_KEY : world.draw(shifts, world.firstExtra());
    return (int) ((busiest + (rank - 1L) * markets + market) % world.firstExtra());
  }
}
