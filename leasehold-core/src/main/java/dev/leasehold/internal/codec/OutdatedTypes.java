package dev.leasehold.internal.codec;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The types of which this process has shown its program an object without all of its fields.
 *
 * <p>The program may keep that object, or the numbers in it, for any time. Nothing tells a later
 * copy from a new object, and a copy would lack the fields. So the program stores no such type,
 * through any member and in any table, until an operator has given those fields up.
 */
public final class OutdatedTypes {
  /** Which of the causes do not concern some code. */
  public enum Excuse {
    NONE,
    /** The code works only on values that the library has found to be whole. */
    READS,
    /** Nothing that the code encodes will be stored. */
    ALL
  }

  /** {@code table} is null if the program has called a codec itself. */
  private record Cause(@Nullable String table, Setting unseen) {
    /** What is in no table is judged by the entry of any that holds its class. */
    boolean isUnset() {
      return (table == null || table.equals(Source.NO_TABLE))
          ? UNSET.values().stream().anyMatch(unset -> unset.contains(unseen))
          : UNSET.getOrDefault(table, Set.of()).contains(unseen);
    }
  }

  /** What to tell the caller, for each cause of each type. It keeps no class loader alive. */
  private static final Map<Object, Map<Cause, String>> CAUSES = new WeakHashMap<>();

  /** An application's codec names no types, and so stands for them. This keeps those keys alive. */
  private static final Set<Codec<?>> OWN_CODECS = new HashSet<>();

  /** What each table's entry says that other builds' fields hold while they are unset. */
  private static final Map<String, Set<Setting>> UNSET = new HashMap<>();

  private static final ThreadLocal<Excuse> EXCUSE = ThreadLocal.withInitial(() -> Excuse.NONE);

  /** Whether any type has ever been outdated. Until then nothing here takes the lock. */
  private static volatile boolean any;

  private OutdatedTypes() {}

  /** Notes that a codec's own {@code decode} is about to return a value without these fields. */
  static synchronized void decoded(UnknownFields unknown) {
    for (Setting unseen : unknown.unseen().isEmpty() ? Set.of(Setting.UNNAMED) : unknown.unseen()) {
      add(unknown.types(), null, unseen, unknown::consequence);
    }
  }

  /**
   * Notes that a read is about to show an object without these fields.
   *
   * @param name says in later refusals what has been read
   */
  public static synchronized void read(
      Codec<?> codec, UnknownFields unknown, String table, String name) {
    if (unknown.unseen().isEmpty()) {
      return;
    }
    Set<Object> types = new HashSet<>(unknown.types());
    if (!(codec instanceof Schema)) {
      OWN_CODECS.add(codec);
      OWN_CODECS.stream().filter(codec::equals).forEach(types::add);
    }
    for (Setting unseen : unknown.unseen()) {
      add(types, table, unseen, () -> unknown.consequenceOfReading(name));
    }
  }

  private static void add(
      Collection<?> types, @Nullable String table, Setting unseen, Supplier<String> reason) {
    if (new Cause(table, unseen).isUnset()) {
      return;
    }
    types.forEach(type -> put(CAUSES, type, new Cause(table, unseen), reason));
    any = true;
  }

  private static void put(
      Map<Object, Map<Cause, String>> all, Object type, Cause cause, Supplier<String> reason) {
    Map<Cause, String> causes = all.computeIfAbsent(type, unused -> new LinkedHashMap<>());
    Setting kept = UnknownFields.bounded(cause.unseen, causes.keySet().stream().map(Cause::unseen));
    causes.computeIfAbsent(new Cause(cause.table, kept), unused -> reason.get());
  }

  /** Hears that reads of a table miss nothing by these, whether they are past or to come. */
  public static synchronized void unset(String table, Set<Setting> unset) {
    UNSET.put(table, unset);
    CAUSES.values().forEach(causes -> causes.keySet().removeIf(Cause::isUnset));
  }

  /** Hears that an operator has removed the fields with some names from a table's values. */
  public static synchronized void retired(String table, Predicate<String> field) {
    givenUp(table, unseen -> field.test(unseen.field()));
  }

  /** Hears that nobody wants some of what reads from a table have missed so far. */
  public static synchronized void givenUp(String table, Predicate<Setting> unseen) {
    pardon(new Pardon(), table, unseen);
  }

