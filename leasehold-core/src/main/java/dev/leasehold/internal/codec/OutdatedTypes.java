package dev.leasehold.internal.codec;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import java.lang.reflect.Field;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The types of which the program has itself decoded an object without all of its fields, by calling
 * a codec. The library cannot know where those bytes are stored, and so cannot keep a write from
 * replacing them. So the process writes no such type again. What it reads through a table is a
 * matter for {@link PartialReads}.
 */
public final class OutdatedTypes {
  /** The reason for each type of a {@link Schema}. It keeps no class loader alive. */
  private static final Map<Object, String> BY_TYPE = new WeakHashMap<>();

  private static volatile boolean any;

  private OutdatedTypes() {}

  /** Notes that the program is about to be shown a value without these fields. */
  static synchronized void add(UnknownFields unknown) {
    unknown.types().forEach(type -> BY_TYPE.computeIfAbsent(type, t -> unknown.consequence()));
    any = true;
  }

  /** Throws {@link CodecException} if the codec's values can hold an outdated type. */
  public static void requireNoneIn(Codec<?> codec) {
    String reason = any ? reasonFor(codec) : null;
    if (reason != null) {
      throw new CodecException(reason, null);
    }
  }

  /**
   * Also throws if the value holds an object of such a type. A codec cannot name the types behind a
   * serializer or in an application's format.
   */
  public static void requireNoneIn(Codec<?> codec, Object value, Function<Class<?>, Field[]> kept) {
    requireNoneIn(codec);
    Object part = any ? Contents.find(value, kept, each -> reasonForClassOf(each) != null) : null;
    if (part != null) {
      throw new CodecException(Objects.requireNonNull(reasonForClassOf(part)), null);
    }
  }

  private static synchronized @Nullable String reasonForClassOf(Object part) {
    return Structure.of(part.getClass()).kind == Structure.Kind.OBJECT
        ? BY_TYPE.get(part.getClass())
        : null;
  }

  static boolean anyIn(Codec<?> codec) {
    return any && reasonFor(codec) != null;
  }

  private static synchronized @Nullable String reasonFor(Codec<?> codec) {
    if (codec instanceof Schema<?> schema) {
      return schema.types().stream()
          .map(BY_TYPE::get)
          .filter(Objects::nonNull)
          .findAny()
          .orElse(null);
    }
    return null;
  }
}
