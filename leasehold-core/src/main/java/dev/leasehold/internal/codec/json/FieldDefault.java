package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonParser;
import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.Snapshots;
import dev.leasehold.internal.codec.code.ClassFiles;
import dev.leasehold.internal.codec.code.Construction;
import dev.leasehold.internal.codec.code.ConversionCode;
import dev.leasehold.internal.codec.code.PartialRun;
import java.io.IOException;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one field reads as if nothing is stored for it. Asking may run constructors. */
public final class FieldDefault {
  /** Stands for the JSON of a default that is not always the same, or that does not exist. */
  public static final String VARIES = "";

  /** The {@link #code} of a constant. */
  public static final String NO_CODE = "constant";

  /** How it compares with another build's. */
  public enum Likeness {
    SAME,
    /** It has the same parts in another order, or its code cannot be followed. */
    UNSURE,
    OTHER
  }

  /** What the class files show of it. */
  enum Proof {
    CONSTANT,
    /** It may depend on the value's other fields, and on nothing else. */
    DERIVED,
    /** It may take something from outside the value, such as the time or a setting. */
    UNSTEADY;

    Proof and(Proof other) {
      return compareTo(other) < 0 ? other : this;
    }
  }

  /** Code that may fill a field, and from what. */
  record Filling(Proof proof, Set<Executable> code) {
    Filling and(Filling other) {
      Set<Executable> all = new HashSet<>(code);
      all.addAll(other.code);
      return new Filling(proof.and(other.proof), all);
    }
  }

  /** What its own creator gives it. That is null if it varies or has not been followed. */
  private record Initial(@Nullable DefaultValue value, boolean isFollowed) {}

  final Property property;
  private final ObjectShape holder;
  private final Filling own;

  /** Found at its first use, since a codec is often made before its class has been initialised. */
  private volatile @Nullable Initial initial;

  /** The same for a default that the class files alone take for one from outside. */
  private volatile @Nullable Initial shared;

  private volatile @Nullable String code;
  private volatile @Nullable String maker;

  FieldDefault(ObjectShape holder, Property property, Filling own) {
    this.own = own;
    this.holder = holder;
    this.property = property;
  }

  private Proof proof() {
    Proof least = own.proof;
    for (Field field : property.backing) {
      least = least.and(holder.binding.filledByHolders.getOrDefault(field, own).proof);
    }
    return holder.mergedInto == null ? least : least.and(holder.mergedInto.missing.own.proof);
  }

  /** Whether its own class's code may fill it from outside. */
  boolean isStampedByItsClass() {
    return own.proof == Proof.UNSTEADY
        || (holder.mergedInto != null && holder.mergedInto.missing.own.proof == Proof.UNSTEADY);
  }

  boolean isSteady() {
    return proof() != Proof.UNSTEADY;
  }

  /** Returns its JSON if the class files prove that no code gives it anything else, or null. */
  public @Nullable String constant() {
    DefaultValue known = proof() == Proof.CONSTANT ? initialValue() : null;
    return known == null || !known.isJson() ? null : known.json();
  }

  /**
   * Returns the JSON that every build can be held to if the field is being added, or null. No
   * stored value has had it filled then, so this asks less than {@link #constant}.
   */
  public @Nullable String constantIfAdded() {
    DefaultValue held = sharedValue();
    if (held != null && held.isJson()) {
      return held.json();
    }
    return isOnlyCopied() ? initialJson() : constant();
  }

  /** Returns it if all that it takes from outside is immutable objects in static final fields. */
  private @Nullable DefaultValue sharedValue() {
    if (own.proof != Proof.UNSTEADY
        || holder.mergedInto != null
        || property.backing.stream().anyMatch(holder.binding.filledByHolders::containsKey)) {
      return null;
    }
    Initial known = shared;
    if (known == null) {
      ClassFiles files = ClassFiles.seeingConstants();
      Construction construction =
          ClassRules.constructionOf(files, holder.type, holder.creator, List.of(holder.properties));
      known =
          ClassRules.proofOf(construction, holder.creator, property) == Proof.CONSTANT
                  && initial().isFollowed
              ? find(files)
              : new Initial(null, true);
      shared = known;
    }
    return known.value;
  }

  /** Whether it would be a constant but for holders that copy its objects, or make new ones. */
  private boolean isOnlyCopied() {
    return own.proof == Proof.CONSTANT
        && proof() == Proof.DERIVED
        && initialValue() != null
        && property.backing.stream()
            .allMatch(
                field ->
                    new ClassFiles()
                        .onlyCopy(
                            holder.binding.filledByHolders.getOrDefault(field, own).code, field));
  }

