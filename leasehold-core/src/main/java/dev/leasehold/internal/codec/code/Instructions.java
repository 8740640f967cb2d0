package dev.leasehold.internal.codec.code;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * A method's instructions, less those in which versions of a compiler differ and those that make an
 * exception. A switch on an enum is given by the names of its cases.
 */
final class Instructions {
  private static final Pattern ADDED_BY_COMPILERS =
      Pattern.compile(
          "java/util/Objects#requireNonNull|java/lang/String#valueOf"
              + "|kotlin/jvm/internal/Intrinsics#check.*");

  private final ClassFiles files;
  private final Class<?> owner;
  private final List<AbstractInsnNode> kept = new ArrayList<>();
  private final Map<LabelNode, Set<String>> labels = new HashMap<>();

  private Instructions(ClassFiles files, Class<?> owner) {
    this.files = files;
    this.owner = owner;
  }

  /** Passes on in order those that refer to something, and each of the others as a word. */
  static void walk(
      ClassFiles files,
      Class<?> owner,
      Iterable<AbstractInsnNode> code,
      Consumer<String> words,
      Consumer<AbstractInsnNode> references) {
    Instructions all = new Instructions(files, owner);
    code.forEach(all::take);
    for (AbstractInsnNode each : all.kept) {
      if (each instanceof LabelNode label) {
        all.labels.getOrDefault(label, Set.of()).forEach(words);
      } else if (each instanceof MethodInsnNode
          || each instanceof FieldInsnNode
          || each instanceof LdcInsnNode
          || each instanceof InvokeDynamicInsnNode) {
        references.accept(each);
      } else {
        words.accept(each.getOpcode() + " " + operandOf(each));
      }
    }
  }

  private static int operandOf(AbstractInsnNode instruction) {
    if (instruction instanceof VarInsnNode variable) {
      return variable.var;
    } else if (instruction instanceof IincInsnNode increment) {
      return increment.incr;
    }
    return instruction instanceof IntInsnNode number ? number.operand : 0;
  }

  private void take(AbstractInsnNode next) {
    Map<Integer, LabelNode> cases = casesOf(next);
    if (!cases.isEmpty()) {
      Map<Integer, String> names = takeEnumLookup();
      cases.forEach((key, label) -> name(label, names.getOrDefault(key, key.toString())));
    } else if (next instanceof MethodInsnNode call
        && ADDED_BY_COMPILERS.matcher(call.owner + "#" + call.name).matches()) {
      if (call.desc.contains(";Ljava/lang/String;)") && call.getPrevious() instanceof LdcInsnNode) {
        kept.remove(call.getPrevious()); // That is the message of a check for null.
      }
    } else if (next.getOpcode() == Opcodes.PUTSTATIC
        && ((FieldInsnNode) next).name.endsWith("$VALUES")) {
      kept.clear(); // So far, an enum's initialiser has made its constants.
    } else if (next.getOpcode() != Opcodes.CHECKCAST) {
      if (next.getOpcode() == Opcodes.ATHROW) {
        dropNewException(next.getPrevious());
      } else if (next instanceof JumpInsnNode jump) {
        name(jump.label, "target");
      }
      kept.add(next);
    }
  }

  private void name(LabelNode label, String name) {
    labels.computeIfAbsent(label, unused -> new TreeSet<>()).add(name);
  }

  private void dropNewException(@Nullable AbstractInsnNode last) {
    if (last instanceof MethodInsnNode call && call.name.equals("<init>")) {
      for (int i = kept.size() - 1; i >= 0; i--) {
        if (kept.get(i) instanceof TypeInsnNode made && made.desc.equals(call.owner)) {
          kept.subList(i, kept.size()).clear();
          return;
        }
      }
    }
  }

  private static Map<Integer, LabelNode> casesOf(AbstractInsnNode instruction) {
    Map<Integer, LabelNode> cases = new HashMap<>();
    if (instruction instanceof TableSwitchInsnNode table) {
      table.labels.forEach(label -> cases.put(table.min + cases.size(), label));
      cases.values().removeIf(table.dflt::equals);
    } else if (instruction instanceof LookupSwitchInsnNode lookup) {
      lookup.keys.forEach(key -> cases.put(key, lookup.labels.get(cases.size())));
    }
    return cases;
  }

  /**
   * Removes the steps that have turned a constant into a switch's key, and returns the constants by
   * their keys. A compiler takes either the ordinal, or what a table of its own has for that.
   */
  private Map<Integer, String> takeEnumLookup() {
    boolean hasTable = !kept.isEmpty() && kept.get(kept.size() - 1).getOpcode() == Opcodes.IALOAD;
    int at = kept.size() - (hasTable ? 2 : 1);
    Class<?> type =
        at >= 0 && kept.get(at) instanceof MethodInsnNode call && call.name.equals("ordinal")
            ? ClassFiles.load(owner, call.owner)
            : null;
    Map<Integer, String> names = new HashMap<>();
    if (type == null || !type.isEnum()) {
      return names;
    }
    Field field = hasTable ? takeTable() : null;
    if (hasTable == (field != null)) {
      kept.subList(kept.size() - (hasTable ? 2 : 1), kept.size()).clear();
      if (files.initialisesNothing) {
        return field == null ? EnumKeys.byOrdinal(files, type) : EnumKeys.byTable(files, field);
      }
      int[] table = field == null ? null : read(field);
      for (Object each : type.getEnumConstants()) {
        names.put(keyOf((Enum<?>) each, table), ((Enum<?>) each).name());
      }
    }
    return names;
  }

  @SuppressWarnings("EnumOrdinal") // The compiled switch uses it.
  private static int keyOf(Enum<?> constant, int @Nullable [] table) {
    return table == null ? constant.ordinal() : table[constant.ordinal()];
  }

  private static int[] read(Field table) {
    try {
      return (int[]) table.get(null);
    } catch (IllegalAccessException e) {
      throw new LinkageError("The field has been made accessible", e);
    }
  }

  private @Nullable Field takeTable() {
    for (int i = kept.size() - 1; i >= 0; i--) {
      Field field =
          kept.get(i) instanceof FieldInsnNode access && access.name.contains("SwitchMap")
              ? ClassFiles.field(owner, access)
              : null;
      if (field != null && field.trySetAccessible()) {
        kept.remove(i);
        return field;
      }
    }
    return null;
  }
}
