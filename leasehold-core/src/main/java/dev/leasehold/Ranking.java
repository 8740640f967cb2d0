package dev.leasehold;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A leaderboard of a JSON table, in this process's heap. Get one from {@link Table#ranking}, and
 * keep it. To change a score, write the key as usual.
 *
 * <pre>{@code
 * Ranking board = scores.ranking("points");
 * List<Ranking.Place> best = board.top(100);
 * List<Ranking.Place> rivals = board.around("ada", 5);
 * }</pre>
 *
 * <p>The highest score has rank 1. Equal scores are ordered by any further fields, and then by
 * their keys' names, so no two keys share a rank. A key is left out unless its first field is a
 * number, and it has all others; see {@link Index}.
 *
 * <p>It follows the table as a {@link Mirror} does: a little later, and in the end exactly. Its
 * reads take microseconds, and any thread may make them. Each throws {@link NotAppliedException}
 * until it {@linkplain #isReady is ready}, and once it or its member is closed.
 */
public interface Ranking extends AutoCloseable {
  /**
   * A key's place.
   *
   * @param rank 1 for the best
   * @param score the value of the first field. An infinity is 1E+309 or its negative
   */
  record Place(long rank, String key, BigDecimal score) {}

  /** Returns the name of the table that it ranks. */
  String tableName();

  /** Returns how many keys have a place. */
  long size();

  /** Returns the best so many, up to {@link Limits#MAX_INDEX_PAGE}. */
  default List<Place> top(int count) {
    return from(1, count);
  }

  /** Returns so many places from this rank on, up to {@link Limits#MAX_INDEX_PAGE}. */
  List<Place> from(long rank, int count);

  /** Returns a key's place, or nothing if it has none. */
  Optional<Place> placeOf(String key);

  /**
   * Returns a key's place with up to so many on each side, best first, or an empty list if it has
   * none. There may be up to {@link Limits#MAX_INDEX_PAGE} on each side.
   */
  List<Place> around(String key, int neighbours);

  /** Returns whether it has read the whole table. */
  boolean isReady();

  /** See {@link Mirror#lag}. */
  Duration lag();

  /**
   * Returns a future that completes once it shows every write that was acknowledged before this
   * call, such as the caller's own new score. See {@link Mirror#catchUp}.
   */
  CompletableFuture<Void> catchUp();

  /** Stops following the table, and frees the memory. */
  @Override
  void close();
}