  /** Returns the JSON of what it holds before any setter or holder has run, or {@link #VARIES}. */
  public String initialJson() {
    DefaultValue known = isStampedByItsClass() && !isLeftOutByJackson() ? null : initialValue();
    return known == null ? VARIES : known.json();
  }

  /** Returns a text for what its creator gives it, which is the same in every JVM. */
  String inAnyOrder() {
    DefaultValue known = initialJson().equals(VARIES) ? null : initialValue();
    if (known == null || !known.isJson()) {
      return known == null ? "not constant" : known.json();
    }
    Node json = Node.parse(known.json());
    if (json.kind == Node.Kind.NUMBER && json.text.contains("E")) {
      return Double.toHexString(Double.parseDouble(json.text));
    }
    return json.children.isEmpty()
        ? known.json()
        : Long.toHexString(Digest.ofText(unordered(json)));
  }

  /**
   * Returns a digest that also has the order of its lists. It is null if it has none, or if it
   * holds a set, or its creator may take that order from a set or a map, and so give another in
   * each JVM.
   */
  @Nullable String inOrder() {
    DefaultValue known = initialJson().equals(VARIES) ? null : initialValue();
    Node json = known == null || !known.isJson() ? null : Node.parse(known.json());
    if (known == null
        || json == null
        || Contents.find(known.value(), Comparison.ALL_FIELDS, Set.class::isInstance) != null
        || json.all().noneMatch(part -> part.kind == Node.Kind.ARRAY && part.children.size() > 1)) {
      return null;
    }
    ClassFiles files = new ClassFiles();
    try {
      return creators()
              .anyMatch(
                  code -> ConversionCode.of(files, code.getDeclaringClass(), code).seesOrder())
          ? null
          : Long.toHexString(Digest.ofText(sorted(json, false)));
    } catch (RuntimeException | LinkageError needsAnAbsentClass) {
      return null;
    }
  }

  private Stream<Executable> creators() {
    Creator creator = holder.creator;
    return Stream.of(creator.code, creator.withDefaults, creator.build).filter(Objects::nonNull);
  }

  /** Jackson leaves out even a default that comes from a setting, so the entry must know that. */
  private boolean isLeftOutByJackson() {
    Property.Omission omission = holder.isOnlyOutline ? property.omission : null;
    DefaultValue known = omission == null ? null : initialValue();
    try {
      return omission != null
          && known != null
          && omission.covers(
              holder.binding.mapped().mapper::getSerializerProviderInstance, known.value());
    } catch (IOException neverWritten) {
      return false;
    }
  }

  /** Returns a digest of the code that may put something else in the place of that. */
  public String code() {
    String known = code;
    if (known == null) {
      known = digestCode();
      code = known;
    }
    return known;
  }

  /**
   * Returns a digest of its creator's code if that may give it another constant in each process,
   * and this build could be held to another's. Otherwise it returns null.
   */
  public @Nullable String maker() {
    boolean isZero =
        holder.onlyAssigns && property.parameter >= 0 && holder.creator.withDefaults == null;
    return isZero || !canKeepStoring() || constant() == null
        ? null
        : holder.properties[0].missing.digestMaker();
  }

  /** The first field keeps it for all of its class. */
  private @Nullable String digestMaker() {
    String known = maker;
    if (known == null) {
      ClassFiles files = ClassFiles.initialisingNothing();
      try {
        known =
            creators()
                .map(each -> ConversionCode.of(files, each.getDeclaringClass(), each).digest())
                .collect(Collectors.joining());
      } catch (RuntimeException | LinkageError needsAnAbsentClass) {
        return null;
      }
      maker = known;
    }
    return known;
  }

  private String digestCode() {
    Filling all = own;
    for (Field field : property.backing) {
      all = all.and(holder.binding.filledByHolders.getOrDefault(field, own));
    }
    return all.proof == Proof.CONSTANT
        ? NO_CODE
        : Long.toHexString(new ClassFiles().digestOf(all.code));
  }

  /** Compares it with what another build's JSON reads as here, where a class may have grown. */
  public Likeness comparedWith(String json) {
    if (json.equals(initialJson())) {
      return Likeness.SAME;
    }
    DefaultValue mine = initialValue() != null ? initialValue() : sharedValue();
    if (mine != null && json.equals(DefaultValue.digestOf(mine.value()))) {
      return Likeness.SAME;
    }
    DefaultValue theirs = read(json);
    if (mine == null || theirs == null) {
      return theirs != null && !initial().isFollowed ? Likeness.UNSURE : Likeness.OTHER;
    } else if (mine.json().equals(theirs.json())) {
      return Likeness.SAME;
    }
    // A list that is made from a set has another order in each JVM.
    return unordered(Node.parse(mine.json())).equals(unordered(Node.parse(theirs.json())))
        ? Likeness.UNSURE
        : Likeness.OTHER;
  }

