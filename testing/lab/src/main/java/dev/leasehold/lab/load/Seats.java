package dev.leasehold.lab.load;

import dev.leasehold.lab.history.State;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Which player has each rank of activity in each member. Only {@code roaming} changes that, in
 * rounds that every member works out alike, with no messages.
 */
final class Seats {
  private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final World world;
  private final int firstPlayer;
  private final int members;
  private final boolean roaming;
  private final int[] rowOfRank;
  private final int[] shiftOfRank;
  private long rounds;
  private int newcomers;

  Seats(World world) {
    this.world = world;
    firstPlayer = world.banks();
    members = world.members();
    roaming = world.workload() == Workload.ROAMING;
    rowOfRank = IntStream.range(0, roaming ? world.rows() : 0).toArray();
    shiftOfRank = new int[rowOfRank.length];
  }

  int player(int member, int rank) {
    return roaming
        ? firstPlayer + rowOfRank[rank] * members + (member + shiftOfRank[rank]) % members
        : firstPlayer + rank * members + member;
  }

  /** Plays the rounds that have come since the traffic began. */
  void advanceTo(long elapsedNanos) {
    while (roaming && rounds < elapsedNanos / ROUND_NANOS) {
      playRound(new SplittableRandom(State.tag(world.seed()) + ++rounds));
    }
  }

  /**
   * Moves a fifth of the players. A twentieth give way to newcomers or, if the store has none, to
   * ones from the coldest quarter.
   */
  private void playRound(SplittableRandom random) {
    int ranks = rowOfRank.length;
    for (int rank = 0; rank < ranks; rank++) {
      int lot = random.nextInt(20);
      if (lot < 4 && members > 1) {
        shiftOfRank[rank] = (shiftOfRank[rank] + random.nextInt(1, members)) % members;
      } else if (lot == 4 && world.spareRows() > 0) {
        rowOfRank[rank] = world.rowOfNewcomers(newcomers++);
      } else if (lot == 4) {
        int cold = ranks - 1 - random.nextInt(ranks / 4 + 1);
        swap(rowOfRank, rank, cold);
        swap(shiftOfRank, rank, cold);
      }
    }
  }

  private static void swap(int[] array, int i, int j) {
    int first = array[i];
    array[i] = array[j];
    array[j] = first;
  }
}
