package dev.leasehold.internal.api;

import dev.leasehold.CodecException;
import dev.leasehold.internal.call.PeekCall;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Puts;
import dev.leasehold.internal.schema.CodecKinds;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds a codec that is not {@code Codecs.json} to its table's entry, or records its kind there. It
 * goes on until the entry answers. For JSON, {@link EntryWatch} does that along with the fields.
 */
final class KindCheck {
  /** Completes once the entry admits the kind, or with the reason why it does not. */
  final CompletableFuture<Optional<String>> verdict = new CompletableFuture<>();

  /** Until when opening the table waits for the verdict. */
  final long deadlineNanos;

  private final Gate gate;
  private final TableCalls<byte[]> entries;
  private final Key key;
  private final String kind;

  KindCheck(Gate gate, TableCalls<byte[]> entries, String table, String kind) {
    this.gate = gate;
    this.entries = entries;
    this.kind = kind;
    key = entries.key(table);
    deadlineNanos = gate.clock.nanos() + gate.timeoutNanos;
  }

  /** A whole fleet opens a table at once, so only a member that finds no kind asks an owner. */
  void start() {
    PreparedCall<Value, Value> peek =
        new PreparedCall<>(
            key.table(),
            "get",
            (router, done) -> new PeekCall(router, key, done),
            Function.identity());
    var unused =
        gate.start(peek)
            .future
            .whenComplete((entry, failure) -> gate.env.execute(() -> found(entry)));
  }

  private void found(@Nullable Value stored) {
    if (stored == null) {
      startLater();
      return;
    }
    try {
      SchemaEntry entry = SchemaEntry.of(stored.bytes());
      CodecKinds.requireUndeclared(entry, key.name(), kind);
      if (CodecKinds.of(entry).isEmpty()) {
        record(stored.bytes(), CodecKinds.admitting(entry, List.of(kind)));
      } else {
        verdict.complete(Optional.empty());
      }
    } catch (CodecException e) {
      verdict.complete(Optional.of(OpenTables.refusal(key.name(), e)));
    }
  }

  /**
   * Nothing here uses the key again. It is taken first, since a write to a key that nobody owns may
   * take it later, when it has already been given up.
   */
  private void record(byte @Nullable [] stored, SchemaEntry grown) {
    var unused =
        run(entries.place(key.name(), true))
            .thenCompose(
                taken -> run(entries.compareAndSet(key.name(), stored, grown.toBytes(), null)))
            .thenCompose(
                result -> run(entries.place(key.name(), false)).handle((gone, failure) -> result))
            .whenComplete((result, failure) -> gate.env.execute(() -> recorded(result)));
  }

  private CompletableFuture<Value> run(PreparedCall<Value, ?> call) {
    return gate.start(call).future;
  }

  private void recorded(@Nullable Value result) {
    if (result == null) {
      startLater();
    } else if (Puts.wasSet(result)) {
      verdict.complete(Optional.empty());
    } else {
      start();
    }
  }

  private void startLater() {
    if (gate.isOpen()) {
      gate.entrance
          .router()
          .context
          .timers
          .set(Timer.of(unused -> start()), gate.clock.nanos() + Tuning.SLOW_SERVER_NANOS);
    }
  }
}
