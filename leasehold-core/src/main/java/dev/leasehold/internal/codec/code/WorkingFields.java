package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.code.ClassFiles.Body;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * The fields that some code assigns or fills as it runs. They are caches, counters and buffers, so
 * what they hold at one moment says nothing about a build.
 */
final class WorkingFields {
  private static final Pattern GIVES_A_PART =
      Pattern.compile("get\\w*|values|keySet|entrySet|iterator|next|wrap|requireNonNull");

  private final ClassFiles files;
  private final Set<Field> assigned = new HashSet<>();
  private final Set<Field> filled = new HashSet<>();
  private final Set<Field> passedOn = new HashSet<>();
  private final Set<Field> searched = new HashSet<>();

  /** Apart from {@link #filled}, on which stored digests depend. */
  private final Set<Field> filledTrees = new HashSet<>();

  private boolean fillsAGivenTree;
  private boolean fillsAParameter;
  private boolean appliesPatterns;

  WorkingFields(ClassFiles files) {
    this.files = files;
  }

  boolean isAssigned(Field field) {
    return assigned.contains(field);
  }

  boolean isFilled(Field field) {
    boolean isCaptured = field.getDeclaringClass().isHidden();
    return filled.contains(field)
        || (fillsAParameter && (isCaptured || passedOn.contains(field)))
        || new Initialisers(files, field).makeABuffer();
  }

  /** Whether the code may change a {@code JsonNode} that a field holds. */
  boolean fillsTreeIn(Field field) {
    boolean isCaptured = field.getDeclaringClass().isHidden();
    return filledTrees.contains(field)
        || (fillsAGivenTree && (isCaptured || passedOn.contains(field)));
  }

  /** Whether the code can change a format's pattern, and not only its zone or the like. */
  boolean appliesPatterns() {
    return appliesPatterns;
  }

  /** Whether the code asks at which place a field's list has some element. */
  boolean givesPlaces(Field field) {
    return searched.contains(field);
  }

  void forget() {
    searched.clear();
    appliesPatterns = false;
    assigned.clear();
    filled.clear();
    filledTrees.clear();
    passedOn.clear();
  }

  void search(Class<?> owner, MethodNode method) {
    if (method.name.startsWith("<")) {
      return;
    }
    fieldsOf(owner, Stream.of(method.instructions.toArray()), Opcodes.PUTFIELD)
        .forEach(assigned::add);
    Origins origins = new Origins(owner);
    try {
      var unused = new Analyzer<>(origins).analyze(Type.getInternalName(owner), method);
    } catch (AnalyzerException notUnderstood) {
      // Its fields then count as settings, which can only refuse a build.
    }
  }

  private static Stream<Field> fieldsOf(Class<?> user, Stream<AbstractInsnNode> code, int opcode) {
    return code.filter(each -> each.getOpcode() == opcode)
        .flatMap(each -> Stream.ofNullable(ClassFiles.field(user, (FieldInsnNode) each)));
  }

  /** Follows each object back to the instruction that fetched it. A parameter has none. */
  private final class Origins extends SourceInterpreter {
    private final Class<?> user;

    Origins(Class<?> user) {
      super(Opcodes.ASM9);
      this.user = user;
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode step, SourceValue value) {
      return value;
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode step, SourceValue value) {
      return step.getOpcode() == CHECKCAST ? value : super.unaryOperation(step, value);
    }

    @Override
    public SourceValue binaryOperation(AbstractInsnNode step, SourceValue one, SourceValue other) {
      return step.getOpcode() == AALOAD ? one : super.binaryOperation(step, one, other);
    }

    @Override
    public SourceValue ternaryOperation(
        AbstractInsnNode store, SourceValue array, SourceValue index, SourceValue element) {
      fill(array);
      return super.ternaryOperation(store, array, index, element);
    }

    @Override
    public SourceValue naryOperation(AbstractInsnNode step, List<? extends SourceValue> values) {
      for (MethodInsnNode call : callsOf(step)) {
        Class<?> owner = ClassFiles.load(user, call.owner);
        boolean isKnown = owner != null && ConversionCode.isLibrary(owner);
        appliesPatterns |= call.name.matches("apply(Localized)?Pattern");
        if (isKnown && asksForPlace(step) && !values.isEmpty()) {
          searched.addAll(fieldsBehind(values.get(0)));
        }
        for (int i = 0; i < values.size(); i++) {
          if (!isKnown) {
            passedOn.addAll(fieldsBehind(values.get(i)));
          } else if (fills(call, i)) {
            fill(values.get(i));
          } else if (i == 0 && changesTree(call)) {
            filledTrees.addAll(fieldsBehind(values.get(0)));
            fillsAGivenTree |= values.get(0).insns.isEmpty();
          }
        }
        if (isKnown
            && !values.isEmpty()
            && Type.getReturnType(call.desc).getSort() >= Type.ARRAY
            && GIVES_A_PART.matcher(call.name).matches()) {
          return values.get(0);
        }
      }
      return super.naryOperation(step, values);
    }

    private void fill(SourceValue container) {
      filled.addAll(fieldsBehind(container));
      fillsAParameter |= container.insns.isEmpty();
    }

    private List<Field> fieldsBehind(SourceValue value) {
      List<Field> all = new ArrayList<>(fieldsOf(user, value.insns.stream(), GETFIELD).toList());
      for (AbstractInsnNode origin : value.insns) {
        if (origin instanceof MethodInsnNode call) {
          Class<?> owner = ClassFiles.load(user, call.owner);
          Body getter = owner == null ? null : files.find(owner, call.name, call.desc);
          if (getter != null && getter.code() != null) {
            Stream<AbstractInsnNode> returned =
                Stream.of(getter.code().instructions.toArray())
                    .filter(each -> each.getOpcode() == ARETURN)
                    .map(AbstractInsnNode::getPrevious);
            fieldsOf(getter.owner(), returned, GETFIELD).forEach(all::add);
          }
        }
      }
      return all;
    }
  }

  /** A result that is at once compared with 0 or -1 only says whether the element is there. */
  private static boolean asksForPlace(AbstractInsnNode step) {
    return step instanceof MethodInsnNode call
        && call.name.equals("indexOf")
        && call.owner.endsWith("List")
        && !(step.getNext() instanceof JumpInsnNode)
        && step.getNext().getOpcode() != Opcodes.ICONST_M1;
  }

  private static boolean fills(MethodInsnNode call, int argument) {
    return call.name.matches("getChars|read|nextBytes|applyPattern")
        || (call.owner.matches(
                "java/(util|nio|text|lang/(System|ThreadLocal)).*|(kotlin|com/google)/.*")
            && !call.name.matches("setLenient|setParseBigDecimal")
            && KnownCalls.changes(call, argument));
  }

  private static boolean changesTree(MethodInsnNode call) {
    return call.owner.matches("com/fasterxml/jackson/databind/(JsonNode|node/.*)")
        && (KnownCalls.changes(call, 0) || call.name.startsWith("with"));
  }

  /** A lambda or a method reference counts as a call with what it captures. */
  private static List<MethodInsnNode> callsOf(AbstractInsnNode step) {
    if (step instanceof InvokeDynamicInsnNode dynamic) {
      return Stream.of(dynamic.bsmArgs)
          .filter(Handle.class::isInstance)
          .map(Handle.class::cast)
          .filter(to -> to.getTag() >= Opcodes.H_INVOKEVIRTUAL)
          .map(to -> new MethodInsnNode(Opcodes.INVOKESTATIC, to.getOwner(), to.getName(), "()V"))
          .toList();
    }
    return step instanceof MethodInsnNode call ? List.of(call) : List.of();
  }
}
