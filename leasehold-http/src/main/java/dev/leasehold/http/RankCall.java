package dev.leasehold.http;

import dev.leasehold.Limits;
import dev.leasehold.Ranking;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads places of a ranking that the program has given to the server. A client cannot start one,
 * since that reads the whole table into the heap.
 *
 * @param key null to list from a rank on
 */
record RankCall(Ranking ranking, @Nullable String key, int from, int count, boolean catchesUp)
    implements Call {
  static final int USUAL_PLACES = 100;

  private static final int MOST_ZEROS = 40;

  static RankCall of(Request request, Ranking ranking) {
    String key = request.take("key");
    String fresh = Objects.requireNonNullElse(request.take("catch-up"), "false");
    if (!fresh.matches("true|false")) {
      throw Fault.BAD_REQUEST.because("catch-up is true or false");
    }
    return key == null
        ? new RankCall(
            ranking,
            null,
            request.takeNumber("from", 1, Integer.MAX_VALUE),
            request.takeNumber("limit", USUAL_PLACES, Limits.MAX_INDEX_PAGE),
            fresh.equals("true"))
        : new RankCall(
            ranking,
            Routes.checkKey(key),
            0,
            request.takeNumber("around", 0, Limits.MAX_INDEX_PAGE),
            fresh.equals("true"));
  }

  @Override
  public CompletableFuture<Answer> start(byte[] body, Executor loop, Capacity.Room room) {
    return (catchesUp ? ranking.catchUp() : CompletableFuture.<Void>completedFuture(null))
        .thenApplyAsync(unused -> answer(), loop);
  }

  private Answer answer() {
    List<Ranking.Place> places =
        key == null ? ranking.from(from, count) : ranking.around(key, count);
    if (key != null && places.isEmpty()) {
      throw Fault.ABSENT.because("The key has no place in this ranking");
    }
    return Answer.of(
        Json.object(
            "places", places.stream().map(RankCall::shown).toList(),
            "size", Math.toIntExact(ranking.size())));
  }

  /** A score is a string, as every number is that JavaScript could round. */
  private static Object shown(Ranking.Place place) {
    BigDecimal score = place.score();
    return Json.object(
        "rank", Math.toIntExact(place.rank()),
        "key", place.key(),
        "score", Math.abs(score.scale()) > MOST_ZEROS ? score.toString() : score.toPlainString());
  }
}
