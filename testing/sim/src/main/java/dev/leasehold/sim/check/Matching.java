package dev.leasehold.sim.check;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Gives each of some things a partner of its own, by augmenting paths. */
final class Matching<A, B> {
  private final List<A> seekers;
  private final List<B> offers;
  private final BiPredicate<A, B> fits;

  /** For each offer, the seeker that has it, or -1. */
  private final int[] takers;

  private Matching(List<A> seekers, List<B> offers, BiPredicate<A, B> fits) {
    this.seekers = seekers;
    this.offers = offers;
    this.fits = fits;
    takers = new int[offers.size()];
    Arrays.fill(takers, -1);
  }

  /** Returns a seeker that must go without, or null if all can be served. */
  static <A, B> @Nullable A leftOver(List<A> seekers, List<B> offers, BiPredicate<A, B> fits) {
    Matching<A, B> matching = new Matching<>(seekers, offers, fits);
    for (int seeker = 0; seeker < seekers.size(); seeker++) {
      if (!matching.serve(seeker, new boolean[offers.size()])) {
        return seekers.get(seeker);
      }
    }
    return null;
  }

  private boolean serve(int seeker, boolean[] tried) {
    for (int offer = 0; offer < takers.length; offer++) {
      if (!tried[offer] && fits.test(seekers.get(seeker), offers.get(offer))) {
        tried[offer] = true;
        if (takers[offer] < 0 || serve(takers[offer], tried)) {
          takers[offer] = seeker;
          return true;
        }
      }
    }
    return false;
  }
}
