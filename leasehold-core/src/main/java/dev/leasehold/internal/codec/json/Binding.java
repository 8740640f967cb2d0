package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** How the objects of one type become JSON, and back. Its fields are set as it is constructed. */
abstract class Binding {
  /**
   * A decoded value.
   *
   * @param exact it is sure that decoding has neither passed over nor changed anything
   */
  record Parsed(@Nullable Object value, boolean exact) {}

  /** A digest of every name and type, or 0 if code that cannot be seen into takes part. */
  long model;

  /** Whether equal values may be written with their parts in different orders. */
  boolean reorders;

  /** For each enum constant and subtype, the texts that may stand for it. */
  final Map<Object, Set<String>> synonyms = new HashMap<>();

  /** The fields in which {@code JsonIdentityInfo} may store an object's id. */
  final Set<String> idNames = new HashSet<>(Set.of("@id"));

  /** The fields in which the id of a subtype may be stored. */
  final Set<String> typeIdNames = new HashSet<>();

  /** The application's classes that a value can hold. */
  final Set<Class<?>> classes = new HashSet<>();

  /** The formats of dates whose texts depend on the locale. Each is added when it is first read. */
  final Set<NamedDates> namedDates = ConcurrentHashMap.newKeySet();

  /** Whether a class has been met for which {@link UnstoredTimes} must look. */
  volatile boolean mayOmitTimes;

  abstract JsonGenerator open(OutputStream bytes) throws IOException;

  abstract void write(JsonGenerator out, @Nullable Object value) throws IOException;

  abstract Parsed read(byte[] bytes) throws IOException;

  abstract BoundClass bound(Class<?> type);

  /**
   * Whether an object holds another scalar than was stored in a field, as far as that field's own
   * deserializer shows. It serves where the two texts cannot be compared.
   */
  boolean hasChanged(Object holder, Node stored, Node seen) {
    return false;
  }

  /** Returns an object that is decoded from no fields, or null if its class makes none. */
  @Nullable Object blank(Class<?> type) {
    return null;
  }

  /** Returns what a value's JSON would decode to, or null if only decoding it can tell. */
  @Nullable Object copy(Object value) throws IOException {
    return null;
  }

  final boolean areSynonyms(String one, String other) {
    return synonyms.values().stream().anyMatch(all -> all.contains(one) && all.contains(other));
  }

  final byte[] write(Object value) throws IOException {
    ByteArrayBuilder bytes = new ByteArrayBuilder();
    try (JsonGenerator out = open(bytes)) {
      write(out, value);
    }
    return bytes.toByteArray();
  }
}
