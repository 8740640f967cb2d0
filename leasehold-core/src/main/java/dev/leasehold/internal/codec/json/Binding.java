package dev.leasehold.internal.codec.json;

import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How the objects of one type become JSON, and back. */
interface Binding {
  /**
   * A decoded value.
   *
   * @param exact it is sure that decoding has neither passed over nor changed anything
   */
  record Parsed(@Nullable Object value, boolean exact) {}

  byte[] write(Object value) throws IOException;

  Trace trace(Object value) throws IOException;

  Parsed read(byte[] bytes) throws IOException;

  /** Returns what a value's JSON would decode to, or null if only decoding it can tell. */
  @Nullable Object copy(Object value) throws IOException;

  Members members(Class<?> type);

  /** Whether annotations make the two texts names of one enum constant, or of one subtype. */
  default boolean areSynonyms(String one, String other) {
    return false;
  }

  /** Returns the fields in which {@code JsonIdentityInfo} may store an object's id. */
  default Set<String> idNames() {
    return Set.of("@id");
  }

  /** Returns a digest of every name and type, or 0 if code that cannot be seen into takes part. */
  long model();
}
