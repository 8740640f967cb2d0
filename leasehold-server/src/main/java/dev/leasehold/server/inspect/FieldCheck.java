package dev.leasehold.server.inspect;

import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.schema.ValueCheck;

/** Keeps a value out of a table if no build could then read or write its key. */
final class FieldCheck {
  private final String table;
  private final SchemaEntry entry;

  FieldCheck(Leasehold member, String table) {
    this.table = table;
    entry = entryOf(member, table);
  }

  static SchemaEntry entryOf(Leasehold member, String table) {
    Table<byte[]> entries = member.table(SchemaEntry.TABLE, Codecs.bytes());
    return SchemaEntry.of(entries.get(table));
  }

  /** Throws {@link IllegalArgumentException}, which says what is wrong with a value. */
  void require(byte[] value) {
    new ValueCheck(entry).require(table, value);
    if (table.equals(SchemaEntry.TABLE)) {
      try {
        var unused = SchemaEntry.of(value);
      } catch (CodecException e) {
        throw new IllegalArgumentException("the value is no entry. " + e.getMessage(), e);
      }
    }
  }
}
