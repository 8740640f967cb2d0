package dev.leasehold.internal.codec.json;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.PerClass;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The empty fields that a value stores, and that this build would leave out. Their writer may read
 * a missing field as another default, so a write must neither drop one nor add one that was
 * missing. The {@link StoredDigits} are kept along with them.
 */
public final class StoredEmpties {
  public static final StoredEmpties NONE =
      new StoredEmpties(Map.of(), List.of(), Set.of(), new StoredDigits());

  /** The classes of the values in which a decoding has found one. */
  private static final PerClass<AtomicBoolean> FOUND = new PerClass<>(c -> new AtomicBoolean());

  private static volatile boolean anyFound;

  /** For each place, the decoded objects that had it stored, and what they had there. */
  private final Map<Place, Map<Node, Node>> stored;

  /** All nodes of the decoded value. */
  private final List<Node> seen;

  /** The very objects that the write's code got from the value. */
  private final Set<Object> objects;

  private final StoredDigits digits;

  /** Whether the value is an argument, which even a build like this one leaves them out of. */
  private boolean isArgument;

  private StoredEmpties(
      Map<Place, Map<Node, Node>> stored,
      List<Node> seen,
      Set<Object> objects,
      StoredDigits digits) {
    this.digits = digits;
    this.stored = stored;
    this.seen = seen;
    this.objects = objects;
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

  /**
   * Looks into bytes that this process has decoded before.
   *
   * @param decoded what a write's code has been given for them, if anything
   */
  public static StoredEmpties in(
      Codec<?> codec, byte @Nullable [] bytes, @Nullable Object decoded) {
    if (bytes == null || !(codec instanceof JsonCodec<?> json)) {
      return NONE;
    }
    try {
      RoundTrip trip = json.reproduce(bytes, json.read(bytes, true).value());
      Map<Place, Map<Node, Node>> stored = new LinkedHashMap<>();
      for (RoundTrip.LeftOut each : trip.leftOut) {
        stored
            .computeIfAbsent(
                new Place(each.holder().type(), each.field().name), unused -> new LinkedHashMap<>())
            .put(each.holder(), each.field());
      }
      Set<Object> objects = Collections.newSetFromMap(new IdentityHashMap<>());
      if (decoded != null) {
        objects.add(decoded);
        objects.addAll(json.trace(decoded).sourcesByEnd.values());
      }
      return new StoredEmpties(stored, trip.seen.all().toList(), objects, trip.digits);
    } catch (IOException e) {
      throw json.failure("cannot be read from these bytes", e);
    }
  }

  /** As {@link #in}, for an argument that another process has encoded. */
  public static StoredEmpties inArgument(
      Codec<?> codec, byte @Nullable [] bytes, @Nullable Object decoded) {
    StoredEmpties found = in(codec, bytes, decoded);
    found.isArgument = !found.objects.isEmpty();
    return found;
  }

  /**
   * Returns a value's JSON with the empty fields that it must keep, or null if there are none.
   *
   * @param given the value as the write's code made it
   * @param value its decoding, which no other thread can change
   * @param replaced those of the value that it replaces
   * @param sources those of all values from which the write may have taken an object
   * @throws CodecException if only some of its objects had a field, or a copy does not show whether
   *     it had
   */
  public static byte @Nullable [] keep(
      JsonCodec<?> codec,
      Object given,
      Object value,
      StoredEmpties replaced,
      List<StoredEmpties> sources) {
    List<StoredEmpties> all = new ArrayList<>(List.of(replaced));
    all.addAll(sources);
    Map<Place, Node> fields = new LinkedHashMap<>();
    StoredDigits digits = new StoredDigits();
    for (StoredEmpties source : all) {
      digits.addAll(source.digits);
      source.stored.forEach(
          (place, had) -> fields.putIfAbsent(place, had.values().iterator().next()));
    }
    if (fields.isEmpty() && digits.isEmpty()) {
      return null;
    }
    List<Node> written = codec.writing(() -> codec.trace(given).tree()).all().toList();
    fields.keySet().removeIf(place -> written.stream().noneMatch(place::isMissingIn));
    fields.entrySet().removeIf(each -> !isKept(each.getKey(), each.getValue(), written, all));
    if (fields.isEmpty() && digits.isEmpty()) {
      return null;
    }
    Node tree =
        Place.editWhereHarmless(
            codec,
            value,
            fields.keySet(),
            (object, place) -> {
              if (place.isMissingIn(object)) {
                object.children.add(fields.get(place));
              }
            });
    if (digits.isEmpty()) {
      return tree.toBytes();
    }
    Node restored = digits.restoredIn(tree);
    return (Place.readsAs(codec, restored, value) ? restored : tree).toBytes();
  }

  /**
   * An object that was decoded keeps what its source had. So does a new one, or a copy, if all
   * sources agree. A new root is taken for the successor of the one that it replaces.
   *
   * @param written all nodes of the value, its root first
   * @param sources the replaced value first
   */
  private static boolean isKept(
      Place place, Node field, List<Node> written, List<StoredEmpties> sources) {
    Map<StoredEmpties, Set<Boolean>> had = new LinkedHashMap<>();
    sources.forEach(source -> had.computeIfAbsent(source, unused -> source.had(place)));
    Set<Boolean> replaced = sources.get(0).had(place);
    Set<Boolean> any = new HashSet<>();
    had.values().forEach(any::addAll);
    Set<Boolean> answers = new HashSet<>();
    for (Node object : written.stream().filter(place::isMissingIn).toList()) {
      Set<Boolean> own = new HashSet<>();
      had.forEach(
          (source, answer) -> {
            if (source.objects.contains(object.source)) {
              own.addAll(source.isArgument && answer.contains(false) ? any : answer);
            }
          });
      if (own.isEmpty() && object.equals(written.get(0))) {
        own.addAll(replaced);
      }
      answers.addAll(own.isEmpty() ? any : own);
    }
    if (answers.size() == 1) {
      return answers.contains(true);
    }
    // Imported JSON often has a null in one object and nothing in the next, and means the same.
    if (field.kind == Node.Kind.NULL) {
      return replaced.contains(true);
    }
    throw new CodecException(
        String.format(
            "An empty '%2$s' is stored in one %1$s that this write uses and none in another, which"
                + " this build cannot tell apart. Repeat the call through a newer build. If they"
                + " mean the same, put @Retired(\"%2$s\") on the class",
            place.type().getName(), place.name()),
        null);
  }

  /** Holds true if an object was stored with the field, and false if one was without. */
  private Set<Boolean> had(Place place) {
    Set<Boolean> had = new HashSet<>();
    if (stored.containsKey(place)) {
      had.add(true);
    }
    if (lacks(place)) {
      had.add(false);
    }
    return had;
  }

  /** Whether an object was stored without the field. */
  private boolean lacks(Place place) {
    Set<Node> having = stored.getOrDefault(place, Map.of()).keySet();
    return seen.stream().anyMatch(object -> place.isMissingIn(object) && !having.contains(object));
  }
}
