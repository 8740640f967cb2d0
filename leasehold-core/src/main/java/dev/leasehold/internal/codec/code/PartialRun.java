package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.Structure;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/**
 * Runs the code that makes an object while most of its arguments are {@link #UNKNOWN}, to see what
 * one field gets. So no argument has to be made up, and no check of one can hide that field's
 * value.
 *
 * <p>An instruction whose operands are all known is carried out, unless it would reach outside
 * them. Any other gives an unknown result. A branch on something unknown takes a way that does not
 * throw. Whether the way matters to the field is for {@link Construction} to say.
 */
@SuppressWarnings("ReferenceEquality")
public final class PartialRun {
  public static final Object UNKNOWN = new Object();

  private static final int MAX_DEPTH = 12;
  private static final int MAX_STEPS = 1_000_000;

  /** What to run. It is repeated for each way that has to be tried. */
  public interface Script {
    @Nullable Object play(PartialRun run) throws ReflectiveOperationException;
  }

  /** An object that cannot really be made, since its constructor is given something unknown. */
  static final class Draft {
    final Class<?> type;
    boolean isBegun;

    Draft(Class<?> type) {
      this.type = type;
    }
  }

  final ClassFiles files;

  /** The objects that are known only in part, and what has been assigned to their fields. */
  private final IdentityHashMap<Object, Map<Field, @Nullable Object>> partial =
      new IdentityHashMap<>();

  final Ways ways = new Ways();
  private int depth;
  private int steps;

  private PartialRun(ClassFiles files) {
    this.files = files;
  }

  /**
   * Returns a script's result, or {@link #UNKNOWN}.
   *
   * @throws InvocationTargetException if the code throws whatever the unknown values are
   * @throws ReflectiveOperationException otherwise, if it cannot be followed
   */
  public static @Nullable Object of(ClassFiles files, Script script)
      throws ReflectiveOperationException {
    for (PartialRun run = new PartialRun(files); ; ) {
      try {
        Object result = script.play(run);
        return run.isKnown(result) ? result : UNKNOWN;
      } catch (InvocationTargetException thrown) {
        if (!run.ways.next()) {
          throw run.ways.isOpen ? new ReflectiveOperationException(thrown) : thrown;
        }
        run.partial.clear();
      }
    }
  }

  /** Runs a constructor or a method. The first argument of an object's method is that object. */
  public @Nullable Object call(Executable code, @Nullable Object... arguments)
      throws ReflectiveOperationException {
    List<@Nullable Object> all = new ArrayList<>(Arrays.asList(arguments));
    Class<?> type = code.getDeclaringClass();
    if (code instanceof Constructor) {
      Draft made = new Draft(type);
      made.isBegun = true;
      all.add(0, made);
    } else if (!Modifier.isStatic(code.getModifiers())) {
      if (arguments[0] == UNKNOWN) {
        return UNKNOWN;
      }
      type = classOf(arguments[0]);
    }
    Class<?>[] declared = code.getParameterTypes();
    for (int i = 0, at = all.size() - declared.length; i < declared.length; i++, at++) {
      all.set(at, Arithmetic.widened(all.get(at), declared[i]));
    }
    ClassFiles.Body body = files.find(type, code);
    if (body == null || body.code() == null) {
      throw new NoSuchMethodException("The class file of " + code + " cannot be read");
    }
    Object result = enter(body, all);
    return code instanceof Method method
        ? Arithmetic.narrowed(result, method.getReturnType())
        : all.get(0);
  }

  /** Returns what an object's field holds. */
  public @Nullable Object read(@Nullable Object holder, Field field)
      throws ReflectiveOperationException {
    if (holder == UNKNOWN) {
      return UNKNOWN;
    }
    Map<Field, @Nullable Object> assigned = partial.get(present(holder));
    if (assigned != null && assigned.containsKey(field)) {
      return assigned.get(field);
    } else if (holder instanceof Draft) {
      return Array.get(Array.newInstance(field.getType(), 1), 0);
    }
    return field.trySetAccessible() ? field.get(holder) : UNKNOWN;
  }

  /** Assigns an object's field. */
  public void write(@Nullable Object holder, Field field, @Nullable Object value)
      throws ReflectiveOperationException {
    if (isKnown(present(holder)) && isKnown(value) && field.trySetAccessible()) {
      field.set(holder, value);
    } else {
      partial.computeIfAbsent(holder, unused -> new HashMap<>()).put(field, value);
    }
  }

  public boolean isKnown(@Nullable Object value) {
    return value != UNKNOWN && !(value instanceof Draft) && !partial.containsKey(value);
  }

  /** Notes that code which has not been run may have changed an object. */
  void forget(@Nullable Object value) {
    if (value != null && Structure.of(value.getClass()).kind != Structure.Kind.SCALAR) {
      partial.putIfAbsent(value, new HashMap<>());
    }
  }

  static Class<?> classOf(@Nullable Object value) throws InvocationTargetException {
    return value instanceof Draft draft ? draft.type : present(value).getClass();
  }

  static Object present(@Nullable Object value) throws InvocationTargetException {
    if (value == null) {
      throw new InvocationTargetException(new NullPointerException());
    }
    return value;
  }

  boolean mayGoDeeper() {
    return depth < MAX_DEPTH;
  }

  @Nullable Object enter(ClassFiles.Body body, List<@Nullable Object> arguments)
      throws ReflectiveOperationException {
    depth++;
    try {
      return new MethodRun(this, body.owner(), Objects.requireNonNull(body.code())).run(arguments);
    } catch (AnalyzerException | LinkageError | TypeNotPresentException notUnderstood) {
      throw new ReflectiveOperationException(notUnderstood);
    } finally {
      depth--;
    }
  }

  void countStep() throws ReflectiveOperationException {
    if (++steps > MAX_STEPS) {
      throw new ReflectiveOperationException("The code runs for too long");
    }
  }
}
