package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.json.PackageVersion;
import dev.leasehold.internal.codec.ArgumentForm;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.code.FillingCode;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Finds the {@link ArgumentForm} of a JSON type, and those that it had before it gained fields. */
public final class JsonArgumentForms {
  /** Neighbouring fields of one class, and how many follow them. */
  private record Gap(Class<?> type, List<String> names, int following) {}

  /** Each is worked out on the engine's thread. */
  private static final int MOST_NARROWER = 64;

  private static final int WIDEST_GAP = 3;

  /** What every JDK and every Jackson writes alike. A map is not: its key may be a fraction. */
  private static final Set<String> PORTABLE_KINDS =
      Set.of("number", "text", "boolean", "bytes", "list", "set", "object", "row", "one-of");

  private static final String PLATFORM = Runtime.version().feature() + " " + PackageVersion.VERSION;

  private final WritingCode code;
  private final String platform;
  private final @Nullable Gap gap;
  private final IdentityHashMap<Outline, Integer> met = new IdentityHashMap<>();
  private final Map<Class<?>, List<String>> fields = new LinkedHashMap<>();
  private long digest;

  private JsonArgumentForms(
      JsonCodec<?> codec, WritingCode code, String platform, @Nullable Gap gap) {
    this.platform = platform;
    this.gap = gap;
    this.code = code;
    visit(codec.outline());
    digest = Digest.mix(digest, code.digest());
  }

  public static ArgumentForm of(JsonCodec<?> codec) {
    return on(PLATFORM, codec);
  }

  /** Whether a class is written field by field, and not by a serializer that could store any. */
  public static boolean isWrittenByFields(JsonCodec<?> codec, Class<?> type) {
    return codec.binding.objects.containsKey(type);
  }

  /** Returns the Java fields that hold a field of the JSON. */
  public static List<Field> backingOf(FieldDefault field) {
    return List.copyOf(field.property.backing);
  }

  static ArgumentForm on(String platform, JsonCodec<?> codec) {
    JsonArgumentForms whole =
        new JsonArgumentForms(codec, new WritingCode(codec.binding), platform, null);
    return new ArgumentForm(whole.digest, !whole.code.isEmpty() || codec.model() == 0);
  }

  /**
   * Returns what a value's canonical bytes may be in the likeliest builds that lack some fields.
   *
   * @param isWantedForm chooses among those builds, by the digests of their forms
   * @param onlyUnset whether they may lack only fields that the value leaves unset
   */
  public static List<byte[]> narrower(
      JsonCodec<?> codec,
      Object value,
      byte[] bytes,
      LongPredicate isWantedForm,
      boolean onlyUnset) {
    if (!canBeCut(codec, value, bytes)) {
      return List.of();
    }
    WritingCode code = new WritingCode(codec.binding);
    List<Gap> gaps = new ArrayList<>();
    new JsonArgumentForms(codec, code, PLATFORM, null)
        .fields.forEach(
            (type, names) -> {
              for (int end = names.size(); end > 0; end--) {
                for (int start = end - 1; start >= Math.max(0, end - WIDEST_GAP); start--) {
                  gaps.add(new Gap(type, names.subList(start, end), names.size() - end));
                }
              }
            });
    // Fields are mostly added last, and few at a time.
    gaps.sort(
        Comparator.<Gap, Boolean>comparing(gap -> gap.following > 0)
            .thenComparingInt(gap -> gap.names.size()));
    return gaps.stream()
        .limit(MOST_NARROWER)
        .filter(gap -> isWantedForm.test(new JsonArgumentForms(codec, code, PLATFORM, gap).digest))
        .flatMap(gap -> without(gap, codec, value, onlyUnset).stream())
        .toList();
  }

  /** Whether a value's tree gives back its very bytes, and knows the class of each object. */
  private static boolean canBeCut(JsonCodec<?> codec, Object value, byte[] bytes) {
    Node tree = codec.trace(value);
    return tree.isWrittenAs(codec.asRequest(bytes, () -> value))
        && tree.all()
            .filter(node -> node.kind == Node.Kind.OBJECT && !(node.source instanceof Map))
            .allMatch(object -> codec.binding.objects.containsKey(object.type()));
  }

