package dev.leasehold.internal.codec.json;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** How the objects of one type become JSON, and back. */
interface Binding {
  /**
   * A decoded value.
   *
   * @param allKnown it is sure that decoding passed over no field
   */
  record Parsed(@Nullable Object value, boolean allKnown) {}

  byte[] write(Object value) throws IOException;

  Trace trace(Object value) throws IOException;

  Parsed read(byte[] bytes) throws IOException;

  /** Returns what a value's JSON would decode to, or null if only decoding it can tell. */
  @Nullable Object copy(Object value) throws IOException;

  Members members(Class<?> type);

  /** Returns a digest of every name and type, or 0 if code that cannot be seen into takes part. */
  long model();
}
