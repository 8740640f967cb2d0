package dev.leasehold.postgres;

import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.wire.Buffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The indexes that a database had when it was last asked.
 *
 * @param stamp the sum of their eras, which every change raises
 */
record Indexes(long stamp, Map<String, List<Known>> byTable) {
  static final Indexes NONE = new Indexes(0, Map.of());

  /** An index, and the number under which its entries are stored. */
  record Known(Definition definition, long id) {}

  static Indexes read(Session session) throws SQLException {
    Buffer in = new Buffer(session.call(byte[].class, "list_indexes"));
    long stamp = 0;
    Map<String, List<Known>> byTable = new HashMap<>();
    while (in.isReadable()) {
      Definition definition = Definition.named(Columns.getText(in));
      long era = in.readLong();
      long id = in.readLong();
      stamp += era;
      if (definition != null && era % 2 == 1) {
        byTable
            .computeIfAbsent(definition.table(), unused -> new ArrayList<>())
            .add(new Known(definition, id));
      }
    }
    return new Indexes(stamp, byTable);
  }
}
