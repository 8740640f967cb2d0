package dev.leasehold.internal.codec.code;

import static dev.leasehold.internal.codec.code.PartialRun.UNKNOWN;

import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.code.PartialRun.Draft;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;

/** One method in a {@link PartialRun}. ASM keeps its stack and its variables. */
@SuppressWarnings("ReferenceEquality")
final class MethodRun extends BasicInterpreter {
  /** A place on the stack. Its copies share it, and so all see an object once that is made. */
  private static final class Held extends BasicValue {
    @Nullable Object value;

    Held(Type type, @Nullable Object value) {
      super(type);
      this.value = value;
    }
  }

  private final PartialRun run;
  private final Class<?> owner;
  private final MethodNode method;
  private final Map<AbstractInsnNode, Integer> visits = new HashMap<>();

  /** What the current instruction has taken from the stack, or null if it only moves values. */
  private @Nullable List<? extends BasicValue> operands;

  private @Nullable Held result;

  /** The last branch, if that was on something known, and the way that it did not take. */
  private @Nullable AbstractInsnNode guard;

  private int otherWay;

  MethodRun(PartialRun run, Class<?> owner, MethodNode method) {
    super(ASM9);
    this.run = run;
    this.owner = owner;
    this.method = method;
  }

  @Nullable Object run(List<@Nullable Object> arguments)
      throws ReflectiveOperationException, AnalyzerException {
    Frame<BasicValue> frame = frameOf(arguments);
    AbstractInsnNode at = method.instructions.getFirst();
    while (at.getOpcode() != RETURN) {
      run.countStep();
      operands = null;
      if (at.getOpcode() >= 0) {
        frame.execute(at, this);
      }
      List<@Nullable Object> values = new ArrayList<>();
      if (operands != null) {
        operands.forEach(each -> values.add(((Held) each).value));
      }
      if (at.getOpcode() >= IRETURN && at.getOpcode() <= ARETURN) {
        return values.get(0);
      }
      try {
        at = step(at, values);
      } catch (InvocationTargetException thrown) {
        if (at.getOpcode() == ATHROW && guard != null) {
          run.ways.noteCheck(guard, otherWay);
        } else if (at instanceof MethodInsnNode call
            && call.desc.endsWith(")V")
            && !call.name.equals("<init>")
            && values.stream().noneMatch(Draft.class::isInstance)) {
          run.ways.noteCheck(call, 0);
        }
        at = handlerOf(at, thrown);
        frame.clearStack();
        frame.push(
            new Held(
                Type.getType(Throwable.class),
                Objects.requireNonNullElse(thrown.getCause(), UNKNOWN)));
      }
    }
    return null;
  }

  private Frame<BasicValue> frameOf(List<@Nullable Object> arguments) {
    Frame<BasicValue> frame = new Frame<>(method.maxLocals, method.maxStack);
    List<Type> types = new ArrayList<>(List.of(Type.getArgumentTypes(method.desc)));
    if (!Modifier.isStatic(method.access)) {
      types.add(0, Type.getType(owner));
    }
    for (int i = 0, local = 0; i < types.size(); local += types.get(i++).getSize()) {
      frame.setLocal(local, new Held(types.get(i), arguments.get(i)));
    }
    return frame;
  }

  /** Returns the instruction that comes next. */
  private AbstractInsnNode step(AbstractInsnNode at, List<@Nullable Object> values)
      throws ReflectiveOperationException {
    List<AbstractInsnNode> ways = new ArrayList<>(FlowGraph.targetsOf(at));
    if (ways.isEmpty()) {
      if (operands != null && !run.ways.leavesOut(at)) {
        Object value = evaluate(at, values);
        if (result != null) {
          result.value = value;
        }
      }
      return at.getNext();
    }
    if (at instanceof JumpInsnNode) {
      ways.add(at.getNext());
    }
    if (values.contains(UNKNOWN)) {
      guard = null;
      return ways.get(run.ways.choose(at, ways.size(), visits.merge(at, 1, Integer::sum) - 1));
    }
    int way = run.ways.take(at, Arithmetic.wayOf(at, values));
    if (at.getOpcode() != GOTO) {
      guard = at;
      otherWay = (way + 1) % ways.size();
    }
    return ways.get(way);
  }

