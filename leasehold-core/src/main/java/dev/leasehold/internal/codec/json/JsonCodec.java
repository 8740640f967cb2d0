package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.Version;
import com.fasterxml.jackson.core.json.PackageVersion;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Immutability;
import dev.leasehold.internal.codec.PerClass;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One type as JSON. */
public final class JsonCodec<V> implements Codec<V> {
  private static final PerClass<JsonCodec<?>> BY_CLASS =
      new PerClass<>(type -> new JsonCodec<>(null, type));

  private static final int OLDEST_JACKSON_MINOR = 16;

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
  private final Binding binding;

  private final Map<Class<?>, Members> members = new ConcurrentHashMap<>();
  private final Map<Class<?>, Freshness> freshness = new ConcurrentHashMap<>();
  private final Comparison.Rules rules = new JsonRules(this);

  /** Whether each decoding makes new objects of a class, and new text in them. */
  private record Freshness(boolean object, boolean text) {}

  private JsonCodec(@Nullable ObjectMapper given, Type type) {
    Version jackson = PackageVersion.VERSION;
    if (jackson.getMinorVersion() < OLDEST_JACKSON_MINOR) {
      throw new IllegalStateException(
          "JSON values need Jackson 2."
              + OLDEST_JACKSON_MINOR
              + " or later, but this service has "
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
    try {
      if (Attachments.isEmpty()) {
        return binding.write(value);
      }
      Trace trace = trace(value);
      if (trace.sourcesByEnd().values().stream().allMatch(source -> Attachments.of(source) == null)
          && Attachments.of(value) == null) {
        return trace.json();
      }
      return trace.tree().withUnknownFields(node -> Attachments.of(node.source)).toBytes();
    } catch (IOException | IllegalArgumentException | ClassCastException e) {
      throw failure("cannot be written as JSON", e);
    }
  }

  @Override
  public V decode(byte[] bytes) {
    return read(bytes).value();
  }

  /** Decodes a value, and ties its unknown fields to the objects that hold them. */
  public Reading<V> read(byte[] bytes) {
    try {
      Binding.Parsed parsed = binding.read(bytes);
      V value = present(parsed);
      if (parsed.allKnown()) {
        return new Reading<>(value, false, 0);
      }
      Trace seen = trace(value);
      if (Arrays.equals(seen.json(), bytes)) {
        return new Reading<>(value, false, 0);
      }
      UnknownFields unknown = new UnknownFields(this, bytes, seen.tree());
      attach(unknown, bytes);
      return new Reading<>(
          value, !unknown.isEmpty(), (long) ATTACHMENT_BYTES * unknown.holders.size());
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
      return Attachments.isEmpty() ? (V) binding.copy(value) : null;
    } catch (IOException e) {
      throw failure("cannot be built again", e);
    }
  }

  private void attach(UnknownFields unknown, byte[] bytes) {
    for (int i = 0; i < unknown.holders.size(); i++) {
      Object holder = unknown.holders.get(i).source;
      if (holder == null || holder instanceof Map) {
        continue;
      }
      Freshness fresh = freshness.get(holder.getClass());
      if (fresh == null) {
        fresh = compareDecodings(holder, inspect(bytes).holders.get(i).source);
        freshness.put(holder.getClass(), fresh);
      }
      Object text = members(holder.getClass()).firstText(holder);
      if (fresh.object) {
        Attachments.put(holder, unknown.attachments.get(i));
      }
      if (fresh.text && text != null) {
        Attachments.put(text, unknown.attachments.get(i));
      }
    }
  }

  /** A singleton, or text from a catalogue, is in many values, and so can stand for none. */
  @SuppressWarnings("ReferenceEquality")
  private Freshness compareDecodings(Object holder, @Nullable Object twin) {
    if (twin == null || twin == holder || twin.getClass() != holder.getClass()) {
      return new Freshness(false, false);
    }
    Members of = members(holder.getClass());
    Object text = of.firstText(holder);
    return new Freshness(true, text == null || text != of.firstText(twin));
  }

  /** Whether a decoded object of this kind keeps its unknown fields wherever it is put. */
  boolean follows(Node holder) {
    Freshness fresh = freshness.get(holder.type());
    return fresh != null && fresh.object;
  }

  /** Finds the unknown fields in some bytes, and attaches them to nothing. */
  UnknownFields inspect(byte[] bytes) {
    try {
      return new UnknownFields(this, bytes, trace(present(binding.read(bytes))).tree());
    } catch (IOException | IllegalArgumentException e) {
      throw failure("cannot be read from these bytes", e);
    }
  }

  Trace trace(Object value) throws IOException {
    return binding.trace(value);
  }

  Members members(Class<?> of) {
    Members known = members.get(of);
    return known != null ? known : members.computeIfAbsent(of, binding::members);
  }

  /** Returns the rules by which a value must read back. */
  public Comparison.Rules rules() {
    return rules;
  }

  /** Returns a number that two builds share only if they know the same fields, or 0 if unsure. */
  public long model() {
    return binding.model();
  }

  @Override
  public byte[] encodeOver(V value, byte[] previous) {
    Inheritance write = new Inheritance();
    write.stored(0, this, previous, true);
    Output output = write.replacement(0, this, value, Inheritance.Origin.BLIND);
    write.resolve();
    return output.bytes();
  }

  @Override
  public boolean keepsUnknownFields() {
    return true;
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

  /** Every field must read back, except those that annotations leave out. */
  private record JsonRules(JsonCodec<?> codec) implements Comparison.Rules {
    @Override
    public Field[] keptFields(Class<?> type, Structure structure) {
      return codec.members(type).kept;
    }

    /** A tree is JSON itself, whichever classes hold its numbers. */
    @Override
    public boolean accepts(Object written, Object read, Structure structure) {
      return written instanceof JsonNode tree
          && (tree.equals(read) || tree.toString().equals(read.toString()));
    }
  }
}
