package dev.leasehold.internal.schema;

import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.code.FillingCode;
import dev.leasehold.internal.codec.json.FieldDefault;
import dev.leasehold.internal.codec.json.JsonArgumentForms;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.codec.json.Outline;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** What this build's classes, and not a caller, decide about the fields of a JSON argument. */
public final class ArgumentFields {
  /** {@code names} has the digests of its name and its aliases. */
  private record Stored(Line line, Set<Integer> names, List<Field> backing) {}

  private static final int NAME_BITS = 0xFFF00000;

  private final SchemaEntry entry;
  private final List<Stored> fields = new ArrayList<>();
  private final Set<Field> withDefault = new HashSet<>();
  private final List<Integer> fillings = new ArrayList<>();

  ArgumentFields(BuildFields build) {
    entry = build.entry;
    for (int place = 0; place < entry.places().size(); place++) {
      for (Line line : entry.at(place)) {
        BuildFields.Field field = build.field(place, line);
        Outline outline = build.outline(place);
        Class<?> holder = outline == null ? null : outline.type();
        if (field != null && holder != null) {
          add(holder, line, field.missing());
        }
      }
    }
  }

  public static ArgumentFields of(JsonCodec<?> codec) {
    return PayloadType.of(codec).build.asArgument();
  }

  private void add(Class<?> holder, Line line, FieldDefault missing) {
    List<Field> backing = JsonArgumentForms.backingOf(missing);
    Set<Integer> names = new HashSet<>(Set.of(digestOf(line.name())));
    line.aliases().forEach(alias -> names.add(digestOf(alias)));
    fields.add(new Stored(line, names, backing));
    long filling = backing.stream().mapToLong(field -> FillingCode.digestFor(holder, field)).sum();
    if (!missing.initialJson().matches("null|false|0|0\\.0")) {
      withDefault.addAll(backing);
      filling += Digest.ofText(missing.initialJson());
    }
    if (filling != 0) {
      fillings.add(digestOf(line.name()) | ((int) filling & ~NAME_BITS));
    }
  }

  private static int digestOf(String name) {
    return (int) Digest.ofText(name) & NAME_BITS;
  }

  /** Whether a field holds something other than null or zero unless a caller sets it. */
  public boolean hasDefault(Field field) {
    return withDefault.contains(field);
  }

  /**
   * Returns a number for each field that has a default, or code that works on what it is given. It
   * is a digest of the field's name and one of those, and is stored.
   */
  public List<Integer> fillings() {
    return fillings;
  }

  /**
   * Returns the fields in which one call could differ between this build and a payload's: those
   * that the payload lacks, and those with another default or other code.
   */
  @SuppressWarnings("ReferenceEquality") // Two places may have equal lines.
  public Set<Field> filledOtherwise(byte[] payload, List<Integer> itsFillings) {
    var lacks = new StoredFields(entry, Legend.split(payload).json()).lacks;
    Set<Field> found = new HashSet<>();
    for (Stored field : fields) {
      // A row does not say which of its columns are missing.
      if (field.line.step() == Line.Step.COLUMN
          || lacks.stream().anyMatch(lack -> lack.line() == field.line)
          || !among(fillings, field).equals(among(itsFillings, field))) {
        found.addAll(field.backing);
      }
    }
    return found;
  }

  private static Set<Integer> among(Collection<Integer> fillings, Stored field) {
    return fillings.stream()
        .filter(filling -> field.names.contains(filling & NAME_BITS))
        .map(filling -> filling & ~NAME_BITS)
        .collect(Collectors.toSet());
  }
}
