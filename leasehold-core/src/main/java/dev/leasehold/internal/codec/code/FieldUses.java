package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.code.ClassFiles.Body;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Shows that some code only logs a field, or only looks up fixed names in it. With any other use,
 * all that the field holds may decide what is stored.
 */
final class FieldUses {
  /** An instruction that takes a value as one of its operands. */
  private record Use(Body in, AbstractInsnNode step, List<SourceValue> operands, int index) {}

  private static final Pattern LOGS =
      Pattern.compile(
          "(org/slf4j/|java/util/logging/|java/lang/System\\$|org/apache/(logging/)?log4j/)Logger"
              + "|org/apache/commons/logging/Log");

  private static final Pattern MAKES_A_MESSAGE =
      Pattern.compile(
          "java/lang/(String#(valueOf|format|formatted)|(Integer|Long|Double|Boolean)#valueOf)");

  private static final Pattern LOOKS_UP =
      Pattern.compile("java/util/\\w*(Map|Properties)#(get(OrDefault|Property)?|containsKey)");

  private final Map<AbstractInsnNode, List<Use>> uses = new HashMap<>();
  private final Map<Field, List<AbstractInsnNode>> reads = new HashMap<>();

  /** By name and descriptor, whichever class has the method. */
  private final Map<String, List<AbstractInsnNode>> calls = new HashMap<>();

  /** The names in method references, and in the methods that a compiler gives a record. */
  private final Set<String> referredTo = new HashSet<>();

  private boolean isUnderstood = true;

  FieldUses(Collection<Body> code) {
    code.forEach(this::search);
  }

  boolean isOnlyLogged(Field field) {
    Set<AbstractInsnNode> met = new HashSet<>();
    return all(field, met, use -> isLogged(use, met));
  }

  /** Returns the only keys that are looked up in a field's map, or null if it has other uses. */
  @Nullable Set<String> keysOf(Field field) {
    Set<String> keys = new TreeSet<>();
    return all(field, new HashSet<>(), use -> addsKeys(use, keys)) ? keys : null;
  }

  private boolean all(Field field, Set<AbstractInsnNode> met, Predicate<Use> test) {
    List<AbstractInsnNode> sources = reads.get(field);
    return isUnderstood
        && sources != null
        && !referredTo.contains(field.getName())
        && sources.stream().allMatch(each -> all(each, met, test));
  }

  private boolean all(AbstractInsnNode source, Set<AbstractInsnNode> met, Predicate<Use> test) {
    if (!met.add(source)) {
      return true;
    }
    for (Use use : uses.getOrDefault(source, List.of())) {
      List<AbstractInsnNode> callers = receiversOf(use);
      if (callers.isEmpty()
          ? !test.test(use)
          : !callers.stream().allMatch(call -> all(call, met, test))) {
        return false;
      }
    }
    return true;
  }

  /** Returns the calls that get a returned value, or none if a library may get it. */
  private List<AbstractInsnNode> receiversOf(Use use) {
    MethodNode method = Objects.requireNonNull(use.in.code());
    boolean staysInside =
        use.step.getOpcode() >= Opcodes.IRETURN
            && use.step.getOpcode() <= Opcodes.ARETURN
            && !referredTo.contains(method.name)
            && ConversionCode.withParents(use.in.owner())
                .filter(ConversionCode::isLibrary)
                .flatMap(parent -> Stream.of(parent.getDeclaredMethods()))
                .noneMatch(each -> each.getName().equals(method.name));
    return staysInside ? calls.getOrDefault(method.name + method.desc, List.of()) : List.of();
  }

