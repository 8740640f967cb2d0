package dev.leasehold.server.inspect;

import dev.leasehold.CodecException;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.schema.StoredFields;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.util.List;

/** Keeps a field that no build has out of a table, since no build could then write that key. */
final class FieldCheck {
  private final String table;
  private final SchemaEntry entry;

  FieldCheck(Inquiry inquiry, String table) throws IOException {
    this.table = table;
    entry = entryOf(inquiry, table);
  }

  static SchemaEntry entryOf(Inquiry inquiry, String table) throws IOException {
    byte[] stored = inquiry.read(new Key(SchemaEntry.TABLE, table)).value();
    try {
      return SchemaEntry.of(Value.of(stored).bare().bytes());
    } catch (CodecException e) {
      throw new IOException(e.getMessage(), e);
    }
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