  private static String unordered(Node node) {
    return sorted(node, true);
  }

  private static String sorted(Node node, boolean listsToo) {
    Stream<String> parts = node.children.stream().map(part -> sorted(part, listsToo));
    String text =
        node.kind == Node.Kind.TEXT
            ? Arrays.toString(node.text.chars().sorted().toArray())
            : node.text;
    return node.name
        + ":"
        + text
        + (listsToo || node.kind != Node.Kind.ARRAY ? parts.sorted() : parts).toList();
  }

  /** Returns what some JSON reads as in this field, or null unless this build knows all of it. */
  @Nullable DefaultValue read(String json) {
    try (JsonParser parser = holder.binding.parse(json.getBytes(StandardCharsets.UTF_8))) {
      Decoding in = new Decoding(holder.binding, parser, null, false);
      Object value = in.readAll(property.shape);
      return in.unknown == null ? DefaultValue.of(value, holder.binding, property.shape) : null;
    } catch (IOException | RuntimeException unreadable) {
      return null;
    }
  }

  /** False if Jackson writes its class, and so decides what is left out. */
  public boolean canKeepStoring() {
    return !holder.isOnlyOutline;
  }

  /** Has this process write the field from now on, whatever its {@code JsonInclude} says. */
  public void keepStoring() {
    if (property.omission != null) {
      DerivedGetters.keepWriting(holder.type, property.name);
    }
  }

  /** Finds it now, so that neither a write nor the engine has to run constructors. */
  public void findForEntry() {
    var unused = initialJson();
    var unusedShared = sharedValue();
    var unusedMaker = maker();
  }

  /**
   * Returns what to store for a value that is a default with unordered parts, and otherwise null. A
   * build that lacks the field knows the default only by the text in the table's entry.
   */
  @Nullable Node asInEntry(@Nullable Object value) throws IOException {
    Initial found = shared;
    found = found == null || found.value == null ? initial : found;
    DefaultValue known = found == null ? null : found.value;
    if (known == null || known.inAnyOrder() == null || !known.is(value)) {
      return null;
    }
    Node sorted =
        holder.binding.trace(property.shape, value, Map.of()).sorting(Contents::isUnordered);
    return sorted.toJson().equals(known.json()) ? sorted : null;
  }

  /** False behind an application's serializer, where no entry would notice that it has changed. */
  boolean isInEntry() {
    return holder.binding.listed().contains(this);
  }

  /** Whether a value can be left out of what is stored. */
  boolean standsFor(@Nullable Object value) {
    Proof proof = proof();
    // Release 0.7.2 cannot read a field that it would leave out, unless that is empty.
    if (proof == Proof.UNSTEADY || (proof == Proof.DERIVED && isEmpty(value))) {
      return false;
    }
    return isInitial(value);
  }

  /** Whether it is what a new object has. */
  boolean isInitial(@Nullable Object value) {
    DefaultValue known = initialValue();
    return known != null && known.is(value);
  }

  static boolean isEmpty(@Nullable Object value) {
    return value == null
        || Snapshots.sizeOf(value) == 0
        || (value instanceof Number number && number.doubleValue() == 0)
        || (value instanceof Optional<?> optional && optional.isEmpty())
        || Boolean.FALSE.equals(value)
        || "".equals(value);
  }

  /** Whether some JSON reads as null, 0, false, or a text or a container with nothing in it. */
  public boolean readsAsEmpty(String json) {
    DefaultValue read = read(json);
    return read != null && isEmpty(read.value());
  }

  /** Returns what its creator gives it in this process, or null if that is not known. */
  @Nullable DefaultValue initialValue() {
    return initial().value;
  }

  private Initial initial() {
    Initial known = initial;
    if (known == null) {
      known = find(new ClassFiles());
      initial = known;
    }
    return known;
  }

  private Initial find(ClassFiles files) {
    Initial found = property.required ? new Initial(null, true) : follow(files);
    if (found.value != null && found.value.inAnyOrder() != null) {
      holder.binding.hasUnorderedDefaults = true;
    }
    return found;
  }

  private Initial follow(ClassFiles files) {
    try {
      Object value = new FieldRun(holder, property).ifMissing(files);
      return PartialRun.UNKNOWN.equals(value)
          ? new Initial(null, own.proof != Proof.CONSTANT)
          : new Initial(DefaultValue.ofAny(value, holder.binding, property.shape), true);
    } catch (InvocationTargetException | IOException | RuntimeException demandsTheField) {
      return new Initial(null, true);
    } catch (ReflectiveOperationException notFollowed) {
      return new Initial(null, false);
    }
  }
}
