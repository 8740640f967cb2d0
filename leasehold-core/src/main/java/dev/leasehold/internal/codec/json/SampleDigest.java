package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.code.HeldSettings;
import dev.leasehold.internal.codec.code.SettingTexts;
import java.lang.reflect.Field;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.temporal.TemporalAccessor;
import java.util.Calendar;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes one {@link Sample}. Tables' entries hold them, so this is part of a stored format. */
final class SampleDigest {
  private static final int MAX_DEPTH = 8;

  private final Binding binding;
  private final boolean hasNamedDates;

  /**
   * The names of the fields, in the value and in its JSON. It is in both digests, so the samples of
   * a class that has gained a field contradict no earlier ones.
   */
  private long layout;

  private long identity;
  private boolean hasClosedPart;

  private SampleDigest(Binding binding, boolean hasNamedDates) {
    this.binding = binding;
    this.hasNamedDates = hasNamedDates;
  }

  /**
   * Takes two readings of some JSON, and returns null if they differ.
   *
   * @param hasNamedDates whether Jackson may have written names of months, which JDKs spell
   *     differently
   */
  static @Nullable Sample of(
      Binding binding, boolean hasNamedDates, Node json, Object read, Object again) {
    Sample one = new SampleDigest(binding, hasNamedDates).sample(json, read, again);
    Sample other = new SampleDigest(binding, hasNamedDates).sample(json, again, read);
    return one.equals(other) ? one : null;
  }

  private Sample sample(Node json, Object one, Object twin) {
    long value = ofValue(one, twin, 0);
    long text = ofJson(json);
    // Values that look the same may differ in a closed part, and so in their JSON.
    return new Sample(
        Digest.mix(layout, value), hasClosedPart ? text : identity, Digest.mix(layout, text));
  }

  private long ofValue(@Nullable Object value, @Nullable Object twin, int depth) {
    if (value == null) {
      return 0;
    }
    String text = textOf(value);
    if (text != null) {
      return Digest.ofText(text);
    } else if (depth >= MAX_DEPTH) {
      return 0;
    } else if (isShared(value, twin)) {
      long shallow = new SampleDigest(binding, false).ofFields(value, null, MAX_DEPTH - 1);
      identity += Digest.mix(shallow, Digest.ofText(value.getClass().getSimpleName()));
      return 1;
    }
    Collection<?> elements = HeldSettings.elementsOf(value);
    if (elements == null) {
      return ofFields(value, value.getClass().isInstance(twin) ? twin : null, depth + 1);
    }
    Collection<?> others = twin == null ? null : HeldSettings.elementsOf(twin);
    Iterator<?> twins = others == null ? Collections.emptyIterator() : others.iterator();
    long sum = 1;
    for (Object each : elements) {
      long next = ofValue(each, twins.hasNext() ? twins.next() : null, depth + 1);
      sum = value instanceof Set || value instanceof Map ? sum + next : Digest.mix(sum, next);
    }
    layout += value instanceof Set ? 1 : 2;
    return sum;
  }

  /** Such an object was looked up, as an item's type is in a catalogue. */
  @SuppressWarnings("ReferenceEquality") // That is the question.
  private static boolean isShared(Object value, @Nullable Object twin) {
    return value == twin && Structure.of(value.getClass()).kind == Structure.Kind.OBJECT;
  }

  private long ofFields(Object value, @Nullable Object twin, int depth) {
    Class<?> type = value.getClass();
    Structure structure = Structure.of(type);
    List<Field> kept = List.of(binding.bound(type).kept);
    List<Field> fields = structure.state().stream().filter(kept::contains).toList();
    hasClosedPart |=
        structure.kind == Structure.Kind.OBJECT
            ? fields.isEmpty() && !structure.declared().isEmpty()
            : type != Object.class;
    if (Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
        .anyMatch(parent -> !Structure.isOfJdk(parent))) {
      identity += Digest.ofText(type.getSimpleName());
    }
    long sum = 1;
    for (Field field : fields) {
      long name = Digest.ofText(field.getName());
      Object other = twin == null ? null : Structure.read(field, twin);
      layout += name;
      sum += Digest.mix(name, ofValue(Structure.read(field, value), other, depth));
    }
    return sum;
  }

  /** Returns null for a value that has parts. No text depends on the JVM's own time zone. */
  private @Nullable String textOf(Object value) {
    Class<?> type = value.getClass();
    String text;
    if (value instanceof ZonedDateTime || value instanceof OffsetDateTime) {
      text = Instant.from((TemporalAccessor) value).toString();
    } else if (value instanceof Calendar calendar) {
      text = calendar.toInstant().toString();
    } else if (value instanceof JsonNode
        || type.getName().equals("java.sql.Time")
        || type.getName().equals("java.sql.Date")) {
      text = value.toString();
    } else {
      text = SettingTexts.of(value);
    }
    if (value instanceof Enum<?> constant) {
      layout += mayHaveNewName(constant) ? Digest.ofText(constant.name()) : 0;
    } else if (text != null && !(value instanceof Long || value instanceof Integer)) {
      // A field may get another type of its kind, which prints the same value differently.
      layout += Digest.ofText(type.getSimpleName());
    }
    return text;
  }

  private static boolean mayHaveNewName(Enum<?> constant) {
    try {
      return constant
          .getDeclaringClass()
          .getField(constant.name())
          .isAnnotationPresent(JsonAlias.class);
    } catch (NoSuchFieldException obfuscated) {
      return false;
    }
  }

  private long ofJson(Node json) {
    if (json.isScalar()) {
      return Digest.ofText(steadyText(json));
    }
    boolean hasFields =
        json.source != null && Structure.of(json.source.getClass()).kind == Structure.Kind.OBJECT;
    long sum = 1;
    for (Node part : json.children) {
      if (json.kind == Node.Kind.ARRAY) {
        sum = Digest.mix(sum, ofJson(part));
      } else {
        layout += hasFields ? Digest.ofText(part.name) : 0;
        sum += Digest.mix(Digest.ofText(steady(part.name)), ofJson(part));
      }
    }
    return sum;
  }

  /** JDKs print some fractions with different digits. */
  private String steadyText(Node scalar) {
    return scalar.kind == Node.Kind.NUMBER && scalar.text.contains("E")
        ? Float.toHexString(Float.parseFloat(scalar.text))
        : scalar.kind == Node.Kind.TEXT ? steady(scalar.text) : scalar.text;
  }

  private String steady(String text) {
    return hasNamedDates && text.chars().anyMatch(Character::isDigit)
        ? LeafSamples.digitsOf(text)
        : text;
  }
}
