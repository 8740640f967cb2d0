package dev.leasehold.http;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads one key of a table, or several. */
record KeyReads<V>(Catalog.Served<V> served, Workers workers) {
  static final int MOST_KEYS = 1000;

  /** So many are read at once while nothing is known of their size. */
  private static final int FIRST_ROUND = 16;

  Call one(Request request, String key) {
    Condition condition = Condition.of(request);
    return (body, loop) ->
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
    String tag = served.form().tagOf(value);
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
    return (body, loop) ->
        CompletableFuture.supplyAsync(() -> keysIn(body), workers.callers)
            .thenCompose(keys -> readRest(keys, Json.object(), 0))
            .thenApply(values -> Answer.of(Json.object("values", values)));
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

  /** Reads in rounds, so that an answer that is too large is refused before it fills the heap. */
  private CompletableFuture<Map<String, @Nullable Object>> readRest(
      List<String> keys, Map<String, @Nullable Object> values, long bytesSoFar) {
    if (keys.isEmpty()) {
      return CompletableFuture.completedFuture(values);
    }
    int largest = served.form().largestBytes();
    int round = Math.min(keys.size(), largest == 0 ? FIRST_ROUND : 1 + Answer.MOST_BYTES / largest);
    return served
        .table()
        .async()
        .getAll(keys.subList(0, round))
        .thenComposeAsync(
            found -> {
              long bytes = bytesSoFar;
              for (Map.Entry<String, V> each : found.entrySet()) {
                byte[] json = served.form().json(each.getValue());
                bytes += json.length;
                if (bytes > Answer.MOST_BYTES) {
                  throw Fault.TOO_LARGE.because("The values pass 16 MiB. Ask for fewer keys");
                }
                values.put(each.getKey(), new Json.Written(json));
              }
              return readRest(keys.subList(round, keys.size()), values, bytes);
            },
            workers.callers);
  }
}
