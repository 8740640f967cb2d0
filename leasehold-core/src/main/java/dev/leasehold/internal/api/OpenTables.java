package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.LeaseholdException;
import dev.leasehold.Table;
import dev.leasehold.internal.codec.Schema;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.key.OwnedTable;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.schema.Encodings;
import dev.leasehold.internal.schema.OpenSchemas;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.schema.TableSchema;
import dev.leasehold.internal.value.UserCode;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;

/** Opens a member's tables, and checks each JSON codec against its table's entry first. */
final class OpenTables {
  private static final Logger LOG = Logs.of(OpenTables.class);

  private record Opening(String table, Codec<?> codec) {}

  private final OwnedKeys owned;
  private final Map<Opening, EntryWatch> checks = new HashMap<>();

  OpenTables(OwnedKeys owned) {
    this.owned = owned;
  }

  /**
   * If the entry cannot be had in time, or this thread must not wait, the table opens all the same.
   * Its calls then wait for the check.
   */
  OwnedTable open(Gate gate, String name, Codec<?> codec) {
    OwnedTable table = owned.table(name);
    if (table.codec() == null && codec instanceof Schema<?> schema && mayWait(gate)) {
      addEncodings(gate, name, schema.encodings());
    }
    if (table.codec() != null || !(codec instanceof JsonCodec<?> json)) {
      return owned.open(name, codec);
    }
    Opening opening = new Opening(name, codec);
    EntryWatch check = check(gate, opening, new TableSchema(name, json));
    if (mayWait(gate)) {
      long leftNanos = check.deadlineNanos - gate.clock.nanos();
      check
          .schema
          .verdict
          .copy()
          .completeOnTimeout(Optional.empty(), leftNanos, TimeUnit.NANOSECONDS)
          .join();
    }
    String refusal = check.schema.refusal();
    if (refusal != null) {
      forget(gate, opening, check);
      throw new CodecException(refusal, null);
    }
    table.open(check.schema);
    return table;
  }

  /** A table of messages needs nothing from its entry, so it opens unchecked while that is away. */
  private void addEncodings(Gate gate, String table, Map<String, String> encodings) {
    if (encodings.isEmpty()) {
      return;
    }
    Table<byte[]> entries = new BlockingTable<>(gate, entries(gate, owned));
    String key = Encodings.keyOf(table);
    try {
      boolean isAdded;
      do {
        byte[] stored = entries.get(key);
        SchemaEntry entry = SchemaEntry.of(stored);
        SchemaEntry grown = Encodings.addedTo(entry, table, encodings);
        isAdded = grown.equals(entry) || entries.compareAndSet(key, stored, grown.toBytes());
      } while (!isAdded);
    } catch (CodecException e) {
      throw new CodecException(
          "This build cannot use the table '" + table + "'. " + e.getMessage(), null);
    } catch (LeaseholdException e) {
      LOG.warn(
          "The types of the fields in the table '{}' have not been compared with those of earlier builds",
          table,
          e);
    }
  }

  /** Whether this thread may wait for an entry. */
  static boolean mayWait(Gate gate) {
    return gate.isOpen() && !UserCode.isRunning() && !gate.entrance.mustNotBlock();
  }

  OpenSchemas schemas() {
    return owned.schemas;
  }

  /** Returns the calls on the table of entries. */
  static TableCalls<byte[]> entries(Gate gate, OwnedKeys owned) {
    return new TableCalls<>(gate, owned.open(SchemaEntry.TABLE, Codecs.bytes()), Codecs.bytes(), 0);
  }

  private synchronized EntryWatch check(Gate gate, Opening opening, TableSchema schema) {
    EntryWatch check = checks.get(opening);
    if (check == null) {
      check = new EntryWatch(gate, entries(gate, owned), schema);
      checks.put(opening, check);
      gate.watches.entries.add(check);
      check.tellEngine();
    }
    return check;
  }

  private synchronized void forget(Gate gate, Opening opening, EntryWatch check) {
    checks.remove(opening, check);
    gate.watches.entries.remove(check);
    check.tellEngine();
  }
}
