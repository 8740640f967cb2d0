package dev.leasehold.internal.codec.json;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.PerClass;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The empty fields that a value stores, and that this build would leave out. Their writer may read
 * a missing field as another default, so a write must neither drop one nor add one that was
 * missing.
 */
public final class StoredEmpties {
  public static final StoredEmpties NONE = new StoredEmpties(Map.of(), List.of());

  /** The classes of the values in which a decoding has found one. */
  private static final PerClass<AtomicBoolean> FOUND = new PerClass<>(c -> new AtomicBoolean());

  private static volatile boolean anyFound;

  /** For each place, the decoded objects that had it stored, and what they had there. */
  private final Map<Place, Map<Node, Node>> stored;

  /** All nodes of the decoded value. */
  private final List<Node> seen;

  private StoredEmpties(Map<Place, Map<Node, Node>> stored, List<Node> seen) {
    this.stored = stored;
    this.seen = seen;
  }

  static void noteFound(JsonCodec<?> codec) {
    FOUND.get(codec.rawType()).set(true);
    anyFound = true;
  }

  /** False until this process has decoded a value that has one. */
  public static boolean anyFound() {
    return anyFound;
  }

  /** Whether a decoding has found one in any of a codec's values. Others need no second look. */
  public static boolean anyFoundBy(Codec<?> codec) {
    return anyFound && codec instanceof JsonCodec<?> json && FOUND.get(json.rawType()).get();
  }

  /** Looks into bytes that this process has decoded before. */
  public static StoredEmpties in(Codec<?> codec, byte @Nullable [] bytes) {
    if (bytes == null || !(codec instanceof JsonCodec<?> json)) {
      return NONE;
    }
    try {
      RoundTrip trip = json.reproduce(bytes, json.read(bytes, true).value());
      return new StoredEmpties(trip.leftOut, trip.seen.all().toList());
    } catch (IOException e) {
      throw json.failure("cannot be read from these bytes", e);
    }
  }

  /**
   * Returns a value's JSON with the empty fields that it must keep, or null if there are none.
   *
   * @param replaced those of the value that it replaces, which decide where they can
   * @param sources those of all values from which the write may have taken an object
   * @throws CodecException if only some objects had a field, since a copy does not show which
   */
  public static byte @Nullable [] keep(
      JsonCodec<?> codec, Object value, StoredEmpties replaced, List<StoredEmpties> sources) {
    List<StoredEmpties> all = new ArrayList<>(List.of(replaced));
    all.addAll(sources);
    Map<Place, Node> fields = new LinkedHashMap<>();
    for (StoredEmpties source : all) {
      source.stored.forEach(
          (place, had) -> fields.putIfAbsent(place, had.values().iterator().next()));
    }
    if (fields.isEmpty()) {
      return null;
    }
    List<Node> written = codec.writing(() -> codec.trace(value).tree()).all().toList();
    fields.keySet().removeIf(place -> written.stream().noneMatch(place::isMissingIn));
    fields.entrySet().removeIf(each -> !isKept(each.getKey(), each.getValue(), replaced, sources));
    return fields.isEmpty()
        ? null
        : Place.editWhereHarmless(
                codec,
                value,
                fields.keySet(),
                (object, place) -> {
                  if (place.isMissingIn(object)) {
                    object.children.add(fields.get(place));
                  }
                })
            .toBytes();
  }

  private static boolean isKept(
      Place place, Node field, StoredEmpties replaced, List<StoredEmpties> sources) {
    if (!replaced.stored.containsKey(place)) {
      return !replaced.lacks(place) && sources.stream().noneMatch(source -> source.lacks(place));
    }
    // Imported JSON often has a null in one object and nothing in the next, and means the same.
    if (replaced.lacks(place) && field.kind != Node.Kind.NULL) {
      throw new CodecException(
          String.format(
              "The value stores an empty '%2$s' in one %1$s and none in another, which this build"
                  + " cannot tell apart. Repeat the call through a newer build. If they mean the"
                  + " same, put @Retired(\"%2$s\") on the class",
              place.type().getName(), place.name()),
          null);
    }
    return true;
  }

  /** Whether an object was stored without the field. */
  private boolean lacks(Place place) {
    Set<Node> having = stored.getOrDefault(place, Map.of()).keySet();
    return seen.stream().anyMatch(object -> place.isMissingIn(object) && !having.contains(object));
  }
}
