package dev.leasehold.internal.api;

import dev.leasehold.History;
import dev.leasehold.RequestId;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.history.KeyPast;
import dev.leasehold.internal.protocol.RecordedIds;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.Key;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One write of a key's history, as its reader sees it. */
final class PastWrite<V> implements History.Entry<V> {
  private final TableCalls<V> calls;
  private final Key key;
  private final KeyPast.Write write;
  private final HistoryRecord record;
  private final PastSource source;

  PastWrite(TableCalls<V> calls, Key key, KeyPast.Write write) {
    this.calls = calls;
    this.key = key;
    this.write = write;
    record = write.record();
    source = calls.pastOf(key);
  }

  @Override
  public History.Id id() {
    return record.id();
  }

  @Override
  public Instant time() {
    return Instant.ofEpochMilli(record.timeMillis());
  }

  @Override
  public History.Kind kind() {
    return record.kind();
  }

  @Override
  public Optional<RequestId> request() {
    return Optional.ofNullable(record.request()).map(id -> RecordedIds.shown(id, key));
  }

  @Override
  public String procedure() {
    return record.procedure();
  }

  @Override
  public int procedureVersion() {
    return record.procedureVersion();
  }

  @Override
  public byte @Nullable [] argument() {
    return new PastSource(
            source.gate(),
            source.schemas(),
            Source.NO_TABLE,
            () -> "the argument of " + this,
            source.fetchedNanos())
        .show(Value.of(record.argument()));
  }

  @Override
  public History.ArgumentStatus argumentStatus() {
    return record.argumentStatus();
  }

  @Override
  public List<History.Partner> partners() {
    return record.partners().stream()
        .map(each -> new History.Partner(each.key().table(), each.key().name(), each.version()))
        .toList();
  }

  @Override
  public History.State<V> before() {
    return PastState.before(calls, key, write.before(), id(), source);
  }

  @Override
  public History.State<V> after() {
    return PastState.after(calls, key, write.after(), id(), source);
  }

  @Override
  public String toString() {
    return "%s %s at %s: %s"
        .formatted(key, id(), time(), procedure().isEmpty() ? kind() : procedure());
  }
}