  private AbstractInsnNode handlerOf(AbstractInsnNode at, InvocationTargetException thrown)
      throws ReflectiveOperationException {
    Throwable cause = thrown.getCause();
    for (TryCatchBlockNode block : blocksAround(at)) {
      if (block.type == null
          || cause == null
          || RealSteps.load(owner, block.type).isInstance(cause)) {
        return block.handler;
      }
    }
    throw thrown;
  }

  private List<TryCatchBlockNode> blocksAround(AbstractInsnNode at) {
    int index = method.instructions.indexOf(at);
    return method.tryCatchBlocks.stream()
        .filter(
            block ->
                method.instructions.indexOf(block.start) <= index
                    && index < method.instructions.indexOf(block.end))
        .toList();
  }

  private @Nullable Object evaluate(AbstractInsnNode at, List<@Nullable Object> values)
      throws ReflectiveOperationException {
    Object first = values.isEmpty() ? null : values.get(0);
    return switch (at.getOpcode()) {
      case CHECKCAST, PUTSTATIC, MONITORENTER, MONITOREXIT -> first;
      case NEW -> new Draft(typeIn(at));
      case INSTANCEOF ->
          first == UNKNOWN
              ? UNKNOWN
              : (Object)
                  (first != null && typeIn(at).isAssignableFrom(PartialRun.classOf(first)) ? 1 : 0);
      case ATHROW ->
          throw new InvocationTargetException(
              first instanceof Throwable known ? known : new Throwable());
      case GETSTATIC ->
          // Looking at a setting leaves no trace, and nothing can be changed through its value.
          Structure.of(fieldIn(at).getType()).kind == Structure.Kind.SCALAR
              ? RealSteps.take(owner, at, values)
              : carryOut(at, values);
      case GETFIELD -> Arithmetic.widened(run.read(first, fieldIn(at)), fieldIn(at).getType());
      case PUTFIELD -> {
        run.write(first, fieldIn(at), Arithmetic.narrowed(values.get(1), fieldIn(at).getType()));
        yield null;
      }
      case INVOKESPECIAL ->
          first instanceof Draft draft && !draft.isBegun
              ? construct(at, draft, values)
              : carryOut(at, values);
      default -> carryOut(at, values);
    };
  }

  private @Nullable Object construct(
      AbstractInsnNode call, Draft draft, List<@Nullable Object> values)
      throws ReflectiveOperationException {
    Held made = (Held) Objects.requireNonNull(operands).get(0);
    List<@Nullable Object> arguments = values.subList(1, values.size());
    draft.isBegun = true;
    if (isSelfContained(call, arguments)) {
      made.value = RealSteps.take(owner, call, arguments);
      return null;
    }
    made.value = KnownCalls.covers(draft.type) ? UNKNOWN : draft;
    return carryOut(call, values);
  }

  /** A way may be one that no real run takes, so it must leave no trace, not even in a log. */
  private boolean isSelfContained(AbstractInsnNode at, List<@Nullable Object> values) {
    return values.stream().allMatch(run::isKnown)
        && new Reach(run.files, owner, at).outside == null
        && !(at instanceof MethodInsnNode call && call.owner.startsWith("org/slf4j/"));
  }