  private static List<byte[]> without(
      Gap gap, JsonCodec<?> codec, Object value, boolean onlyUnset) {
    Node tree = codec.trace(value);
    for (Node object : tree.all().filter(node -> node.type() == gap.type).toList()) {
      if (onlyUnset && gap.names.stream().anyMatch(name -> isSet(codec, object, name))) {
        return List.of();
      }
      object.children.removeIf(field -> gap.names.contains(field.name));
    }
    return asItIsAndSorted(codec, tree);
  }

  private static boolean isSet(JsonCodec<?> codec, Node object, String name) {
    ObjectShape shape = codec.binding.objects.get(object.type());
    if (shape == null || object.source == null) {
      return true;
    }
    if (!(shape.byName.get(name) instanceof Property property)) {
      return false; // It is computed from the others.
    }
    try {
      Object held = property.valueIn(object.source);
      DefaultValue unset = property.missing.initialValue();
      return unset == null ? !FieldDefault.isEmpty(held) : !unset.is(held);
    } catch (IOException getterFailed) {
      return true;
    }
  }

  /** Returns what a build may have written in which each field with an alias had that name. */
  public static List<byte[]> underAliases(JsonCodec<?> codec, Object value) {
    Node tree = codec.trace(value);
    for (Node object : tree.all().filter(node -> node.kind == Node.Kind.OBJECT).toList()) {
      ObjectShape shape = codec.binding.objects.get(object.type());
      object.children.replaceAll(
          field -> {
            Slot slot = shape == null ? null : shape.byName.get(field.name);
            return slot == null || slot.aliases.isEmpty()
                ? field
                : field.named(slot.aliases.iterator().next());
          });
    }
    return asItIsAndSorted(codec, tree);
  }

  private static List<byte[]> asItIsAndSorted(JsonCodec<?> codec, Node tree) {
    byte[] written = tree.toBytes();
    return JsonForms.normalize(codec, tree) ? List.of(written, tree.toBytes()) : List.of(written);
  }

  private void visit(Outline outline) {
    note(outline.kind());
    note(PORTABLE_KINDS.contains(outline.kind()) ? "" : platform);
    note(outline.typeProperty() + " " + outline.outerTypeProperty());
    outline.constants().forEach(constant -> note(constant.name() + "=" + constant.text()));
    Class<?> type = outline.type();
    Integer depth = met.putIfAbsent(outline, met.size());
    if (depth != null) {
      note("as " + depth);
      return;
    }
    List<String> names = new ArrayList<>();
    for (Outline.Member member : outline.members()) {
      if (gap == null || gap.type != type || !gap.names.contains(member.name())) {
        names.add(member.name());
        visit(type, member);
      }
    }
    Outline.Member further = outline.further();
    if (further != null) {
      visit(type, further);
    }
    note("end");
    if (type == null) {
      met.remove(outline);
    } else if (outline.kind().equals("object")) {
      fields.putIfAbsent(type, names);
    }
  }

  private void visit(@Nullable Class<?> holder, Outline.Member member) {
    note(member.name() + " " + member.kind() + " " + member.leftOut());
    boolean hasGetter = member.kind().equals(Outline.COMPUTED);
    FieldDefault missing = member.missing();
    if (missing != null) {
      Property property = missing.property;
      // A caller that does not set a field passes its build's default.
      note(missing.initialJson() + " " + missing.code());
      note(Structure.isOfJdk(property.type) ? property.type.getName() : "");
      hasGetter = property.field == null;
      if (holder != null) {
        // The same call makes another argument once a constructor or a setter treats it otherwise.
        digest += property.backing.stream().mapToLong(f -> FillingCode.digestFor(holder, f)).sum();
      }
    }
    if (hasGetter && holder != null) {
      code.noteGetterOf(holder);
    }
    visit(member.value());
  }

  private void note(String fact) {
    digest = Digest.mix(digest, Digest.ofText(fact));
  }
}
