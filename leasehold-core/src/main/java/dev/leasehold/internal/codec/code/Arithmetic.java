package dev.leasehold.internal.codec.code;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;

/** The JVM's instructions for constants, numbers and comparisons. */
final class Arithmetic implements Opcodes {
  /** What the instructions from {@code ICONST_M1} to {@code DCONST_1} give. */
  private static final List<Object> CONSTANTS =
      List.of(-1, 0, 1, 2, 3, 4, 5, 0L, 1L, 0f, 1f, 2f, 0.0, 1.0);

  private Arithmetic() {}

  /** Returns a value of some type as it is on the stack, where all that is smaller is an int. */
  static @Nullable Object widened(@Nullable Object value, Class<?> type) {
    if (!type.isPrimitive()) {
      return value;
    } else if (value instanceof Boolean truth) {
      return truth ? 1 : 0;
    } else if (value instanceof Character letter) {
      return (int) letter;
    }
    return value instanceof Byte || value instanceof Short
        ? (Object) ((Number) value).intValue()
        : value;
  }

  static @Nullable Object narrowed(@Nullable Object value, Class<?> type) {
    if (!type.isPrimitive() || !(value instanceof Integer number)) {
      return value;
    }
    return switch (type.getName()) {
      case "boolean" -> (Object) (number != 0);
      case "char" -> (Object) (char) number.intValue();
      case "byte" -> (Object) number.byteValue();
      case "short" -> (Object) number.shortValue();
      default -> value;
    };
  }

  static @Nullable Object resultOf(AbstractInsnNode at, List<@Nullable Object> values) {
    int opcode = at.getOpcode();
    if (opcode == ACONST_NULL) {
      return null;
    } else if (values.isEmpty()) {
      return at instanceof IntInsnNode pushed
          ? (Object) pushed.operand
          : CONSTANTS.get(opcode - ICONST_M1);
    }
    Number a = (Number) Objects.requireNonNull(values.get(0));
    Number b = (Number) Objects.requireNonNull(values.get(values.size() - 1));
    return switch (opcode) {
      case IINC -> (Object) (a.intValue() + ((IincInsnNode) at).incr);
      case L2I, F2I, D2I -> (Object) a.intValue();
      case I2L, F2L, D2L -> (Object) a.longValue();
      case I2F, L2F, D2F -> (Object) a.floatValue();
      case I2D, L2D, F2D -> (Object) a.doubleValue();
      case I2B -> (Object) (int) a.byteValue();
      case I2C -> (Object) (int) (char) a.intValue();
      case I2S -> (Object) (int) a.shortValue();
      case LCMP -> (Object) Long.compare(a.longValue(), b.longValue());
      case FCMPL, DCMPL -> (Object) compare(a.doubleValue(), b.doubleValue());
      case FCMPG, DCMPG -> (Object) (-compare(b.doubleValue(), a.doubleValue()));
      default -> calculate(opcode, a, b);
    };
  }

  private static int compare(double a, double b) {
    return a > b ? 1 : a == b ? 0 : -1;
  }

  private static Object calculate(int opcode, Number a, Number b) {
    if (a instanceof Float || a instanceof Double) {
      double result = ofFractions(opcode, a.doubleValue(), b.doubleValue());
      return a instanceof Float ? (Object) (float) result : (Object) result;
    }
    long result = ofWholes(opcode, a.longValue(), b.longValue());
    return a instanceof Integer ? (Object) (int) result : (Object) result;
  }

  private static double ofFractions(int opcode, double a, double b) {
    return switch (opcode) {
      case FADD, DADD -> a + b;
      case FSUB, DSUB -> a - b;
      case FMUL, DMUL -> a * b;
      case FDIV, DDIV -> a / b;
      case FREM, DREM -> a % b;
      default -> -a;
    };
  }

  private static long ofWholes(int opcode, long a, long b) {
    return switch (opcode) {
      case IADD, LADD -> a + b;
      case ISUB, LSUB -> a - b;
      case IMUL, LMUL -> a * b;
      case IDIV, LDIV -> a / b;
      case IREM, LREM -> a % b;
      case IAND, LAND -> a & b;
      case IOR, LOR -> a | b;
      case IXOR, LXOR -> a ^ b;
      case ISHL -> (int) a << b;
      case ISHR -> (int) a >> b;
      case IUSHR -> (int) a >>> b;
      case LSHL -> a << b;
      case LSHR -> a >> b;
      case LUSHR -> a >>> b;
      default -> -a;
    };
  }

  /** Returns which of a branch's targets is taken. A jump's second is the next instruction. */
  @SuppressWarnings("ReferenceEquality")
  static int wayOf(AbstractInsnNode branch, List<@Nullable Object> values) {
    Object first = values.isEmpty() ? null : values.get(0);
    Object second = values.size() < 2 ? null : values.get(1);
    int a = first instanceof Integer number ? number : 0;
    int b = second instanceof Integer number ? number : 0;
    if (branch instanceof TableSwitchInsnNode table) {
      return a >= table.min && a <= table.max ? a - table.min : table.labels.size();
    } else if (branch instanceof LookupSwitchInsnNode lookup) {
      return lookup.keys.contains(a) ? lookup.keys.indexOf(a) : lookup.labels.size();
    }
    boolean jumps =
        switch (branch.getOpcode()) {
          case IFEQ, IF_ICMPEQ -> a == b;
          case IFNE, IF_ICMPNE -> a != b;
          case IFLT, IF_ICMPLT -> a < b;
          case IFGE, IF_ICMPGE -> a >= b;
          case IFGT, IF_ICMPGT -> a > b;
          case IFLE, IF_ICMPLE -> a <= b;
          case IFNULL, IF_ACMPEQ -> first == second;
          case IFNONNULL, IF_ACMPNE -> first != second;
          default -> true;
        };
    return jumps ? 0 : 1;
  }
}
