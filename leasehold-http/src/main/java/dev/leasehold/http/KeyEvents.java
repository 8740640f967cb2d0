package dev.leasehold.http;

import dev.leasehold.CodecException;
import dev.leasehold.Watch;
import dev.leasehold.internal.access.Token;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A watch as server-sent events. A state is fetched only once the last has been sent, so a slow
 * client skips states and holds no memory. The token is read again before each event.
 */
final class KeyEvents<V> {
  /** Proxies close a silent stream, and only a write shows that a client has gone. */
  private static final long QUIET_SECONDS = 15;

  private static final String COMMENT = ":\n\n";

  /** The text of an event, and whether the stream ends with it. */
  record Event(String text, boolean isLast) {
    byte[] bytes() {
      return text.getBytes(StandardCharsets.UTF_8);
    }
  }

  private final Catalog.Served<V> served;
  private final Watch<V> watch;
  private final Supplier<CompletableFuture<Token>> token;
  private final Workers workers;

  KeyEvents(
      Catalog.Served<V> served,
      String key,
      Supplier<CompletableFuture<Token>> token,
      Workers workers) {
    this.served = served;
    this.token = token;
    this.workers = workers;
    watch = served.table().watch(key);
  }

  /** Gives the next event. Call it once the last has been sent. */
  CompletableFuture<Event> next(Executor loop) {
    return watch
        .nextAsync()
        .orTimeout(QUIET_SECONDS, TimeUnit.SECONDS)
        .handleAsync(this::describe, workers.forValuesOf(served.form(), loop))
        .thenComposeAsync(text -> token.get().thenApply(found -> allowed(found, text)), loop)
        .exceptionally(failure -> new Event(problem(failure), true));
  }

  private String describe(@Nullable V value, @Nullable Throwable failure) {
    if (failure != null) {
      if (Problem.causeOf(failure) instanceof TimeoutException) {
        return COMMENT;
      } else if (Problem.causeOf(failure) instanceof CodecException) {
        return problem(failure);
      }
      throw Fault.UNAVAILABLE.because("The watch has ended");
    }
    return "data: "
        + (value == null ? "null" : new String(served.form().json(value), StandardCharsets.UTF_8))
        + "\n\n";
  }

  private Event allowed(Token now, String text) {
    if (!now.mayRead(served.table().name())) {
      throw Fault.FORBIDDEN.because("The token has lost its right to read the table");
    }
    return new Event(text, false);
  }

  private static String problem(Throwable failure) {
    Answer answer = Problem.of(failure, true).answer();
    return "event: problem\ndata: "
        + answer.response.content().toString(StandardCharsets.UTF_8)
        + "\n\n";
  }

  void close() {
    watch.close();
  }
}
