package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.code.ClassFiles.Body;
import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IntInsnNode;

/** Finds the names of an enum's constants by a switch's keys, and initialises no class. */
final class EnumKeys {
  private EnumKeys() {}

  static Map<Integer, String> byOrdinal(ClassFiles files, Class<?> type) {
    Map<Integer, String> names = new HashMap<>();
    for (AbstractInsnNode step : initialiserOf(files, type)) {
      Field set =
          step.getOpcode() == Opcodes.PUTSTATIC
              ? ClassFiles.field(type, (FieldInsnNode) step)
              : null;
      if (set != null && set.isEnumConstant()) {
        names.put(names.size(), set.getName());
      }
    }
    return names;
  }

  /** A compiler fills its table with statements such as {@code table[RARE.ordinal()] = 1}. */
  static Map<Integer, String> byTable(ClassFiles files, Field table) {
    Map<Integer, String> names = new HashMap<>();
    String array = "";
    String constant = "";
    for (AbstractInsnNode step : initialiserOf(files, table.getDeclaringClass())) {
      if (step instanceof FieldInsnNode access) {
        array = constant;
        constant = access.name;
      } else if (step.getOpcode() == Opcodes.IASTORE && array.equals(table.getName())) {
        AbstractInsnNode key = step.getPrevious();
        names.put(
            key instanceof IntInsnNode number ? number.operand : key.getOpcode() - Opcodes.ICONST_0,
            constant);
      }
    }
    return names;
  }

  private static Iterable<AbstractInsnNode> initialiserOf(ClassFiles files, Class<?> type) {
    Body body = files.find(type, "<clinit>", "()V");
    return body == null || body.code() == null ? List.of() : body.code().instructions;
  }
}
