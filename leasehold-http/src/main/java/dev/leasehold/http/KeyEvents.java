package dev.leasehold.http;

import dev.leasehold.CodecException;
import dev.leasehold.Watch;
import dev.leasehold.internal.access.Token;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A watch as server-sent events. A state is fetched only once the last has been sent, so a slow
 * client skips states. One for which there is no room is dropped, and the key is watched anew when
 * there is. The token is read again before each event.
 */
final class KeyEvents<V> {
  /** Proxies close a silent stream, and only a write shows that a client has gone. */
  private static final long QUIET_SECONDS = 15;

  private static final byte[] DATA = bytesOf("data: ");
  private static final byte[] END = bytesOf("\n\n");

  /** The bytes of an event, and whether the stream ends with it. */
  record Event(ByteBuf bytes, boolean isLast) {}

  private final Catalog.Served<V> served;
  private final String key;
  private final Supplier<CompletableFuture<Token>> token;
  private final Workers workers;
  private final Capacity.Room room;

  // Only the connection's thread uses these.
  private Watch<V> watch;
  private boolean isClosed;

  KeyEvents(
      Catalog.Served<V> served,
      String key,
      Supplier<CompletableFuture<Token>> token,
      Workers workers,
      Capacity.Room room) {
    this.served = served;
    this.key = key;
    this.token = token;
    this.workers = workers;
    this.room = room;
    watch = served.table().watch(key);
  }

  /** Gives the next event, which the room then holds. Call it once the last has been sent. */
  CompletableFuture<Event> next(Executor loop) {
    return fitting(loop)
        .thenComposeAsync(bytes -> token.get().thenApply(found -> allowed(found, bytes)), loop)
        .exceptionally(failure -> new Event(problem(failure), true));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The last stage takes the inner future.
  private CompletableFuture<ByteBuf> fitting(Executor loop) {
    return watch
        .nextAsync()
        .orTimeout(QUIET_SECONDS, TimeUnit.SECONDS)
        .handle((value, failure) -> written(value, failure, loop))
        .thenCompose(bytes -> bytes);
  }

  private CompletableFuture<ByteBuf> written(
      @Nullable V value, @Nullable Throwable failure, Executor loop) {
    long cost = value == null ? 0 : served.form().likelyCost(value);
    if (!room.tryReserve(cost)) {
      return onceThereIsRoom(cost, loop);
    }
    return CompletableFuture.completedFuture(value)
        .thenComposeAsync(state -> held(describe(state, failure), loop), workers.encoders);
  }

  private CompletableFuture<ByteBuf> held(ByteBuf bytes, Executor loop) {
    int size = bytes.readableBytes();
    return room.tryHold(size)
        ? CompletableFuture.completedFuture(bytes)
        : onceThereIsRoom(Math.max(size, served.form().likelyCost()), loop);
  }

  private CompletableFuture<ByteBuf> onceThereIsRoom(long cost, Executor loop) {
    CompletableFuture<@Nullable Void> granted = new CompletableFuture<>();
    room.await(cost, () -> granted.complete(null));
    return granted.thenComposeAsync(unused -> watchAnew(loop), loop);
  }

  private CompletableFuture<ByteBuf> watchAnew(Executor loop) {
    if (isClosed) {
      throw ended();
    }
    watch.close();
    watch = served.table().watch(key);
    return fitting(loop);
  }

  private ByteBuf describe(@Nullable V value, @Nullable Throwable failure) {
    if (failure == null) {
      return Unpooled.wrappedBuffer(DATA, served.form().json(value), END);
    } else if (Problem.causeOf(failure) instanceof TimeoutException) {
      return Unpooled.wrappedBuffer(bytesOf(":"), END);
    } else if (Problem.causeOf(failure) instanceof CodecException) {
      return problem(failure);
    }
    throw ended();
  }

  private static Problem ended() {
    return Fault.UNAVAILABLE.because("The watch has ended");
  }

  private Event allowed(Token now, ByteBuf bytes) {
    if (!now.mayRead(served.table().name())) {
      throw Fault.FORBIDDEN.because("The token has lost its right to read the table");
    }
    return new Event(bytes, false);
  }

  private static ByteBuf problem(Throwable failure) {
    return Unpooled.wrappedBuffer(
        bytesOf("event: problem\n"), DATA, Problem.of(failure, true).json(), END);
  }

  private static byte[] bytesOf(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  void close() {
    isClosed = true;
    watch.close();
  }
}
