package dev.leasehold.internal.codec.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JavaType;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.code.ConversionCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@linkplain Sample samples} of one form, by writing and reading made-up values. So a
 * setting counts by its effect, wherever the code has it from. See journal/forms.md.
 */
final class Sampling {
  private final MapperBinding binding;
  private final Set<ConversionCode> code = new LinkedHashSet<>();

  /** The classes whose fields have forms, and so samples, of their own. */
  private final Set<Class<?>> leftOut = new HashSet<>();

  private boolean hasFormat;

  Sampling(MapperBinding binding) {
    this.binding = binding;
  }

  void add(ConversionCode converting) {
    code.add(converting);
  }

  /** Notes a time that Jackson writes otherwise than the standard has it. */
  void addFormat() {
    hasFormat = true;
  }

  void leaveOut(Class<?> type) {
    leftOut.add(type);
  }

  /** A cipher's key may be rotated. */
  private boolean isNeedless() {
    return (code.isEmpty() && !hasFormat) || code.stream().anyMatch(ConversionCode::encrypts);
  }

  List<Sample> ofType(JavaType type, Shape shape) {
    if (isNeedless()) {
      return List.of();
    }
    SampleLeaves leaves = leaves();
    List<Sample> found =
        search(leaves, leftOut, values -> sample(shape, write(shape, values.make(type, ""))));
    // No value could be made up, but the code may read one from a number or its digits.
    for (String quote : List.of("", "\"")) {
      if (found.isEmpty()) {
        found = search(leaves, Set.of(), values -> sampleFromNumber(shape, quote, values));
      }
    }
    return found;
  }

  private @Nullable Sample sampleFromNumber(Shape shape, String quote, SampleValues values)
      throws IOException, ReflectiveOperationException {
    String json = quote + values.make(binding.mapper.constructType(int.class), "") + quote;
    return sample(shape, write(shape, read(shape, json.getBytes(UTF_8))));
  }

  List<Sample> ofField(Property property) {
    ObjectShape holder = binding.objects.get(property.holder);
    if (property.field != null || property.getter == null || holder == null) {
      return ofStoredField(property);
    } else if (isNeedless() || code.stream().anyMatch(ConversionCode::readsClock)) {
      // A setter may turn the stored time into one of its own process.
      return List.of();
    }
    SampleLeaves leaves = leaves();
    List<Sample> found =
        search(leaves, Set.of(), values -> sampleOfGetter(holder, property, List.of(), values));
    List<Property> needed =
        Arrays.stream(holder.properties)
            .filter(other -> other.parameter >= 0 && !other.name.equals(property.name))
            .toList();
    return found.isEmpty() && !needed.isEmpty()
        ? search(leaves, Set.of(), values -> sampleOfGetter(holder, property, needed, values))
        : found;
  }

  private List<Sample> ofStoredField(Property property) {
    JavaType type = typeOf(property);
    List<Object> key = List.of(type, code, Handlers.annotationsOf(property.site));
    List<Sample> found = code.isEmpty() ? null : binding.samples.get(key);
    if (found == null) {
      found = ofType(type, property.shape);
      binding.samples.put(key, found);
    }
    return found;
  }

  private JavaType typeOf(Property property) {
    var read = property.site.read();
    return read != null ? read.getType() : binding.mapper.constructType(property.type);
  }

  private SampleLeaves leaves() {
    List<Object> known = new ArrayList<>();
    binding.alone(() -> code.forEach(each -> known.addAll(each.knownValues())));
    return new SampleLeaves(known);
  }

  private List<Sample> search(
      SampleLeaves leaves, Set<Class<?>> without, SampleSearch.Trial trial) {
    return SampleSearch.run(
        choice -> new SampleValues(binding.mapper.getTypeFactory(), leaves, without, choice),
        trial);
  }

  /** Returns null unless the JSON reads as a value that is written as the same again. */
  private @Nullable Sample sample(Shape shape, Node json) throws IOException {
    byte[] bytes = json.toBytes();
    Object read = read(shape, bytes);
    Object again = read(shape, bytes);
    if (read == null || again == null) {
      return null;
    }
    Sample sample = digest(json, read, again); // Writing a value may fill its caches.
    return Arrays.equals(bytes, write(shape, read).toBytes()) ? sample : null;
  }

  /** Here the value is what the fields behind the getter hold. */
  private @Nullable Sample sampleOfGetter(
      ObjectShape holder, Property property, List<Property> others, SampleValues values)
      throws IOException, ReflectiveOperationException {
    Map<Property, Node> stored = new HashMap<>();
    long context = 0;
    for (Property other : others) {
      Node json = write(other.shape, values.make(typeOf(other), other.name));
      stored.put(other, json);
      context += Digest.ofText(other.name + json.toJson());
    }
    stored.put(property, write(property.shape, values.make(typeOf(property), "")));
    Node json = write(property.shape, property.valueIn(assemble(holder, stored)));
    stored.put(property, json);
    Object read = assemble(holder, stored);
    Sample sample =
        digest(json, backing(property, read), backing(property, assemble(holder, stored)));
    return sample != null
            && json.toJson().equals(write(property.shape, property.valueIn(read)).toJson())
        ? new Sample(sample.value() + context, sample.identity(), sample.json() + context)
        : null;
  }

  private static Object backing(Property property, Object holder) {
    Map<String, @Nullable Object> byName = new TreeMap<>();
    property.backing.forEach(field -> byName.put(field.getName(), Structure.read(field, holder)));
    return new ArrayList<>(byName.values());
  }

  private Object assemble(ObjectShape holder, Map<Property, Node> stored) throws IOException {
    Creator creator = holder.creator;
    @Nullable Object[] arguments = creator.absent.clone();
    BitSet given = new BitSet();
    Map<Property.Setter, @Nullable Object> later = new HashMap<>();
    for (Map.Entry<Property, Node> each : stored.entrySet()) {
      Property property = each.getKey();
      Object value = read(property.shape, each.getValue().toBytes());
      if (property.parameter >= 0) {
        arguments[property.parameter] = value;
        given.set(property.parameter);
      } else {
        later.put(Objects.requireNonNull(property.setter), value);
      }
    }
    Object made = creator.create(arguments, given);
    for (Map.Entry<Property.Setter, @Nullable Object> each : later.entrySet()) {
      made = each.getKey().set(made, each.getValue());
    }
    return creator.build == null ? made : Objects.requireNonNull(Creator.call(creator.build, made));
  }

  private @Nullable Sample digest(Node json, Object read, Object again) {
    return SampleDigest.of(binding.aside(), hasFormat, json, read, again);
  }

  private Node write(Shape shape, @Nullable Object value) throws IOException {
    return binding.trace(shape, value, Map.of());
  }

  private @Nullable Object read(Shape shape, byte[] bytes) throws IOException {
    try (JsonParser json = binding.parse(bytes)) {
      return shape.readOrNull(new Decoding(binding, json, null, true), json.nextToken());
    }
  }
}
