package dev.leasehold.internal.key;

import dev.leasehold.Codec;
import dev.leasehold.internal.schema.TableSchema;
import dev.leasehold.internal.value.Logic;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.version.VersionUse;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The table of each of one write's keys. All of them are open. */
public record WrittenTables(List<OwnedTable> tables) {
  public WrittenTables(OwnedKeys owned, List<Key> keys) {
    this(new ArrayList<>(keys.size()));
    for (int i = 0; i < keys.size(); i++) {
      tables.add(owned.table(keys.get(i).table()));
    }
  }

  public List<Codec<?>> codecs() {
    List<Codec<?>> codecs = new ArrayList<>(tables.size());
    for (int i = 0; i < tables.size(); i++) {
      codecs.add(Objects.requireNonNull(tables.get(i).codec()));
    }
    return codecs;
  }

  /**
   * Returns the write's logic, as one that fails if it sets a field which an entry holds, in a key
   * or in anything that it sends out, and that leaves each value in the version that its table
   * stores.
   */
  public Logic settingNoHeldField(Logic logic) {
    return new Logic.Named(
        logic.function(),
        cells -> {
          cells.use(tables.get(0).schemas);
          Value result = logic.run(cells);
          for (int i = 0; i < tables.size(); i++) {
            TableSchema schema = tables.get(i).schema;
            VersionUse versions = tables.get(i).versions;
            if (schema != null) {
              schema.held.requireUnset(cells, i);
            } else if (versions != null) {
              cells.storeAs(versions, i);
            }
          }
          return result;
        });
  }
}
