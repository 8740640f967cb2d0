package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.Version;
import com.fasterxml.jackson.core.json.PackageVersion;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.type.TypeFactory;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Immutability;
import dev.leasehold.internal.codec.PerClass;
import dev.leasehold.internal.codec.Schema;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One type as JSON. */
public final class JsonCodec<V> implements Schema<V> {
  private static final PerClass<JsonCodec<?>> BY_CLASS =
      new PerClass<>(type -> new JsonCodec<>(null, type));

  private final @Nullable ObjectMapper given;
  private final Type type;
  final Binding binding;

  private final Map<Class<?>, BoundClass> bound = new ConcurrentHashMap<>();

  /** Gives a class's fields that must read back: all but those that annotations leave out. */
  public final Function<Class<?>, Field[]> keptFields = of -> bound(of).kept;

  public final Restamps restamps = new Restamps(this);

  private JsonCodec(@Nullable ObjectMapper given, Type type) {
    Version jackson = PackageVersion.VERSION;
    int minor = jackson.getMinorVersion();
    if (minor < 16 || (minor == 21 && jackson.getPatchLevel() < 2)) {
      throw new IllegalStateException(
          "JSON values need Jackson 2.16 or later, but not 2.21.0 or 2.21.1, which cannot read an"
              + " emoji in a map's key. This service has jackson-core "
              + jackson);
    }
    this.given = given;
    this.type = type;
    Binding direct = given == null ? RecordBinding.of(type) : null;
    binding = direct != null ? direct : new MapperBinding(given, type);
  }

  /** Returns a type's codec, with the library's own mapper unless one is given. */
  @SuppressWarnings("unchecked") // Each codec is filed under its own class.
  public static <V> Codec<V> of(@Nullable ObjectMapper mapper, Type type) {
    return mapper == null && type instanceof Class<?> plain
        ? (Codec<V>) BY_CLASS.get(plain)
        : new JsonCodec<>(mapper, type);
  }

  @Override
  public byte[] write(V value) {
    return writing(() -> binding.write(value));
  }

  interface Step<T> {
    T run() throws IOException;
  }

  <T> T writing(Step<T> step) {
    try {
      return step.run();
    } catch (IOException | IllegalArgumentException | ClassCastException e) {
      throw failure("cannot be written as JSON", e);
    }
  }

  /** Throws {@link CodecException} if encoding it again would change a field that it knows. */
  @Override
  public Reading<V> read(byte[] bytes, boolean checked) {
    try {
      Binding.Parsed parsed = binding.read(bytes);
      V value = present(parsed);
      if (checked || parsed.exact() || Arrays.equals(binding.write(value), bytes)) {
        return new Reading<>(value, null);
      }
      return new Reading<>(value, reproduce(bytes, value).unknownFields());
    } catch (IOException | IllegalArgumentException e) {
      throw failure("cannot be read from these bytes", e);
    }
  }

  @Override
  public V decode(byte[] bytes) {
    V value = Schema.super.decode(bytes);
    TimeChecks.check(this, bytes, value);
    return value;
  }

  @SuppressWarnings("unchecked") // The binding is of this type.
  private V present(Binding.Parsed parsed) {
    if (parsed.value() == null) {
      throw new CodecException(name() + " cannot be read from JSON's null", null);
    }
    return (V) parsed.value();
  }

  /** Returns what a value's bytes would decode to, or null if only decoding them can tell. */
  @SuppressWarnings("unchecked") // The binding is of this type.
  public @Nullable V readBack(V value) {
    try {
      return (V) binding.copy(value);
    } catch (IOException | IllegalArgumentException | ClassCastException e) {
      throw failure("cannot be built again", e);
    }
  }

  RoundTrip reproduce(byte[] bytes, Object value) throws IOException {
    Node stored = Node.parse(bytes, Map.of());
    Node seen = trace(value).tree();
    RoundTrip found = compare(bytes, stored, seen, null);
    if (!found.changed.isEmpty()) {
      // A value to which decoding only adds elements can be read, but must not be stored so.
      found = compare(bytes, stored, seen, found.changed.get(0));
    }
    if (!found.changed.isEmpty()) {
      throw new CodecException(
          name()
              + " cannot be read from these bytes: this build would change what is stored in "
              + found.changed.get(0)
              + ". A newer build may have given it another type, constant or subtype. If the change"
              + " is meant, list the field in its class's @Retired",
          null);
    }
    if (!found.leftOut.isEmpty() || !found.digits.isEmpty()) {
      StoredEmpties.noteFound(this);
    }
    return found;
  }

  private RoundTrip compare(byte[] bytes, Node stored, Node seen, @Nullable String grown)
      throws IOException {
    RoundTrip found = new RoundTrip(this, stored, seen, List.of(), grown);
    if (!found.changed.isEmpty()) {
      // A field whose form differs each time, as an encrypted one does, cannot be compared.
      List<String> varying = RoundTrip.varying(this, seen, traceAnew(bytes).tree());
      found = new RoundTrip(this, stored, seen, varying, grown);
      if (!found.changed.isEmpty()) {
        found = RoundTrip.renumbered(this, stored, seen, varying, grown);
      }
    }
    return found;
  }

  private Trace traceAnew(byte[] bytes) throws IOException {
    return trace(present(binding.read(bytes)));
  }

  /** A type with no class of the application's is read by its mapper's modules, as one thing. */
  @Override
  public Collection<?> types() {
    return binding.classes.isEmpty()
        ? List.of(Objects.requireNonNullElse(given, type))
        : binding.classes;
  }

  /** Whether a value may have been encoded without a getter that this process now writes. */
  public boolean mayWriteMore() {
    return DerivedGetters.anyFoundStored && binding instanceof MapperBinding;
  }

  Class<?> rawType() {
    return TypeFactory.rawClass(type);
  }

  Trace trace(Object value) throws IOException {
    return new Trace(value, binding::open, binding::write);
  }

  BoundClass bound(Class<?> of) {
    BoundClass known = bound.get(of);
    return known != null ? known : bound.computeIfAbsent(of, binding::bound);
  }

  /** Returns a number that two builds share only if they know the same fields, or 0 if unsure. */
  public long model() {
    return binding.model;
  }

  @Override
  public boolean isImmutable(V decoded) {
    return Immutability.holdsFor(decoded);
  }

  CodecException failure(String what, Exception cause) {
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
  public String toString() {
    return "JSON of " + name();
  }
}
