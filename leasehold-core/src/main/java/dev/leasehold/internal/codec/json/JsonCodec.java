package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.Version;
import com.fasterxml.jackson.core.json.PackageVersion;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.Immutability;
import dev.leasehold.internal.codec.PerClass;
import dev.leasehold.internal.codec.Schema;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One type as JSON. */
public final class JsonCodec<V> implements Schema<V> {
  public static final String KIND = "json";

  /** Parses and writes JSON within the limits of a value. */
  public static final JsonFactory FACTORY = Node.FACTORY;

  /** The first member of a value that has a declared version. */
  public static final String VERSION_MEMBER = "@leasehold.v";

  private static final byte[] VERSIONED =
      ("{\"" + VERSION_MEMBER + "\":").getBytes(StandardCharsets.US_ASCII);

  private static final PerClass<JsonCodec<?>> BY_CLASS =
      new PerClass<>(type -> new JsonCodec<>(null, type, bind(null, type), null));

  private final @Nullable ObjectMapper given;
  private final Type type;
  private final @Nullable TableView view;
  final Binding binding;
  private volatile @Nullable JsonCodec<V> forPayloads;
  private volatile @Nullable Object description;

  /** Gives a class's fields that must read back: all but those that annotations leave out. */
  public final Function<Class<?>, Field[]> keptFields;

  private JsonCodec(
      @Nullable ObjectMapper given, Type type, Binding binding, @Nullable TableView view) {
    this.given = given;
    this.type = type;
    this.binding = binding;
    this.view = view;
    keptFields = of -> binding.bound(of).kept;
  }

  /**
   * Returns a class's kept fields, and those that are marked as left out but that a getter stores.
   */
  public Field[] storedFields(Class<?> of) {
    Field[] kept = keptFields.apply(of);
    if (kept.length == Structure.of(of).readable().size()) {
      return kept;
    }
    Stream<Field> backing =
        Stream.concat(
                Stream.ofNullable(binding.objects.get(of)),
                binding.outlined.getOrDefault(of, List.of()).stream())
            .flatMap(shape -> Stream.of(shape.properties))
            .flatMap(property -> property.backing.stream());
    return Stream.concat(Stream.of(kept), backing).distinct().toArray(Field[]::new);
  }

  private static Binding bind(@Nullable ObjectMapper given, Type type) {
    Version jackson = PackageVersion.VERSION;
    int minor = jackson.getMinorVersion();
    if (minor < 16 || (minor == 21 && jackson.getPatchLevel() < 2)) {
      throw new IllegalStateException(
          "JSON values need Jackson 2.16 or later, but not 2.21.0 or 2.21.1, which cannot read an"
              + " emoji in a map's key. This service has jackson-core "
              + jackson);
    }
    Binding direct = given == null ? RecordBinding.of(type) : null;
    return direct != null ? direct : new MapperBinding(given, type);
  }

  /** Returns a type's codec, with the library's own mapper unless one is given. */
  @SuppressWarnings("unchecked") // Each codec is filed under its own class.
  public static <V> Codec<V> of(@Nullable ObjectMapper mapper, Type type) {
    return mapper == null && type instanceof Class<?> plain
        ? (Codec<V>) BY_CLASS.get(plain)
        : new JsonCodec<>(mapper, type, bind(mapper, type), null);
  }

  /** Returns the declared type of its values. */
  public Type type() {
    return type;
  }

  /** Returns what its JSON holds. */
  public Outline outline() {
    // A class inside a leaf may fill any other's fields, so all are described first.
    var unused = binding.listed();
    return binding.root().outline();
  }

  /** Returns that of the whole value. Its {@link #outline} has those of the fields. */
  public Form form() {
    return binding.form();
  }

  /**
   * Returns an equal codec for one table.
   *
   * @param guests gives the fields that only other builds have, by name, for an object's outline
   */
  public JsonCodec<V> withGuests(Function<Outline, Map<String, Guest>> guests) {
    return new JsonCodec<>(given, type, binding, new TableView(guests, false));
  }

  /**
   * Returns an equal codec for arguments, results and events. It leaves out no default but an empty
   * one. It writes an unset field as a table's entry has it, which is how a build that lacks the
   * field knows it. It may run constructors.
   */
  public JsonCodec<V> forPayloads() {
    JsonCodec<V> known = forPayloads;
    if (known == null) {
      binding.defaults.forEach(FieldDefault::findForEntry);
      known =
          (binding.hasUnorderedDefaults || binding.omits)
              ? new JsonCodec<>(given, type, binding, new TableView(outline -> Map.of(), true))
              : this;
      forPayloads = known;
    }
    return known;
  }

  /** Whether {@link #forPayloads} writes the same bytes as this codec. */
  public boolean writesPayloadsAlike() {
    return forPayloads().view == view;
  }

  /**
   * Returns what one function has made of this codec. A map elsewhere would keep its classes from
   * being unloaded.
   */
  public <T> T described(Class<T> as, Function<JsonCodec<V>, T> describing) {
    Object known = description;
    if (known == null) {
      known = describing.apply(this);
      description = known;
    }
    return as.cast(known);
  }

  /** Whether this build would write a stored value with the very same bytes. */
  public boolean writesAgain(byte[] bytes) {
    return readIfExact(bytes) != null;
  }

  /** Tells a table's codec what the missing fields of some classes stand for. */
  public void assume(List<Assumption> all) {
    Objects.requireNonNull(view).assumptions =
        all.stream()
            .collect(
                Collectors.toMap(each -> each.property, each -> each, (first, other) -> first));
  }

