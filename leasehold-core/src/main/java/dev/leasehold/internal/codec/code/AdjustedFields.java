package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.PerClass;
import dev.leasehold.internal.codec.Structure;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;

/**
 * The fields that a class's constructors and setters fill by something other than its instructions
 * and what it is given, such as a static limit. One call can fill them differently in two processes
 * whose {@link FillingCode} is the same.
 */
public final class AdjustedFields {
  private static final PerClass<Set<Field>> FIELDS = new PerClass<>(AdjustedFields::find);

  /** These hold what they are given. */
  private static final Pattern LIBRARY =
      Pattern.compile("(com.fasterxml|com.google.(common|protobuf)|kotlin)\\.");

  private AdjustedFields() {}

  public static Set<Field> of(Class<?> type) {
    return FIELDS.get(type);
  }

  private static Set<Field> find(Class<?> type) {
    if (Structure.isOfJdk(type) || LIBRARY.matcher(type.getName()).lookingAt()) {
      return Set.of();
    }
    ClassFiles files = new ClassFiles();
    Set<Field> fields = new HashSet<>();
    List<Executable> all;
    try {
      all = FillingCode.allCodeOf(type);
    } catch (LinkageError absent) {
      // One method names a class that this program lacks, so none can be listed.
      return Set.copyOf(Structure.of(type).declared());
    }
    for (Executable code : all) {
      try {
        fields.addAll(adjustedBy(code, type, files));
      } catch (LinkageError absent) {
        // It needs a library that this program lacks, so it never runs.
      }
    }
    return fields;
  }

  private static List<Field> adjustedBy(Executable code, Class<?> type, ClassFiles files) {
    boolean takesArguments = code.getParameterCount() > 0;
    if (Modifier.isStatic(code.getModifiers())) {
      // Nothing says whether a call has used a factory, so that counts as its caller's code.
      return List.of();
    }
    Flow flow = files.flowOf(type, code);
    // A constant default is part of the form.
    boolean usesConstants =
        takesArguments && !flow.writes().isEmpty() && readsConstants(code, files);
    List<Field> adjusted = new ArrayList<>();
    for (Field field : flow.writes().keySet()) {
      boolean usesMore =
          usesConstants || Flow.outsideIn(Flow.closure(field, flow.writes())) != null;
      if (FillingCode.assignsParameter(field, code, flow)) {
        // The form lacks the code that only looks and assigns, and so its conditions too.
        boolean isSkipped = flow.branches() && maySkip(field, code, files);
        boolean isMutable = Structure.of(field.getType()).kind != Structure.Kind.SCALAR;
        usesMore = flow.onlyLooks() ? isSkipped : usesMore && (isSkipped || isMutable);
      }
      if (usesMore) {
        adjusted.add(field);
      }
    }
    return adjusted;
  }

  /** Whether some way through the code returns without itself assigning the field. */
  private static boolean maySkip(Field field, Executable code, ClassFiles files) {
    ClassFiles.Body body = files.find(code.getDeclaringClass(), code);
    MethodNode method = body == null ? null : body.code();
    if (Modifier.isFinal(field.getModifiers()) || method == null) {
      return false;
    }
    Set<AbstractInsnNode> met = new HashSet<>();
    Deque<AbstractInsnNode> left = new ArrayDeque<>(List.of(method.instructions.getFirst()));
    for (AbstractInsnNode at = left.poll(); at != null; at = left.poll()) {
      if (at.getOpcode() >= Opcodes.IRETURN && at.getOpcode() <= Opcodes.RETURN) {
        return true;
      }
      boolean assigns =
          at.getOpcode() == Opcodes.PUTFIELD && ((FieldInsnNode) at).name.equals(field.getName());
      if (!assigns && met.add(at)) {
        left.addAll(after(at));
      }
    }
    return !method.tryCatchBlocks.isEmpty();
  }

  private static List<AbstractInsnNode> after(AbstractInsnNode at) {
    List<AbstractInsnNode> next = new ArrayList<>();
    if (at instanceof JumpInsnNode jump) {
      next.add(jump.label);
    } else if (at instanceof TableSwitchInsnNode table) {
      next.addAll(table.labels);
      next.add(table.dflt);
    } else if (at instanceof LookupSwitchInsnNode lookup) {
      next.addAll(lookup.labels);
      next.add(lookup.dflt);
    }
    if (at.getOpcode() != Opcodes.GOTO && at.getOpcode() != Opcodes.ATHROW) {
      Stream.ofNullable(at.getNext()).forEach(next::add);
    }
    return next;
  }

  /**
   * Their values are set by a class's initialiser, which no digest of the code covers. A shared
   * object of the code's own class, such as a zero, is no setting.
   */
  private static boolean readsConstants(Executable code, ClassFiles files) {
    return new Reach(files, files.find(code.getDeclaringClass(), code))
        .reads.stream()
            .filter(field -> !field.isEnumConstant() && !field.isSynthetic())
            .filter(field -> field.getType() != code.getDeclaringClass())
            .filter(field -> !KnownCalls.covers(field.getDeclaringClass()))
            .anyMatch(
                field ->
                    Modifier.isStatic(field.getModifiers()) || field.getDeclaringClass().isEnum());
  }
}
