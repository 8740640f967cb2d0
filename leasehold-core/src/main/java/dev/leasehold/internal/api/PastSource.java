package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.internal.codec.OutdatedTypes;
import dev.leasehold.internal.codec.OwnCodecs;
import dev.leasehold.internal.codec.Setting;
import dev.leasehold.internal.codec.ShownArguments;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.codec.UnknownFields;
import dev.leasehold.internal.schema.Freshness;
import dev.leasehold.internal.schema.Legend;
import dev.leasehold.internal.schema.OpenSchemas;
import dev.leasehold.internal.value.Value;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The source of bytes that may be of any age: a state of history, a change, an event, a result or
 * an item of a page. They keep a field that has since been retired, and to miss that loses nothing.
 *
 * @param table whose value they were, or {@link Source#NO_TABLE}
 * @param name says in later refusals what has been read
 * @param fetchedNanos a time by which this process had them
 */
record PastSource(
    Gate gate, OpenSchemas schemas, String table, Supplier<String> name, long fetchedNanos)
    implements Source {
  /** Makes that of bytes which have just been fetched. */
  PastSource(Gate gate, OpenSchemas schemas, String table, Supplier<String> name) {
    this(gate, schemas, table, name, gate.clock.nanos());
  }

  @Override
  public void missed(Codec<?> codec, UnknownFields unknown) {
    UnknownFields wanted = wantedOf(unknown);
    OutdatedTypes.read(codec, wanted, table, name.get());
    if (wanted.unseen().stream().anyMatch(schemas.givenUpIn(table))) {
      excuseOnceConfirmed(wanted);
    }
  }

  /** Decodes an argument, a result or an event that has this source. */
  <T> @Nullable T read(Codec<T> codec, Value payload) {
    return schemas.read(codec, payload, this);
  }

  /** Returns the bytes of a stored argument, for a program that will decode them itself. */
  byte @Nullable [] show(Value argument) {
    return ShownArguments.show(
        Legend.strip(argument).bytes(),
        new ShownArguments.Reader() {
          @Override
          public <A> @Nullable A read(Codec<A> codec) {
            return schemas.read(
                codec,
                Value.of(argument.bytes()),
                (with, unknown) -> {
                  if (!OwnCodecs.take(unknown)) {
                    missed(with, unknown);
                  }
                });
          }
        });
  }

  /** Returns the same for bytes that may be the only copy of what they hold. */
  Source asOnlyCopy() {
    return (codec, unknown) -> {
      if (unknown.unseen().isEmpty() || !wantedOf(unknown).unseen().isEmpty()) {
        throw unknown.refusal();
      }
    };
  }

  private UnknownFields wantedOf(UnknownFields unknown) {
    return schemas.passOver(table, unknown, givenUp(unknown), name.get());
  }

  /** If any of them seems given up, it waits for the entries to confirm that, where it may wait. */
  private Predicate<Setting> givenUp(UnknownFields unknown) {
    if (unknown.unseen().stream().anyMatch(schemas.givenUpIn(table))
        && !schemas.cover(table, fetchedNanos)
        && OpenTables.mayWait(gate)) {
      for (Freshness.Wait wait : schemas.refresh(table, gate.clock.nanos())) {
        long leftNanos = wait.askedNanos() + gate.timeoutNanos - gate.clock.nanos();
        wait.learnt().copy().completeOnTimeout(null, leftNanos, TimeUnit.NANOSECONDS).join();
      }
    }
    return schemas.cover(table, fetchedNanos) ? schemas.givenUpIn(table) : unseen -> false;
  }

  private void excuseOnceConfirmed(UnknownFields noted) {
    Set<Setting> fields =
        noted.unseen().stream().map(Setting::withoutContent).collect(Collectors.toSet());
    CompletableFuture<?>[] reads =
        schemas.refresh(table, gate.clock.nanos()).stream()
            .map(Freshness.Wait::learnt)
            .toArray(CompletableFuture<?>[]::new);
    var unused =
        CompletableFuture.allOf(reads)
            .thenRun(() -> schemas.excuse(table, each -> fields.contains(each.withoutContent())));
  }
}
