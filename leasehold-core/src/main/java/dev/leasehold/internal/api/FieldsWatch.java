package dev.leasehold.internal.api;

import dev.leasehold.CodecException;
import dev.leasehold.internal.actor.Daemons;
import dev.leasehold.internal.key.OwnedTable;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.schema.MovedFields;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.schema.TableSchema;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.Versions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Gets a JSON build's fields into its table's entry, and learns those of later builds. */
final class FieldsWatch extends EntryWatch {
  private static final Logger LOG = Logs.of(FieldsWatch.class);

  final TableSchema schema;

  private final OwnedTable table;
  private volatile boolean isScanning;

  /** Counts the pages that its scans have read. */
  final AtomicLong pagesScanned = new AtomicLong();

  /** What a scan has found in no value, if one has ended. */
  private volatile @Nullable MovedFields scanned;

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
      lose(e);
    }
  }

  @Override
  @Nullable SchemaEntry grown(SchemaEntry entry) {
    if (verdict.isDone()) {
      return schema.withArrival(withMoves(entry));
    }
    SchemaEntry grown = withMoves(schema.addedTo(entry));
    MovedFields moved = schema.movedIn(grown);
    if (!moved.needScan()) {
      return schema.withArrival(grown);
    }
    MovedFields clean = scanned;
    if (clean != null && clean.cover(moved)) {
      return schema.withArrival(moved.drained());
    } else if (!isScanning) {
      isScanning = true;
      Daemons.of("leasehold-moved-fields", () -> scanFor(moved)).start();
    }
    return null;
  }

  private SchemaEntry withMoves(SchemaEntry entry) {
    return isCurrent() ? schema.withMoves(entry) : entry;
  }

  /** It ends early at such a value, or if another member's scan has admitted this build. */
  private void scanFor(MovedFields moved) {
    Runnable next = this::reread;
    try {
      new ToolAccess(List.of(gate))
          .read(
              Subject.table(table.name),
              page -> {
                page.forEach(
                    item -> moved.oneIn(item.bytes()).ifPresent(path -> refuse(item.name(), path)));
                pagesScanned.incrementAndGet();
                return !verdict.isDone();
              });
      scanned = moved;
    } catch (RuntimeException e) {
      if (gate.isOpen()) {
        LOG.warn("This member cannot tell yet whether '{}' still has moved fields", table.name, e);
      }
      next = () -> afterPause(this::reread);
    } finally {
      isScanning = false;
      gate.env.execute(next);
    }
  }

  private void refuse(String key, String path) {
    String reason =
        ("An earlier build moves what %s holds into another field, and this one would drop it. The key"
                + " '%s' still has it. Keep the code that moves it until every value has been written"
                + " again")
            .formatted(path, key);
    verdict.complete(Optional.of(OpenTables.refusal(table.name, new CodecException(reason, null))));
  }

  @Override
  void hasGrown() {
    verdict.complete(Optional.empty());
  }
}
