package dev.leasehold.http;

import dev.leasehold.CodecException;
import dev.leasehold.History;
import dev.leasehold.RequestId;
import dev.leasehold.internal.access.Token;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Reads a page of a key's history, without what it tells of tables that the token may not see. */
final class HistoryCall<V> implements Call {
  static final int USUAL_ENTRIES = 100;
  static final int MOST_ENTRIES = 1000;

  private final Token token;
  private final Catalog catalog;
  private final Catalog.Served<V> served;
  private final String key;
  private final Workers workers;
  private final History.@Nullable Id before;
  private final int limit;

  HistoryCall(
      Request request, Catalog catalog, Catalog.Served<V> served, String key, Workers workers) {
    this.catalog = catalog;
    this.served = served;
    this.key = key;
    this.workers = workers;
    token = request.token;
    String from = request.take("before");
    try {
      before = from == null ? null : History.Id.parse(from);
    } catch (IllegalArgumentException e) {
      throw Fault.BAD_REQUEST.because(String.valueOf(e.getMessage()));
    }
    limit = request.takeNumber("limit", USUAL_ENTRIES, MOST_ENTRIES);
  }

  @Override
  public CompletableFuture<Answer> start(byte[] body, Executor loop, Capacity.Room room) {
    return CompletableFuture.supplyAsync(this::page, workers.history);
  }

  private Answer page() {
    History.Listing<V> listing;
    try {
      listing = served.table().history().list(key, before, limit);
    } catch (IllegalStateException | UnsupportedOperationException e) {
      throw Fault.NO_HISTORY.because(String.valueOf(e.getMessage()));
    }
    List<Json.Written> entries = new ArrayList<>();
    History.Id next = listing.next();
    long bytes = 0;
    for (History.Entry<V> entry : listing.entries()) {
      byte[] json = Json.write(show(entry));
      entries.add(new Json.Written(json));
      bytes += json.length;
      if (bytes > Answer.MOST_BYTES) {
        next = entry.id();
        break;
      }
    }
    return Answer.of(
        Json.object(
            "entries",
            entries,
            "since",
            listing.since().toString(),
            "next",
            next == null ? null : next.toString()));
  }

  private Map<String, @Nullable Object> show(History.Entry<V> entry) {
    List<?> partners =
        entry.partners().stream()
            .filter(partner -> token.mayReadHistory(partner.table()))
            .map(
                partner ->
                    Json.object(
                        "table", partner.table(),
                        "key", partner.key(),
                        "version", Long.toString(partner.version())))
            .toList();
    // The argument and the request's name speak of all of a transaction's keys.
    int hidden = entry.partners().size() - partners.size();
    RequestId request = entry.request().orElse(null);
    boolean isProcedure = entry.kind() == History.Kind.PROCEDURE;
    return Json.object(
        "id",
        entry.id().toString(),
        "time",
        entry.time().toString(),
        "kind",
        Fault.word(entry.kind()),
        "token",
        request == null ? null : IdempotencyKeys.tokenOf(request),
        "request",
        request == null || hidden > 0 ? null : request.toString(),
        "procedure",
        isProcedure ? entry.procedure() : null,
        "procedureVersion",
        isProcedure ? entry.procedureVersion() : null,
        "argument",
        isProcedure && hidden == 0 ? argumentOf(entry) : null,
        "partners",
        partners,
        "hiddenPartners",
        hidden,
        "before",
        show(entry.before()),
        "after",
        show(entry.after()));
  }

  private @Nullable Object argumentOf(History.Entry<V> entry) {
    byte[] bytes = entry.argument();
    Catalog.Offered<?, ?> offered =
        catalog.find(entry.procedure(), Integer.toString(entry.procedureVersion()));
    return bytes == null || offered == null ? null : offered.argument().showStored(bytes);
  }

  private Map<String, @Nullable Object> show(History.State<V> state) {
    try {
      return Json.object(
          "value", served.form().show(state.value()),
          "expiresAt", state.expiresAt().map(Instant::toString).orElse(null));
    } catch (CodecException e) {
      return Json.object("undecodable", true);
    }
  }
}