  /** Some missed fields that count as given up until a further table shows that they are not. */
  public static final class Pardon {
    private final Map<Object, Map<Cause, String>> causes = new WeakHashMap<>();
  }

  /** Counts those pardoned reads again that have missed a field which is still wanted. */
  public static synchronized void revoke(Pardon pardon, Predicate<Setting> wanted) {
    move(pardon.causes, CAUSES, cause -> wanted.test(cause.unseen) && !cause.isUnset());
    any = any || !CAUSES.isEmpty();
  }

  /** Does as {@link #givenUp}, in a way that can be undone. */
  public static synchronized void pardon(Pardon pardon, String table, Predicate<Setting> unseen) {
    move(CAUSES, pardon.causes, cause -> table.equals(cause.table) && unseen.test(cause.unseen));
  }

  /** Notes a {@link #read} of a payload that is pardoned from the start. */
  public static synchronized void readPardoned(Pardon pardon, UnknownFields unknown, String name) {
    for (Setting unseen : unknown.unseen()) {
      Cause cause = new Cause(Source.NO_TABLE, unseen);
      for (Object type : unknown.types()) {
        put(pardon.causes, type, cause, () -> unknown.consequenceOfReading(name));
      }
    }
  }

  private static void move(
      Map<Object, Map<Cause, String>> from,
      Map<Object, Map<Cause, String>> to,
      Predicate<Cause> which) {
    from.forEach(
        (type, causes) -> {
          for (Cause cause : causes.keySet().stream().filter(which).toList()) {
            String reason = Objects.requireNonNull(causes.remove(cause));
            put(to, type, cause, () -> reason);
          }
        });
  }

  /** Runs code that some causes do not stop. */
  public static <T> T excusing(Excuse excuse, Supplier<T> code) {
    Excuse outer = EXCUSE.get();
    EXCUSE.set(excuse);
    try {
      return code.get();
    } finally {
      EXCUSE.set(outer);
    }
  }

  /** Returns false if no type can be outdated. */
  public static boolean mayBeAny() {
    return any;
  }

  /** Throws {@link CodecException} if the codec's values can hold an outdated type. */
  public static void requireNoneIn(Codec<?> codec) {
    if (any) {
      typesOf(codec).forEach(OutdatedTypes::requireCurrent);
    }
  }

  /**
   * Also throws if the value holds an object of such a type. A codec cannot name the types behind a
   * serializer or in an application's format.
   */
  public static void requireNoneIn(Codec<?> codec, Object value, Function<Class<?>, Field[]> kept) {
    requireNoneIn(codec);
    Object part = any ? Contents.find(value, kept, OutdatedTypes::isOutdated) : null;
    if (part != null) {
      requireCurrent(part.getClass());
    }
  }

  private static boolean isOutdated(Object part) {
    return Structure.of(part.getClass()).kind == Structure.Kind.OBJECT
        && reasonFor(part.getClass(), EXCUSE.get()) != null;
  }

  private static void requireCurrent(Object type) {
    String reason = reasonFor(type, EXCUSE.get());
    if (reason != null) {
      throw new CodecException(reason, null);
    }
  }

  /** Whether a codec's own {@code decode} has returned one of this codec's types in part. */
  static boolean anyDecodedIn(Codec<?> codec) {
    return any && typesOf(codec).stream().anyMatch(type -> reasonFor(type, Excuse.READS) != null);
  }

  /** Returns the fields of a codec's types that the program has not been shown. */
  public static synchronized List<String> unseenIn(Codec<?> codec) {
    return typesOf(codec).stream()
        .flatMap(type -> CAUSES.getOrDefault(type, Map.of()).keySet().stream())
        .map(cause -> (cause.table == null ? Setting.UNNAMED : cause.unseen).field())
        .toList();
  }

  private static Collection<?> typesOf(Codec<?> codec) {
    return codec instanceof Schema<?> schema ? schema.types() : List.of(codec);
  }

  private static synchronized @Nullable String reasonFor(Object type, Excuse excuse) {
    for (Map.Entry<Cause, String> each : CAUSES.getOrDefault(type, Map.of()).entrySet()) {
      if (excuse == Excuse.NONE || (excuse == Excuse.READS && each.getKey().table == null)) {
        return each.getValue();
      }
    }
    return null;
  }
}