  private boolean isLogged(Use use, Set<AbstractInsnNode> met) {
    Predicate<AbstractInsnNode> endsInLog = next -> all(next, met, each -> isLogged(each, met));
    Set<AbstractInsnNode> target = use.operands.get(0).insns;
    if (use.step instanceof MethodInsnNode call) {
      return MAKES_A_MESSAGE.matcher(call.owner + "#" + call.name).matches()
          ? endsInLog.test(call)
          : call.desc.endsWith(")V")
              && (LOGS.matcher(call.owner).matches()
                  || (call.owner.equals("java/io/PrintStream")
                      && target.stream().allMatch(FieldUses::isConsole)));
    } else if (use.step instanceof InvokeDynamicInsnNode dynamic) {
      return dynamic.name.equals("makeConcatWithConstants") && endsInLog.test(dynamic);
    }
    return use.step.getOpcode() == Opcodes.AASTORE
        && target.stream()
            .allMatch(array -> array.getOpcode() == Opcodes.ANEWARRAY && endsInLog.test(array));
  }

  private static boolean isConsole(AbstractInsnNode source) {
    return source instanceof FieldInsnNode field && field.owner.equals("java/lang/System");
  }

  private static boolean addsKeys(Use use, Set<String> keys) {
    if (use.index != 0
        || !(use.step instanceof MethodInsnNode call)
        || !LOOKS_UP.matcher(call.owner + "#" + call.name).matches()) {
      return false;
    }
    for (AbstractInsnNode source : use.operands.get(1).insns) {
      if (!(source instanceof LdcInsnNode load && load.cst instanceof String key)) {
        return false;
      }
      keys.add(key);
    }
    return true;
  }

  private void search(Body body) {
    MethodNode method = Objects.requireNonNull(body.code());
    for (AbstractInsnNode step : method.instructions) {
      if (step instanceof MethodInsnNode call) {
        add(calls, call.name + call.desc, step);
      } else if (step instanceof InvokeDynamicInsnNode dynamic) {
        Stream.of(dynamic.bsmArgs)
            .filter(Handle.class::isInstance)
            .forEach(handle -> referredTo.add(((Handle) handle).getName()));
      } else if (step.getOpcode() == Opcodes.GETFIELD) {
        Stream.ofNullable(ClassFiles.field(body.owner(), (FieldInsnNode) step))
            .forEach(field -> add(reads, field, step));
      }
    }
    Sources sources = new Sources();
    try {
      var unused = new Analyzer<>(sources).analyze(Type.getInternalName(body.owner()), method);
    } catch (AnalyzerException notUnderstood) {
      isUnderstood = false;
    }
    sources.operands.forEach(
        (step, operands) -> {
          for (int i = 0; i < operands.size(); i++) {
            Use use = new Use(body, step, operands, i);
            operands.get(i).insns.forEach(source -> add(uses, source, use));
          }
        });
  }

  private static <K, V> void add(Map<K, List<V>> lists, K key, V value) {
    lists.computeIfAbsent(key, unused -> new ArrayList<>()).add(value);
  }

  /** Follows each operand back through variables and casts. */
  private static final class Sources extends SourceInterpreter {
    final Map<AbstractInsnNode, List<SourceValue>> operands = new HashMap<>();

    Sources() {
      super(Opcodes.ASM9);
    }

    /** With no source, a variable that is either a parameter or a constant would be a constant. */
    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
      return new SourceValue(type.getSize(), new InsnNode(NOP));
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode step, SourceValue value) {
      return value;
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode step, SourceValue value) {
      if (step.getOpcode() == CHECKCAST) {
        return value;
      }
      operands.put(step, List.of(value));
      return super.unaryOperation(step, value);
    }

    @Override
    public SourceValue binaryOperation(AbstractInsnNode step, SourceValue one, SourceValue other) {
      operands.put(step, List.of(one, other));
      return super.binaryOperation(step, one, other);
    }

    @Override
    public SourceValue ternaryOperation(
        AbstractInsnNode step, SourceValue array, SourceValue index, SourceValue element) {
      operands.put(step, List.of(array, index, element));
      return super.ternaryOperation(step, array, index, element);
    }

    @Override
    public SourceValue naryOperation(AbstractInsnNode step, List<? extends SourceValue> values) {
      operands.put(step, List.copyOf(values));
      return super.naryOperation(step, values);
    }
  }
}
