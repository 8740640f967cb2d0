package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.Version;
import com.fasterxml.jackson.core.json.PackageVersion;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Immutability;
import dev.leasehold.internal.codec.PerClass;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One type as JSON. */
public final class JsonCodec<V> implements Codec<V> {
  private static final PerClass<JsonCodec<?>> BY_CLASS =
      new PerClass<>(type -> new JsonCodec<>(null, type));

  /** What the heap holds for each object that has unknown fields, at a guess. */
  private static final int ATTACHMENT_BYTES = 400;

  /**
   * A decoded value.
   *
   * @param hasUnknown whether its bytes hold something that this build does not know
   * @param attachedBytes the heap that keeps that for it
   */
  public record Reading<V>(V value, boolean hasUnknown, long attachedBytes) {}

  private final @Nullable ObjectMapper given;
  private final Type type;
  final Binding binding;

  private final Map<Class<?>, BoundClass> bound = new ConcurrentHashMap<>();

  /** Gives a class's fields that must read back: all but those that annotations leave out. */
  public final Function<Class<?>, Field[]> keptFields = of -> bound(of).kept;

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
  public byte[] encode(V value) {
    if (Attachments.areEmpty()) {
      return writing(() -> binding.write(value));
    }
    Trace trace = writing(() -> trace(value));
    if (!isAttached(value) && trace.sourcesByEnd.values().stream().noneMatch(this::isAttached)) {
      return trace.json.toByteArray();
    }
    FieldCarrier write = new FieldCarrier();
    Supplier<byte[]> output = write.result(this, value);
    write.resolve();
    return output.get();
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

  private boolean isAttached(Object source) {
    return Attachments.OBJECTS.of(source) != null
        || bound(source.getClass()).held(source).stream()
            .anyMatch(held -> Attachments.HELD.of(held) != null);
  }

  @Override
  public V decode(byte[] bytes) {
    return read(bytes, false).value();
  }

  /**
   * Decodes a value, and ties its unknown fields to the objects that hold them.
   *
   * @param checked an earlier reading has found that these bytes hold nothing unknown
   * @throws CodecException if encoding it again would not give back every other stored field
   */
  public Reading<V> read(byte[] bytes, boolean checked) {
    try {
      Binding.Parsed parsed = binding.read(bytes);
      V value = present(parsed);
      if (checked || parsed.exact() || Arrays.equals(binding.write(value), bytes)) {
        return new Reading<>(value, false, 0);
      }
      IdentityHashMap<Node, UnknownFields> unknown = reproduce(bytes, value).unknownFields(bytes);
      if (!unknown.isEmpty()) {
        attach(unknown, traceAnew(bytes));
      }
      return new Reading<>(value, !unknown.isEmpty(), (long) ATTACHMENT_BYTES * unknown.size());
    } catch (IOException | IllegalArgumentException e) {
      throw failure("cannot be read from these bytes", e);
    }
  }

  @SuppressWarnings("unchecked") // The binding is of this type.
  private V present(Binding.Parsed parsed) {
    if (parsed.value() == null) {
      throw new CodecException(name() + " cannot be read from JSON's null", null);
    }
    return (V) parsed.value();
  }

  /**
   * Returns what the bytes that a value has just been encoded to would decode to, or null if only
   * decoding them can tell.
   */
  @SuppressWarnings("unchecked") // The binding is of this type.
  public @Nullable V readBack(V value) {
    try {
      // A copy would not have the unknown fields that the bytes may.
      return Attachments.areEmpty() ? (V) binding.copy(value) : null;
    } catch (IOException e) {
      throw failure("cannot be built again", e);
    }
  }

  private RoundTrip reproduce(byte[] bytes, V value) throws IOException {
    Node stored = Node.parse(bytes, Map.of());
    Node seen = trace(value).tree();
    RoundTrip found = new RoundTrip(this, stored, seen, List.of());
    if (!found.changed.isEmpty()) {
      // A field whose form differs each time, as an encrypted one does, cannot be compared.
      List<String> varying = new RoundTrip(this, seen, traceAnew(bytes).tree(), List.of()).changed;
      found = new RoundTrip(this, stored, seen, varying);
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
    return found;
  }

  private Trace traceAnew(byte[] bytes) throws IOException {
    return trace(present(binding.read(bytes)));
  }

  /**
   * What a second decoding holds too is a singleton or from a catalogue, and stands for nothing.
   */
  private void attach(IdentityHashMap<Node, UnknownFields> unknown, Trace twin) {
    Set<Object> shared = Collections.newSetFromMap(new IdentityHashMap<>());
    shared.add(twin.value);
    for (Object source : twin.sourcesByEnd.values()) {
      shared.add(source);
      shared.addAll(bound(source.getClass()).held(source));
    }
    unknown.forEach(
        (holder, fields) -> {
          if (holder.source != null && !shared.contains(holder.source)) {
            Attachments.OBJECTS.put(holder.source, fields);
            bound(holder.type()).held(holder.source).stream()
                .filter(held -> !shared.contains(held))
                .forEach(held -> Attachments.HELD.put(held, fields));
          }
        });
  }

  /** Compares some bytes with their decoding, and attaches nothing. */
  RoundTrip inspect(byte[] bytes) {
    try {
      return reproduce(bytes, present(binding.read(bytes)));
    } catch (IOException | IllegalArgumentException e) {
      throw failure("cannot be read from these bytes", e);
    }
  }

  /** Whether a value may have been encoded without a getter that this process now writes. */
  public boolean mayWriteMore() {
    return DerivedGetters.anyFoundStored && binding instanceof MapperBinding;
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
  public byte[] encodeOver(V value, byte[] previous) {
    FieldCarrier write = new FieldCarrier();
    write.stored(0, this, previous, true);
    Supplier<byte[]> output = write.replacement(0, this, value, FieldCarrier.Origin.OWN);
    write.resolve();
    return output.get();
  }

  @Override
  public boolean keepsUnknownFields() {
    return true;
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
  public String toString() {
    return "JSON of " + name();
  }
}
