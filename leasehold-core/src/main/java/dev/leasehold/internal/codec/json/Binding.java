package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The description of one type. Its fields are set as it is constructed. */
abstract class Binding {
  /** A digest of every name and type, or 0 if code that cannot be seen into takes part. */
  long model;

  /** Whether equal values may be written with their parts in different orders. */
  boolean reorders;

  /** Whether {@link Shape#copy} gives what decoding would, as it does where all are records. */
  boolean copies = true;

  /** Whether any of its shapes is a converted leaf. */
  boolean hasLeaves;

  /** Whether {@code JsonIdentityInfo} gives some of its objects ids. */
  volatile boolean hasObjectIds;

  /** For each enum constant and subtype, the texts that may stand for it. */
  final Map<Object, Set<String>> synonyms = new ConcurrentHashMap<>();

  /** The application's classes that a value can hold. */
  final Set<Class<?>> classes = new HashSet<>();

  /** The formats of dates whose texts depend on the locale. Each is added when it is first read. */
  final Set<NamedDates> namedDates = ConcurrentHashMap.newKeySet();

  /** One shape of each class that has one. */
  final Map<Class<?>, ObjectShape> objects = new ConcurrentHashMap<>();

  /** The outlines of each class that Jackson reads by its fields. */
  final Map<Class<?>, List<ObjectShape>> outlined = new ConcurrentHashMap<>();

  /** The classes that can be read but not written, each with the reason. */
  final Map<Class<?>, String> unwritable = new ConcurrentHashMap<>();

  /** The fields that the code of another class may fill, and from what. */
  final Map<Field, FieldDefault.Filling> filledByHolders = new ConcurrentHashMap<>();

  /** Whether a form has been found with a serializer or a deserializer of the application's. */
  volatile boolean hasOwnHandlers;

  /** Whether one has been found with code that uses a cipher. */
  volatile boolean encrypts;

  /** Whether a class asks for some field to be left out. */
  volatile boolean omits;

  /** Whether a default has been found with a set or a map whose order is up to the JVM. */
  volatile boolean hasUnorderedDefaults;

  /** Those of the fields that were described when the codec was made. */
  final List<FieldDefault> defaults = new ArrayList<>();

  final DoubtfulFields doubtful = new DoubtfulFields();

  private final Map<Class<?>, BoundClass> bound = new ConcurrentHashMap<>();

  private volatile @Nullable Set<FieldDefault> listed;

  abstract Shape root();

  void addOutline(ObjectShape shape) {
    outlined.computeIfAbsent(shape.type, unused -> new CopyOnWriteArrayList<>()).add(shape);
  }

  /** Returns that of the whole value. */
  Form form() {
    return Form.plain("");
  }

  /** Returns the defaults that a table's entry has. Asking describes the classes inside leaves. */
  final Set<FieldDefault> listed() {
    Set<FieldDefault> known = listed;
    if (known == null) {
      Set<Outline> all = Collections.newSetFromMap(new IdentityHashMap<>());
      collect(root().outline(), all);
      known =
          all.stream()
              .flatMap(outline -> outline.members().stream())
              .flatMap(member -> Stream.ofNullable(member.missing()))
              .collect(Collectors.toSet());
      listed = known;
    }
    return known;
  }

  private static void collect(Outline outline, Set<Outline> met) {
    if (met.add(outline)) {
      Stream.concat(outline.members().stream(), Stream.ofNullable(outline.further()))
          .forEach(member -> collect(member.value(), met));
    }
  }

  /** Returns the binding whose mapper converts its leaves. */
  abstract MapperBinding mapped();

  abstract JsonGenerator open(OutputStream bytes) throws IOException;

  abstract JsonParser parse(byte[] bytes) throws IOException;

  abstract BoundClass bind(Class<?> type);

  /** Returns what {@code Schema.types} does. */
  Collection<?> types() {
    return classes;
  }

  final BoundClass bound(Class<?> type) {
    BoundClass known = bound.get(type);
    return known != null ? known : bound.computeIfAbsent(type, this::bind);
  }

  /** Returns the fields of a class that decoding must leave as they are stored. */
  final Field[] storedIn(Class<?> type) {
    ObjectShape object = objects.get(type);
    return object != null ? object.storedFields : bound(type).kept;
  }

  final byte[] write(
      Shape shape,
      @Nullable Object value,
      @Nullable TableView view,
      Map<Object, Deque<Node>> echoes)
      throws IOException {
    ByteArrayBuilder bytes = new ByteArrayBuilder();
    try (JsonGenerator json = open(bytes)) {
      shape.writeOrNull(new Encoding(this, json, view, echoes), value);
    }
    return bytes.toByteArray();
  }

  /** Returns a value's JSON, with the Java object behind each JSON object and array. */
  final Node trace(Shape shape, @Nullable Object value, Map<Object, Deque<Node>> echoes)
      throws IOException {
    return new Trace(
            value,
            this::open,
            (json, same) -> shape.writeOrNull(new Encoding(this, json, null, echoes), same))
        .tree(false);
  }

  /** Writes a value as the argument of a request. Stored receipts hold checksums made from this. */
  final Trace traceRequest(Object value) throws IOException {
    return new Trace(
        value,
        this::open,
        (json, same) -> {
          Encoding out = new Encoding(this, json, null, Map.of());
          out.isRequest = true;
          root().writeOrNull(out, same);
        });
  }
}
