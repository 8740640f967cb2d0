package dev.leasehold.internal.schema;

import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.json.JsonCodec;

/**
 * The entry of a JSON codec that an application's codec wraps. It only refuses builds: the table's
 * values may be anything, so no field is held and no command goes by it.
 */
public final class WrappedEntry {
  /** Under the table's own name, every release would take the values for JSON. */
  public final String key;

  private final BuildFields build;

  /** It may run the constructors of the codec's classes. */
  public WrappedEntry(String table, JsonCodec<?> codec) {
    key = "leasehold.wrapped." + table;
    build = new BuildFields(codec);
  }

  /**
   * Returns an entry with this build's fields. That is an equal one if it had them all.
   *
   * @throws CodecException if this build does not fit it
   */
  public SchemaEntry addedTo(SchemaEntry entry) {
    try {
      return EntryMerge.of(entry, build);
    } catch (CodecException e) {
      throw EntryMerge.refusal(
          "Its codec wraps a JSON one, with the entry %s. %s",
          key, String.valueOf(e.getMessage()).replace("schema TABLE", "schema " + key));
    }
  }
}
