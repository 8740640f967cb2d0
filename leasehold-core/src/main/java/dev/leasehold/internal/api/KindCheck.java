package dev.leasehold.internal.api;

import dev.leasehold.CodecException;
import dev.leasehold.internal.call.PeekCall;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Puts;
import dev.leasehold.internal.schema.CodecKinds;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.version.OpenVersions;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.Versions;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.store.Key;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds a codec that is not {@code Codecs.json} to its table's entry, or records its kind there. It
 * goes on until the entry answers, and reads it again after a lost lease. For JSON, {@link
 * EntryWatch} does that along with the fields.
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
  private final Subject subject;
  private final OpenVersions versions;

  /** The keys of the entry's {@link EntryCopies}, if the store needs them. */
  private volatile List<String> copies = List.of();

  /** False while release 0.12.0 may run, which would not keep them up to date. */
  private volatile boolean mayCopy;

  KindCheck(Gate gate, TableCalls<byte[]> entries, String table, String kind) {
    this.gate = gate;
    this.entries = entries;
    this.kind = kind;
    subject = Subject.table(table);
    versions = gate.entrance.keys().schemas.versions;
    key = entries.key(table);
    deadlineNanos = gate.clock.nanos() + gate.timeoutNanos;
  }

  /** A whole fleet opens a table at once, so only a member that finds no kind asks an owner. */
  void start() {
    var unused =
        peek(key.name()).whenComplete((entry, failure) -> gate.env.execute(() -> found(entry)));
  }

  private CompletableFuture<Value> peek(String name) {
    Key peeked = entries.key(name);
    return run(
        new PreparedCall<Value, Value>(
            peeked.table(),
            "get",
            (router, done) -> new PeekCall(router, peeked, done),
            Function.identity()));
  }

  /** After a repair the entry may be from an old disk, or be missing, while a copy is not. */
  private void found(@Nullable Value stored) {
    Context context = gate.entrance.router().context;
    if (stored == null) {
      startLater();
      return;
    }
    mayCopy = gate.entrance.keys().clusterLevel.has(Level.V0_13);
    copies = context.shards.areBundled() ? EntryCopies.namesOf(key.name()) : List.of();
    if (verdict.isDone()
        || copies.isEmpty()
        || (context.joined() && !context.incarnation().lease().mayFollowRepair())) {
      check(stored.bytes());
      return;
    }
    var unused =
        peek(copies.get(0))
            .thenCombine(
                peek(copies.get(1)), (one, other) -> one.size() < other.size() ? other : one)
            .whenComplete((copy, failure) -> gate.env.execute(() -> foundCopy(stored, copy)));
  }

  private void foundCopy(Value stored, @Nullable Value copy) {
    byte[] later = copy == null ? null : copy.bytes();
    if (copy == null) {
      startLater();
    } else if (later != null && supersedes(later, stored.bytes())) {
      write(stored.bytes(), later, this::start);
    } else {
      check(stored.bytes());
    }
  }

  private static boolean supersedes(byte[] entry, byte @Nullable [] other) {
    return other == null || EntryCopies.isLater(entry, other);
  }

  private void check(byte @Nullable [] stored) {
    try {
      SchemaEntry entry = SchemaEntry.of(stored);
      if (verdict.isDone()) {
        lookForSwitch(entry.versions());
        var unused = stored == null ? null : keepCopies(stored);
        return;
      }
      CodecKinds.requireUndeclared(entry, key.name(), kind);
      if (stored == null || CodecKinds.of(entry).isEmpty()) {
        versions.noteBegun(subject);
        byte[] grown = CodecKinds.admitting(entry, List.of(kind)).toBytes();
        write(stored, grown, () -> admit(grown));
      } else {
        admit(stored);
      }
    } catch (CodecException e) {
      verdict.complete(Optional.of(OpenTables.refusal(subject, e)));
    }
  }

  /** The table opens once the copies are up to date, or their shards have taken too long. */
  private void admit(byte[] entry) {
    Runnable again = () -> gate.env.execute(this::start);
    versions.afterEachJoin(again);
    if (!mayCopy) {
      var unused = gate.entrance.keys().clusterLevel.whenCurrent().thenRun(again);
    }
    Timer late = Timer.of(unused -> verdict.complete(Optional.empty()));
    gate.entrance.router().context.timers.set(late, gate.clock.nanos() + Tuning.SLOW_SERVER_NANOS);
    var unused =
        keepCopies(entry).whenComplete((kept, failure) -> verdict.complete(Optional.empty()));
  }

  private void lookForSwitch(Versions now) {
    try {
      if (now.written() != 0) {
        now.requireUndeclared(subject);
      }
    } catch (CodecException e) {
      if (MissedSwitch.lose(gate, subject, e)) {
        MissedSwitch.record(gate, subject, 0);
      }
    }
  }

  /** What is out of reach now is left to the next member that opens the table. */
  private CompletableFuture<?> keepCopies(byte[] entry) {
    CompletableFuture<?> all = CompletableFuture.completedFuture(false);
    for (String name : mayCopy ? copies : List.<String>of()) {
      all =
          all.handle((kept, failure) -> name)
              .thenCompose(this::peek)
              .thenCompose(copy -> keepCopy(name, copy.bytes(), entry));
    }
    return all;
  }

  private CompletableFuture<Boolean> keepCopy(String name, byte @Nullable [] copy, byte[] entry) {
    return copy != null && (Arrays.equals(copy, entry) || EntryCopies.isLater(copy, entry))
        ? CompletableFuture.completedFuture(false)
        : replace(name, copy, entry);
  }

  /**
   * Nothing here uses the key again. It is taken first, since a write to a key that nobody owns may
   * take it later, when it has already been given up.
   */
  private CompletableFuture<Boolean> replace(String name, byte @Nullable [] stored, byte[] next) {
    return run(entries.place(name, true))
        .thenCompose(taken -> run(entries.compareAndSet(name, stored, next, null)))
        .thenCompose(
            result ->
                run(entries.place(name, false)).handle((gone, failure) -> Puts.wasSet(result)));
  }

  private void write(byte @Nullable [] stored, byte[] next, Runnable then) {
    var unused =
        replace(key.name(), stored, next)
            .whenComplete(
                (wasSet, failure) ->
                    gate.env.execute(
                        failure != null ? this::startLater : wasSet ? then : this::start));
  }

  private CompletableFuture<Value> run(PreparedCall<Value, ?> call) {
    return gate.start(call).future;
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