  @Override
  public byte[] write(V value) {
    // Writing comes first, since it describes the classes that it meets inside converted leaves.
    byte[] bytes = writing(() -> binding.write(binding.root(), value, view, Map.of()));
    if (!binding.copies) {
      binding.doubtful.tryIn(this, bytes, value);
    }
    if (!binding.unwritable.isEmpty()) {
      Object part =
          Contents.find(value, keptFields, p -> binding.unwritable.containsKey(p.getClass()));
      if (part != null) {
        throw new CodecException(
            name() + " cannot be written as JSON: " + binding.unwritable.get(part.getClass()),
            null);
      }
    }
    return bytes;
  }

  /**
   * Takes the fields out of a value's bytes that are stored although its class would leave them
   * out.
   */
  byte[] asRequest(byte[] bytes, Supplier<Object> decoding) {
    return (view != null || binding.omits)
        ? writing(() -> binding.traceRequest(decoding.get()).json.toByteArray())
        : bytes;
  }

  interface Step<T> {
    T run() throws IOException;
  }

  <T> T writing(Step<T> step) {
    try {
      return step.run();
    } catch (IOException | RuntimeException e) {
      throw failure("cannot be written as JSON", e);
    }
  }

  /** Throws {@link CodecException} if it would not give back a stored field that it knows. */
  @Override
  public Reading<V> read(byte[] bytes, boolean checked) {
    if (bytes.length > VERSIONED.length
        && bytes[2] == VERSIONED[2]
        && Arrays.equals(bytes, 0, VERSIONED.length, VERSIONED, 0, VERSIONED.length)) {
      throw ofLaterVersion("a declared version", 0);
    }
    Reading<V> exact =
        checked || !binding.hasLeaves || binding.hasObjectIds ? null : readIfExact(bytes);
    try {
      return exact != null ? exact : read(bytes, checked, false);
    } catch (IOException first) {
      if (binding.hasObjectIds) {
        // An id may come before its object, or stand inside a converted leaf. The whole value is
        // then one leaf, since only its end shows what each part refers to.
        try {
          return read(bytes, checked, true);
        } catch (IOException second) {
          first.addSuppressed(second);
        }
      }
      throw failure("cannot be read from these bytes", first);
    }
  }

  /** Returns the failure of a build that meets bytes of a version which it does not have yet. */
  public static CodecException ofLaterVersion(String version, int newest) {
    return new CodecException(
        ("The value is of %s, and this build has none after version %d. Use a newer build, or roll"
                + " the data back with `leasehold migrate`")
            .formatted(version, newest),
        null);
  }

  /**
   * One encoding of the whole value is cheaper than one of each leaf. Returns null if it differs.
   */
  private @Nullable Reading<V> readIfExact(byte[] bytes) {
    try {
      Reading<V> reading = read(bytes, true, false);
      return Arrays.equals(bytes, binding.write(binding.root(), reading.value(), view, Map.of()))
          ? reading
          : null;
    } catch (IOException | RuntimeException leftToTheChecks) {
      return null;
    }
  }

  @SuppressWarnings("unchecked") // The binding is of this type.
  private Reading<V> read(byte[] bytes, boolean checked, boolean asOneLeaf) throws IOException {
    try (JsonParser json = binding.parse(bytes)) {
      // Only the checks show that a value with ids must be read as one leaf.
      Decoding in =
          new Decoding(binding, json, view, checked && (asOneLeaf || !binding.hasObjectIds));
      in.leavesAllToJackson = asOneLeaf;
      Object value = in.readAll(asOneLeaf ? binding.mapped().whole : binding.root());
      if (value == null) {
        throw new CodecException(name() + " cannot be read from JSON's null", null);
      }
      return new Reading<>((V) value, in.unknown);
    }
  }

  /** Returns what a value's bytes would decode to, or null if only decoding them can tell. */
  @SuppressWarnings("unchecked") // The binding is of this type.
  public @Nullable V readBack(V value) {
    if (type instanceof Class<?> own && !own.isPrimitive() && !own.isInstance(value)) {
      throw failure(
          "cannot hold it", new ClassCastException("It is a " + value.getClass().getName()));
    }
    try {
      // A copy would keep this JVM's order of a default that is stored sorted.
      return binding.copies && !binding.hasUnorderedDefaults
          ? (V) binding.root().copyOrNull(value)
          : null;
    } catch (IOException | RuntimeException e) {
      throw failure("cannot be built again", e);
    }
  }

  @Override
  public Collection<?> types() {
    return binding.types();
  }

  /** Whether another process may have encoded a value without a field that this one writes. */
  public boolean mayWriteMore() {
    return DerivedGetters.anyFoundStored && binding instanceof MapperBinding;
  }

  Node trace(Object value) {
    return writing(() -> binding.traceRequest(value).tree(true));
  }

  /** Whether its type is a plain record, whose JSON says all that it means. */
  public boolean isPlainRecord() {
    return binding instanceof RecordBinding;
  }

  /** Returns a number that two builds share only if they know the same fields, or 0 if unsure. */
  public long model() {
    return binding.model;
  }

  @Override
  public boolean isImmutable(V decoded) {
    return Immutability.holdsFor(decoded);
  }

  private CodecException failure(String what, Exception cause) {
    return new CodecException(name() + " " + what + ": " + cause.getMessage(), cause);
  }

  private String name() {
    return type.getTypeName();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Mappers have no other equality.
  public boolean equals(@Nullable Object other) {
    return other instanceof JsonCodec<?> codec && given == codec.given && type.equals(codec.type);
  }

  @Override
  public int hashCode() {
    return type.hashCode();
  }

  @Override
  public String kind() {
    return KIND;
  }

  @Override
  public String toString() {
    return "JSON of " + name();
  }
}
