package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.code.ClassFiles.Body;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/**
 * Tells code that copies objects from code that fills one of their fields. The first never tests
 * the field, and gives it only constants and what that field holds in another object.
 */
final class Copying {
  private record Step(Body body, AbstractInsnNode at) {}

  private final Field field;
  private final Map<Body, Operands> methods = new HashMap<>();
  private final List<Step> steps = new ArrayList<>();

  Copying(Field field, Set<Body> bodies) throws AnalyzerException {
    this.field = field;
    for (Body body : bodies) {
      MethodNode code = Objects.requireNonNull(body.code());
      Operands operands = new Operands();
      new Analyzer<>(operands).analyze(Type.getInternalName(body.owner()), code);
      methods.put(body, operands);
      code.instructions.forEach(at -> steps.add(new Step(body, at)));
    }
  }

  boolean isAll() {
    for (Step step : steps) {
      if (step.at.getOpcode() == Opcodes.PUTFIELD && uses(step)) {
        if (!sourcesOf(operand(step, 1)).stream().allMatch(this::passesOn)) {
          return false;
        }
      } else if (!FlowGraph.targetsOf(step.at).isEmpty()
          && !isOwnConstructor(step.body)
          && sourcesOf(List.of(step)).stream().anyMatch(this::uses)) {
        return false;
      }
    }
    return true;
  }

  private boolean uses(Step step) {
    return step.at instanceof FieldInsnNode access
        && field.equals(ClassFiles.field(step.body.owner(), access));
  }

  /** What that does with a missing field is the class's own default. */
  private boolean isOwnConstructor(Body body) {
    return body.owner() == field.getDeclaringClass()
        && Objects.requireNonNull(body.code()).name.equals("<init>");
  }

  /** Whether an instruction brings in nothing but the field and constants. */
  private boolean passesOn(Step step) {
    int opcode = step.at.getOpcode();
    return switch (opcode) {
      case Opcodes.GETFIELD -> uses(step);
      case Opcodes.NOP -> !inputsOf(step).isEmpty(); // A parameter that only a library gives.
      default -> opcode < Opcodes.IADD || opcode > Opcodes.IINC;
    };
  }

  private Set<Step> sourcesOf(List<Step> value) {
    Set<Step> found = new HashSet<>(value);
    for (Deque<Step> left = new ArrayDeque<>(value); !left.isEmpty(); ) {
      Step next = left.remove();
      if (!uses(next)) {
        inputsOf(next).stream().filter(found::add).forEach(left::add);
      }
    }
    return found;
  }

  /**
   * A parameter comes from its method's callers, and a call's result from what the method returns.
   */
  private List<Step> inputsOf(Step step) {
    Operands operands = Objects.requireNonNull(methods.get(step.body));
    int parameter = operands.parameters.indexOf(step.at);
    if (parameter >= 0) {
      return steps.stream()
          .filter(each -> calls(each, step.body))
          .flatMap(each -> operand(each, parameter).stream())
          .toList();
    } else if (step.at.getOpcode() == Opcodes.NEW) {
      return steps.stream()
          .filter(
              each ->
                  each.at.getOpcode() == Opcodes.INVOKESPECIAL && operand(each, 0).contains(step))
          .toList();
    }
    List<Step> returns =
        steps.stream()
            .filter(
                each ->
                    each.at.getOpcode() >= Opcodes.IRETURN
                        && each.at.getOpcode() <= Opcodes.ARETURN
                        && calls(step, each.body))
            .toList();
    return returns.isEmpty()
        ? operands.of(step.at).stream()
            .flatMap(Set::stream)
            .map(at -> new Step(step.body, at))
            .toList()
        : returns;
  }

  private static boolean calls(Step step, Body body) {
    MethodNode code = Objects.requireNonNull(body.code());
    return step.at instanceof MethodInsnNode call
        && call.name.equals(code.name)
        && call.desc.equals(code.desc)
        && (!call.name.equals("<init>") || call.owner.equals(Type.getInternalName(body.owner())));
  }

  private List<Step> operand(Step step, int index) {
    return Objects.requireNonNull(methods.get(step.body)).of(step.at).stream()
        .skip(index)
        .limit(1)
        .flatMap(Set::stream)
        .map(at -> new Step(step.body, at))
        .toList();
  }
}
