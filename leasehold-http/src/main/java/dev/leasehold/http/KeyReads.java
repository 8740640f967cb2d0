package dev.leasehold.http;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads one key of a table, or several. */
final class KeyReads<V> {
  static final int MOST_KEYS = 1000;

  /** At most so many are read at once, so that an answer that is too large is refused early. */
  private static final int ROUND = 64;

  private final Catalog.Served<V> served;
  private final Workers workers;

  KeyReads(Catalog.Served<V> served, Workers workers) {
    this.served = served;
    this.workers = workers;
  }

  Call one(Request request, String key) {
    Condition condition = Condition.of(request);
    return (body, loop, room) ->
        served
            .table()
            .async()
            .get(key)
            .thenApplyAsync(
                value -> answer(value, condition), workers.forValuesOf(served.form(), loop));
  }

  private Answer answer(@Nullable V value, Condition condition) {
    if (value == null) {
      return Fault.ABSENT.because("It was never written, or is deleted or expired").answer();
    }
    String tag = served.tagOf(value);
    if (!condition.meetsMatch(tag)) {
      return Fault.PRECONDITION_FAILED.because("The key has another value").answer();
    }
    Answer answer =
        condition.meetsNoneMatch(tag)
            ? new Answer(200, Answer.JSON, served.form().json(value))
            : Answer.empty(304);
    return answer.with("etag", tag);
  }

  Call several() {
    return (body, loop, room) ->
        CompletableFuture.supplyAsync(() -> keysIn(body), workers.callers)
            .thenCompose(keys -> new Gathering(keys, room).readFrom(0));
  }

  private static List<String> keysIn(byte[] body) {
    Object keys = Json.objectWith("The body", Json.parseBody(body), "keys").get("keys");
    String demand = "The body's keys must be a list of strings";
    List<?> all = Json.as(List.class, keys, demand);
    if (all.size() > MOST_KEYS) {
      throw Fault.TOO_LARGE.because("One request reads at most " + MOST_KEYS + " keys");
    }
    return all.stream()
        .map(key -> Routes.checkKey(Json.as(String.class, key, demand)))
        .distinct()
        .toList();
  }

  /** The values of one request. Each is written and counted as it comes. */
  private final class Gathering {
    private final List<String> keys;
    private final Capacity.Room room;
    private final Map<String, Json.Written> found = new HashMap<>();
    private long bytes;
    private volatile @Nullable Problem refusal;

    Gathering(List<String> keys, Capacity.Room room) {
      this.keys = keys;
      this.room = room;
    }

    CompletableFuture<Answer> readFrom(int first) {
      if (first >= keys.size() || refusal != null) {
        return CompletableFuture.completedFuture(answer());
      }
      long fitting = Answer.MOST_BYTES / Math.max(1, served.form().likelyCost());
      int count = (int) Math.max(1, Math.min(ROUND, fitting));
      CompletableFuture<?>[] round =
          keys.stream().skip(first).limit(count).map(this::read).toArray(CompletableFuture[]::new);
      return CompletableFuture.allOf(round)
          .thenComposeAsync(unused -> readFrom(first + count), workers.callers);
    }

    private CompletableFuture<?> read(String key) {
      return refusal != null
          ? CompletableFuture.completedFuture(null)
          : served
              .table()
              .async()
              .get(key)
              .thenAcceptAsync(value -> take(key, value), workers.encoders);
    }

    private void take(String key, @Nullable V value) {
      if (value != null && refusal == null) {
        count(key, served.form().json(value));
      }
    }

    private synchronized void count(String key, byte[] json) {
      bytes += json.length;
      if (bytes > Answer.MOST_BYTES) {
        refusal = Fault.TOO_LARGE.because("The values pass 16 MiB. Ask for fewer keys");
      } else if (!room.tryHoldAtLeast(bytes)) {
        refusal = Capacity.tooManyBytes();
      } else {
        found.put(key, new Json.Written(json));
      }
    }

    private synchronized Answer answer() {
      Problem problem = refusal;
      if (problem != null) {
        throw problem;
      }
      Map<String, @Nullable Object> values = Json.object();
      keys.stream().filter(found::containsKey).forEach(key -> values.put(key, found.get(key)));
      return Answer.of(Json.object("values", values));
    }
  }
}
