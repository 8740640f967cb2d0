package dev.leasehold.server.inspect;

import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.schema.StoredFields;
import java.util.List;

/** Keeps a field that no build has out of a table, since no build could then write that key. */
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

  /** Throws {@link IllegalArgumentException}, which names each such field of a value. */
  void require(byte[] value) {
    List<String> strangers = new StoredFields(entry, value).strangers();
    if (!strangers.isEmpty()) {
      throw new IllegalArgumentException(
          "the value has %s, which no build of the table '%s' has. `leasehold schema` lists its fields"
              .formatted(String.join(" and ", strangers), table));
    }
    if (table.equals(SchemaEntry.TABLE)) {
      try {
        var unused = SchemaEntry.of(value);
      } catch (CodecException e) {
        throw new IllegalArgumentException("the value is no entry. " + e.getMessage(), e);
      }
    }
  }
}
