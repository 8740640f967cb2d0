package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.code.ClassFiles.Body;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * The statements with which constructors set up an instance field that is a setting. A stored field
 * has none: it holds what was read.
 */
final class Initialisers {
  /** Those that use no variable. */
  final List<List<AbstractInsnNode>> statements = new ArrayList<>();

  /** Whether there are others, so that only the whole constructors say what the field holds. */
  boolean needsConstructors;

  private final Field field;

  Initialisers(ClassFiles files, Field field) {
    this.field = field;
    List<MethodNode> methods =
        files.methodsOf(field.getDeclaringClass()).stream()
            .map(Body::code)
            .filter(Objects::nonNull)
            .toList();
    if (isNeverStored() || isOnlyConstructed(methods)) {
      methods.stream().filter(method -> method.name.equals("<init>")).forEach(this::search);
    }
    // What a setter assigns holds what was read, however the field is marked.
    needsConstructors = needsConstructors && !isAssignedLater(methods);
  }

  /** Whether the field starts as a blank array of bytes or letters. */
  boolean makeABuffer() {
    return (field.getType() == byte[].class || field.getType() == char[].class)
        && statements.stream()
            .flatMap(List::stream)
            .anyMatch(each -> each.getOpcode() == Opcodes.NEWARRAY && usesField(each.getNext()));
  }

  private boolean isNeverStored() {
    return Modifier.isTransient(field.getModifiers())
        || field.getType().getPackageName().matches("java\\.(text|time\\.format)")
        || Stream.of(field.getAnnotations())
            .anyMatch(each -> each.annotationType().getSimpleName().equals("JsonIgnore"));
  }

  private boolean isOnlyConstructed(List<MethodNode> methods) {
    return Modifier.isFinal(field.getModifiers())
        || (!Modifier.isPublic(field.getModifiers()) && !isAssignedLater(methods));
  }

  private boolean isAssignedLater(List<MethodNode> methods) {
    return methods.stream()
        .filter(method -> !method.name.equals("<init>"))
        .flatMap(method -> Stream.of(method.instructions.toArray()))
        .anyMatch(each -> each.getOpcode() == Opcodes.PUTFIELD && usesField(each));
  }

  private boolean usesField(AbstractInsnNode instruction) {
    return instruction instanceof FieldInsnNode access
        && access.name.equals(field.getName())
        && field.equals(ClassFiles.field(field.getDeclaringClass(), access));
  }

  private void search(MethodNode constructor) {
    Frame<?>[] frames;
    try {
      frames =
          new Analyzer<>(new BasicInterpreter())
              .analyze(Type.getInternalName(field.getDeclaringClass()), constructor);
    } catch (AnalyzerException notUnderstood) {
      needsConstructors = true;
      return;
    }
    List<AbstractInsnNode> all = List.of(constructor.instructions.toArray());
    int start = 0;
    for (int end = 1; end < frames.length; end++) {
      if (frames[end] != null && frames[end].getStackSize() == 0) {
        take(all.subList(start, end));
        start = end;
      }
    }
  }

  private void take(List<AbstractInsnNode> statement) {
    if (statement.stream().noneMatch(this::usesField)) {
      return;
    }
    if (statement.stream().anyMatch(each -> each instanceof VarInsnNode local && local.var > 0)) {
      needsConstructors |= isNeverStored();
    } else {
      statements.add(statement);
    }
  }
}
