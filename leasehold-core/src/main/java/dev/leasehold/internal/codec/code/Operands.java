package dev.leasehold.internal.codec.code;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/** Notes, while ASM runs through a method, which instructions may give each one its operands. */
final class Operands extends SourceInterpreter {
  /** Instructions that stand for the parameters. The object itself is the first, if it has one. */
  final List<AbstractInsnNode> parameters = new ArrayList<>();

  private final Map<AbstractInsnNode, List<Set<AbstractInsnNode>>> found = new HashMap<>();

  Operands() {
    super(Opcodes.ASM9);
  }

  List<Set<AbstractInsnNode>> of(AbstractInsnNode instruction) {
    return found.getOrDefault(instruction, List.of());
  }

  private void note(AbstractInsnNode instruction, List<? extends SourceValue> operands) {
    // The last visit of an instruction has seen all paths to it.
    found.put(instruction, operands.stream().map(operand -> operand.insns).toList());
  }

  @Override
  public SourceValue newParameterValue(boolean ofInstance, int local, Type type) {
    AbstractInsnNode parameter = new InsnNode(Opcodes.NOP);
    parameters.add(parameter);
    return new SourceValue(type.getSize(), parameter);
  }

  @Override
  public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
    if (!(instruction instanceof VarInsnNode)) {
      return value;
    }
    note(instruction, List.of(value));
    return super.copyOperation(instruction, value);
  }

  @Override
  public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
    note(instruction, List.of(value));
    return super.unaryOperation(instruction, value);
  }

  @Override
  public SourceValue binaryOperation(AbstractInsnNode instruction, SourceValue a, SourceValue b) {
    note(instruction, List.of(a, b));
    return super.binaryOperation(instruction, a, b);
  }

  @Override
  public SourceValue ternaryOperation(
      AbstractInsnNode instruction, SourceValue a, SourceValue b, SourceValue c) {
    note(instruction, List.of(a, b, c));
    return super.ternaryOperation(instruction, a, b, c);
  }

  @Override
  public SourceValue naryOperation(AbstractInsnNode instruction, List<? extends SourceValue> all) {
    note(instruction, all);
    return super.naryOperation(instruction, all);
  }
}
