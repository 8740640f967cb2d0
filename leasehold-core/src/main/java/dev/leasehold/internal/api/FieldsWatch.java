package dev.leasehold.internal.api;

import dev.leasehold.CodecException;
import dev.leasehold.internal.key.OwnedTable;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.schema.TableSchema;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.Versions;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Gets a JSON build's fields into its table's entry, and learns those of later builds. */
final class FieldsWatch extends EntryWatch {
  final TableSchema schema;

  private final OwnedTable table;

  FieldsWatch(Gate gate, TableSchema schema) {
    super(gate, Subject.table(schema.key.name()), schema.verdict);
    this.schema = schema;
    schema.freshness.onAsk(this::reread);
    table = gate.entrance.keys().table(schema.key.name());
    table.begin(schema);
  }

  @Override
  void learnt(SchemaEntry entry) {
    schema.learn(entry);
    schema.freshness.learnt(gate.clock.nanos());
    if (schema.isAdmitted() && entry.versions().written() != 0) {
      stopUsing(entry.versions());
    }
  }

  /** The table was switched while this member had no lease. */
  private void stopUsing(Versions versions) {
    try {
      versions.requireUndeclared(Subject.table(table.name));
    } catch (CodecException e) {
      table.admitBy(
          CompletableFuture.completedFuture(Optional.of(OpenTables.refusal(table.name, e))));
    }
  }

  @Override
  SchemaEntry grown(SchemaEntry entry) {
    return schema.withArrival(verdict.isDone() ? entry : schema.addedTo(entry));
  }

  @Override
  void hasGrown() {
    verdict.complete(Optional.empty());
  }
}