  private @Nullable Object carryOut(AbstractInsnNode at, List<@Nullable Object> values)
      throws ReflectiveOperationException {
    if (isSelfContained(at, values)) {
      return RealSteps.take(owner, at, values);
    }
    if (at instanceof MethodInsnNode call) {
      if (KnownCalls.checksNull(call)) {
        return PartialRun.present(values.get(0));
      } else if (call.name.equals("getClass")
          && values.size() == 1
          && values.get(0) instanceof Draft draft) {
        return draft.type;
      }
      ClassFiles.Body body = bodyOf(call, values);
      if (body != null && body.code() != null && run.mayGoDeeper()) {
        return run.enter(body, values);
      }
    }
    passOver(at, values);
    if (at instanceof MethodInsnNode
        && !blocksAround(at).isEmpty()
        && run.ways.choose(at, 2, 0) == 1) {
      throw new InvocationTargetException(null); // It may throw whatever is caught here.
    }
    return UNKNOWN;
  }

  private ClassFiles.@Nullable Body bodyOf(MethodInsnNode call, List<@Nullable Object> values)
      throws ReflectiveOperationException {
    ClassFiles.Body named = run.files.find(RealSteps.load(owner, call.owner), call.name, call.desc);
    MethodNode code = named == null ? null : named.code();
    if (call.getOpcode() == INVOKESTATIC
        || call.getOpcode() == INVOKESPECIAL
        || (code != null && Modifier.isPrivate(code.access))) {
      return named;
    }
    return values.get(0) == UNKNOWN
        ? null
        : run.files.find(PartialRun.classOf(values.get(0)), call.name, call.desc);
  }

  /** Forgets what an instruction that is not carried out could have changed. */
  private void passOver(AbstractInsnNode at, List<@Nullable Object> values)
      throws ReflectiveOperationException {
    Reach reach = new Reach(run.files, owner, at);
    boolean escapes = values.stream().anyMatch(Draft.class::isInstance);
    for (int i = 0; i < values.size(); i++) {
      if (values.get(i) instanceof Draft draft) {
        for (Field field : reach.writes) {
          run.write(draft, field, UNKNOWN);
        }
        for (Field field : reach.changes ? reach.reads : Set.<Field>of()) {
          run.forget(run.read(draft, field));
        }
      } else if ((escapes && reach.changes)
          || (at instanceof MethodInsnNode call && KnownCalls.changes(call, i))
          || (i == 0 && at.getOpcode() >= IASTORE && at.getOpcode() <= SASTORE)) {
        run.forget(values.get(i));
      }
    }
  }

  private Class<?> typeIn(AbstractInsnNode at) throws ClassNotFoundException {
    return RealSteps.load(owner, ((TypeInsnNode) at).desc);
  }

  private Field fieldIn(AbstractInsnNode at) throws NoSuchFieldException {
    Field field = ClassFiles.field(owner, (FieldInsnNode) at);
    if (field == null) {
      throw new NoSuchFieldException(((FieldInsnNode) at).name);
    }
    return field;
  }

  private @Nullable BasicValue note(@Nullable BasicValue made, List<? extends BasicValue> taken) {
    operands = taken;
    result = made == null ? null : new Held(made.getType(), UNKNOWN);
    return result;
  }

  @Override
  public @Nullable BasicValue newOperation(AbstractInsnNode at) throws AnalyzerException {
    return note(super.newOperation(at), List.of());
  }

  @Override
  public @Nullable BasicValue unaryOperation(AbstractInsnNode at, BasicValue a)
      throws AnalyzerException {
    return note(super.unaryOperation(at, a), List.of(a));
  }

  @Override
  public @Nullable BasicValue binaryOperation(AbstractInsnNode at, BasicValue a, BasicValue b)
      throws AnalyzerException {
    return note(super.binaryOperation(at, a, b), List.of(a, b));
  }

  @Override
  public @Nullable BasicValue ternaryOperation(
      AbstractInsnNode at, BasicValue a, BasicValue b, BasicValue c) {
    return note(null, List.of(a, b, c));
  }

  @Override
  public @Nullable BasicValue naryOperation(AbstractInsnNode at, List<? extends BasicValue> all)
      throws AnalyzerException {
    return note(super.naryOperation(at, all), all);
  }
}
