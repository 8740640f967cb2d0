package dev.leasehold.http;

import dev.leasehold.internal.codec.json.EnumConstant;
import dev.leasehold.internal.codec.json.FieldDefault;
import dev.leasehold.internal.codec.json.FieldValues;
import dev.leasehold.internal.codec.json.Outline;
import dev.leasehold.internal.codec.json.WideLeaves;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one place in a class's JSON holds, taken once from the codec's outline. Layouts form a graph
 * that may have cycles, and are compared by identity.
 */
final class Layout {
  enum Sort {
    /** A number that JavaScript may round, which clients therefore see as a string. */
    WIDE,
    /** A double or a float. */
    FRACTION,
    /** Any other value that holds no others. */
    SCALAR,
    LIST,
    MAP,
    OBJECT,
    /** An object that is written as an array of its fields. */
    ROW,
    ONE_OF,
    /** What a serializer of the application's writes, or a field of any type. */
    OPAQUE
  }

  /** A field, or a subtype. */
  static final class Field {
    final String name;
    final Layout layout;
    final boolean takesNull;
    final boolean isAlwaysWritten;
    private final Set<String> aliases;
    private final @Nullable FieldDefault missing;

    private Field(Outline holder, Outline.Member member, Layout layout) {
      this.layout = layout;
      name = member.name();
      aliases = member.aliases();
      missing = member.missing();
      takesNull = holder.takesNullAs(member);
      isAlwaysWritten = missing != null && !member.leftOut();
    }

    boolean isRead() {
      return missing != null;
    }

    /** Returns the JSON that it gets if it is left out, or null unless that is always the same. */
    @Nullable String constantDefault() {
      return missing == null ? null : missing.constant();
    }
  }

  static final Layout OPAQUE = new Layout(() -> "any", Sort.OPAQUE);

  private static final Set<String> WIDE_TYPES = Set.of("Long", "BigInteger", "BigDecimal");

  final Outline outline;
  final Sort sort;

  /** How many bits it has if it is one of {@link UnsignedNumbers}, and otherwise 0. */
  final int unsignedBits;

  /** Where a one-of has its type id: among its own fields, or its holder's. Otherwise null. */
  final @Nullable String typeProperty;

  final @Nullable String outerTypeProperty;

  /** Whether an object may have other fields than those in {@link #fields}. */
  final boolean hasUnlistedFields;

  /** An object's or a row's fields, or the subtypes of a one-of, in their order. */
  final Map<String, Field> fields = new LinkedHashMap<>();

  /** The same, also under their aliases. */
  final Map<String, Field> byName = new HashMap<>();

  /** What a list or a map holds, or an object under other names than its fields'. */
  private @Nullable Layout element;

  private Layout(Outline outline, Sort sort) {
    this(outline, sort, 0);
  }

  private Layout(Outline outline, Sort sort, int unsignedBits) {
    this.unsignedBits = unsignedBits;
    this.outline = outline;
    this.sort = sort;
    hasUnlistedFields = sort == Sort.OPAQUE || outline.open();
    typeProperty = outline.typeProperty();
    outerTypeProperty = outline.outerTypeProperty();
  }

  static Layout of(Outline root) {
    return of(root, new IdentityHashMap<>());
  }

  private static Layout of(Outline outline, IdentityHashMap<Outline, Layout> made) {
    Layout known = made.get(outline);
    if (known != null) {
      return known;
    }
    Layout layout = new Layout(outline, sortOf(outline));
    made.put(outline, layout);
    switch (layout.sort) {
      case LIST, MAP -> layout.element = of(outline.members().get(0), made);
      case OBJECT, ROW, ONE_OF -> {
        for (Outline.Member member : outline.members()) {
          Field field = new Field(outline, member, of(member, made));
          layout.fields.put(member.name(), field);
          member.aliases().forEach(alias -> layout.byName.put(alias, field));
        }
        layout.byName.putAll(layout.fields);
        Outline.Member further = outline.further();
        layout.element = further == null ? null : of(further, made);
      }
      default -> {}
    }
    return layout;
  }

  /** A scalar that its field converts may be stored in any form. */
  private static Layout of(Outline.Member member, IdentityHashMap<Outline, Layout> made) {
    if (WideLeaves.isComputed(member)) {
      return new Layout(member.value(), Sort.WIDE);
    }
    Layout layout = of(member.value(), made);
    boolean isConverted =
        !member.kind().equals(member.value().kind()) && !member.kind().equals(Outline.COMPUTED);
    if (isConverted && layout.sort.compareTo(Sort.SCALAR) <= 0) {
      return OPAQUE;
    }
    int bits = UnsignedNumbers.bitsOf(FieldValues.valueClassOf(member));
    return bits == 0 ? layout : new Layout(layout.outline, layout.sort, bits);
  }

  private static Sort sortOf(Outline outline) {
    return switch (outline.kind()) {
      case "number", "float" ->
          WIDE_TYPES.contains(outline.takes())
              ? Sort.WIDE
              : Set.of("Double", "Float").contains(outline.takes()) ? Sort.FRACTION : Sort.SCALAR;
      case "text", "boolean", "bytes", "Instant" -> Sort.SCALAR;
      case "list", "set" -> outline.members().isEmpty() ? Sort.OPAQUE : Sort.LIST;
      case "map", "unordered-map" -> outline.members().isEmpty() ? Sort.OPAQUE : Sort.MAP;
      case "object" -> Sort.OBJECT;
      case "row" -> Sort.ROW;
      case "one-of" -> Sort.ONE_OF;
      default -> WideLeaves.holdsLong(outline) ? Sort.WIDE : Sort.OPAQUE;
    };
  }

  /** Whether some names include one for each field that can be read. */
  boolean areAllIn(Set<String> names) {
    for (Field field : fields.values()) {
      if (field.missing != null
          && !names.contains(field.name)
          && field.aliases.stream().noneMatch(names::contains)) {
        return false;
      }
    }
    return true;
  }

  /** Whether an object has nothing, or null, for a field whose default is not always the same. */
  boolean variesFor(Map<String, @Nullable Object> sent) {
    return fields.values().stream()
        .anyMatch(
            field ->
                field.missing != null
                    && sent.get(field.name) == null
                    && field.missing.initialJson().equals(FieldDefault.VARIES));
  }

  Layout element() {
    return element == null ? OPAQUE : element;
  }

  /** Returns that of a field or a subtype, or what stands under any other name. */
  Layout at(@Nullable Object name) {
    Field field = byName.get(name);
    return field == null ? element() : field.layout;
  }

  /** As {@link #at} for a field, but a one-of gives that of the first subtype that has it. */
  Layout inAnySubtype(String name) {
    if (typeProperty == null) {
      return at(name);
    }
    return fields.values().stream()
        .map(subtype -> subtype.layout.at(name))
        .filter(layout -> layout.sort != Sort.OPAQUE)
        .findFirst()
        .orElse(OPAQUE);
  }

  /** Returns the texts of an enum's constants. */
  List<String> constants() {
    return outline.constants().stream().map(EnumConstant::text).toList();
  }
}
