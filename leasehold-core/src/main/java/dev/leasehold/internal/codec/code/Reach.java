package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.Immutability;
import dev.leasehold.internal.codec.Structure;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** All that one call may touch, through any depth of further calls, on whichever objects. */
final class Reach {
  /** Code that calls more methods than this is a framework's, and counts as outside. */
  private static final int MAX_METHODS = 1000;

  private static final Set<String> UNCHANGING =
      Set.of(
          "java.util.regex.Pattern",
          "java.util.Comparator",
          "java.util.Locale",
          "java.util.Currency",
          "java.util.logging.Logger",
          "java.nio.charset.Charset",
          "java.time.format.DateTimeFormatter",
          "org.slf4j.Logger");

  /** Names something from outside that it uses, or is null if there is none. */
  @Nullable String outside;

  final Set<Field> reads = new HashSet<>();

  /** The fields that it assigns, other than in their objects' constructors. */
  final Set<Field> writes = new HashSet<>();

  /** The fields of the objects that it makes. */
  final Set<Field> constructs = new HashSet<>();

  /** Whether it may change an object that it has not made. */
  boolean changes;

  /** The methods that it may run, but for a known library's. */
  final Set<ClassFiles.Body> met = new HashSet<>();

  private final ClassFiles files;
  private final Deque<ClassFiles.Body> left = new ArrayDeque<>();

  Reach(ClassFiles files, ClassFiles.@Nullable Body body) {
    this.files = files;
    enter(body, "code that cannot be read");
    walk();
  }

  /** Takes one instruction of a class's code. */
  Reach(ClassFiles files, Class<?> user, AbstractInsnNode instruction) {
    this.files = files;
    visit(user, instruction, false);
    walk();
  }

  private void walk() {
    for (ClassFiles.Body body = left.poll(); body != null; body = left.poll()) {
      MethodNode code = Objects.requireNonNull(body.code());
      for (AbstractInsnNode instruction : code.instructions.toArray()) {
        visit(body.owner(), instruction, code.name.equals("<init>"));
      }
    }
  }

  private void visit(Class<?> user, AbstractInsnNode instruction, boolean constructing) {
    int opcode = instruction.getOpcode();
    if (instruction instanceof MethodInsnNode call) {
      changes |= !call.name.equals("<init>") && KnownCalls.changes(call, 0);
      call(ClassFiles.load(user, call.owner), call.name, call.desc);
    } else if (instruction instanceof InvokeDynamicInsnNode lambda) {
      for (Object argument : lambda.bsmArgs) {
        if (argument instanceof Handle target && target.getTag() >= Opcodes.H_INVOKEVIRTUAL) {
          changes |= KnownCalls.changes(new MethodInsnNode(0, "", target.getName(), "", false), 0);
          call(ClassFiles.load(user, target.getOwner()), target.getName(), target.getDesc());
        }
      }
    } else if (instruction instanceof FieldInsnNode access) {
      Field field = ClassFiles.field(user, access);
      if (opcode == Opcodes.PUTFIELD
          && constructing
          && field != null
          && field.getDeclaringClass().isAssignableFrom(user)) {
        constructs.add(field);
      } else {
        access(field, opcode, access.name);
      }
    } else {
      changes |= opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE;
    }
  }

  private void access(@Nullable Field field, int opcode, String name) {
    if (field == null) {
      note(name);
    } else if (opcode == Opcodes.PUTFIELD) {
      writes.add(field);
      changes = true;
    } else if (opcode != Opcodes.PUTSTATIC) {
      reads.add(field);
      Class<?> owner = field.getDeclaringClass();
      if (opcode == Opcodes.GETSTATIC
          ? !isConstant(field)
          : owner.isEnum() && !Modifier.isFinal(field.getModifiers())) {
        note(owner.getName() + "." + name);
      } else if (opcode == Opcodes.GETSTATIC) {
        enterIfAnonymous(field.getType());
      }
    }
  }

  private void call(@Nullable Class<?> owner, String name, String descriptor) {
    if (owner == null) {
      note(name);
      return;
    }
    boolean inheritable = !name.equals("<init>") && !KnownCalls.covers(owner);
    if (inheritable && owner.isSealed()) {
      Stream.of(owner.getPermittedSubclasses()).forEach(each -> call(each, name, descriptor));
    }
    ClassFiles.Body body = files.find(owner, name, descriptor);
    String label = name.equals("<init>") ? "new " + owner.getName() : owner.getName() + "." + name;
    if (body != null && body.code() == null) {
      if (KnownCalls.reachesOutside(body.owner(), name, descriptor)) {
        note(label);
      }
    } else if (body != null || !inheritable || !owner.isSealed()) {
      enter(body, label);
      enterIfAnonymous(owner);
    }
  }

  /** Like a lambda, such a class is made so that a library can call it. */
  private void enterIfAnonymous(Class<?> type) {
    if (type.isAnonymousClass()) {
      files.methodsOf(type).forEach(body -> enter(body, type.getName()));
    }
  }

  private void enter(ClassFiles.@Nullable Body body, String label) {
    if (body == null || body.code() == null || met.size() > MAX_METHODS) {
      note(label);
      changes = true;
    } else if (met.add(body)) {
      left.add(body);
    }
  }

  private void note(String what) {
    outside = outside == null ? what : outside;
  }

  /** Whether a static field holds the same in every process of a build, and at every time. */
  private boolean isConstant(Field field) {
    Class<?> owner = field.getDeclaringClass();
    if (field.isEnumConstant() || field.isSynthetic() || KnownCalls.covers(owner)) {
      return true;
    }
    ClassFiles.Body initialiser = files.find(owner, "<clinit>", "()V");
    if (!Modifier.isFinal(field.getModifiers()) || initialiser == null) {
      return false;
    }
    if (files.isUnderWay(owner, initialiser)) {
      return cannotChange(field.getType());
    }
    Flow flow = files.flowOf(owner, initialiser);
    return Flow.outsideIn(Flow.closure(field, flow.writes())) == null
        && (cannotChange(field.getType())
            || Set.of(Flow.Origin.UNMODIFIABLE).equals(flow.assigned().get(field))
            || (files.seesConstants && holdsImmutable(field)));
  }

  private static boolean holdsImmutable(Field constant) {
    try {
      Object held = constant.trySetAccessible() ? constant.get(null) : null;
      return held != null && Immutability.holdsFor(held);
    } catch (IllegalAccessException | LinkageError unreadable) {
      return false;
    }
  }

  private static boolean cannotChange(Class<?> type) {
    Structure structure = Structure.of(type);
    return structure.kind == Structure.Kind.SCALAR
        || UNCHANGING.contains(type.getName())
        || (structure.kind == Structure.Kind.OBJECT
            && !Modifier.isAbstract(type.getModifiers())
            && structure.declared().stream()
                .allMatch(
                    field ->
                        Modifier.isFinal(field.getModifiers())
                            && Structure.of(field.getType()).kind == Structure.Kind.SCALAR));
  }
}
