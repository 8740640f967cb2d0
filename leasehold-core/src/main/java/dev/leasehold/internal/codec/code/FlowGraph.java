package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.Structure;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/**
 * Works out one method's {@link Flow}. Each instruction depends on its operands, on the conditions
 * under which it runs, and on whatever changes its result later. Their order is not looked at, so
 * the graph may show a dependence that no run has.
 */
final class FlowGraph {
  private final ClassFiles files;
  private final Class<?> self;
  private final Class<?> owner;
  private final MethodNode method;
  private final AbstractInsnNode[] code;
  private final Operands operands = new Operands();

  /** How many parameters stand for the object itself. */
  private final int receivers;

  /** From an instruction to the instructions and the inputs that it depends on. */
  private final Map<Object, Set<Object>> edges = new HashMap<>();

  private final Map<Field, Set<Object>> writers = new HashMap<>();
  private final Map<Field, Set<Object>> assigned = new HashMap<>();
  private final List<AbstractInsnNode> returns = new ArrayList<>();
  private boolean branches;
  private boolean onlyAssigns = true;
  private boolean onlyLooks = true;

  FlowGraph(ClassFiles files, Class<?> self, Class<?> owner, MethodNode method)
      throws AnalyzerException {
    this.files = files;
    this.self = self;
    this.owner = owner;
    this.method = method;
    code = method.instructions.toArray();
    receivers = Modifier.isStatic(method.access) ? 0 : 1;
    new Analyzer<>(operands).analyze(Type.getInternalName(owner), method);
  }

  Flow flow() {
    for (int i = receivers; i < operands.parameters.size(); i++) {
      edgesOf(operands.parameters.get(i)).add(i - receivers);
    }
    for (AbstractInsnNode instruction : code) {
      visit(instruction);
    }
    Set<Object> returned = new HashSet<>();
    returns.forEach(each -> returned.addAll(originsOf(operand(each, 0), 0)));
    Map<Field, Set<Object>> writes = new HashMap<>();
    writers.forEach((field, nodes) -> writes.put(field, inputsOf(nodes)));
    return new Flow(
        inputsOf(returns), returned, writes, assigned, made(), branches, onlyLooks, onlyAssigns);
  }

  private List<Flow.Made> made() {
    List<Flow.Made> made = new ArrayList<>();
    for (AbstractInsnNode instruction : code) {
      if (instruction instanceof MethodInsnNode call && call.name.equals("<init>")) {
        made.add(
            new Flow.Made(
                call.owner,
                call.desc,
                operands.of(call).stream()
                    .skip(1)
                    .map(each -> isSelf(each) ? Set.<Object>of(Flow.Origin.SELF) : inputsOf(each))
                    .toList()));
      }
    }
    return made;
  }

  private void visit(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    Flow own = ownCall(instruction);
    if (own != null) {
      inline(instruction, own);
      return;
    }
    Flow.FieldOf part = fieldOfParameter(instruction);
    if (part != null) {
      edgesOf(instruction).add(part);
    } else {
      operands.of(instruction).forEach(edgesOf(instruction)::addAll);
    }
    Field field = ownField(instruction);
    if (field != null && (opcode == Opcodes.PUTFIELD || opcode == Opcodes.PUTSTATIC)) {
      Set<Object> origins = originsOf(operand(instruction, receivers), 0);
      add(writers, field, Set.of(instruction));
      add(assigned, field, origins);
      onlyAssigns &= origins.stream().allMatch(Integer.class::isInstance);
      return;
    }
    onlyAssigns &= isIdle(instruction);
    onlyLooks &= onlyLooks(instruction);
    if (field != null) {
      edgesOf(instruction).add(field);
    } else if (opcode >= Opcodes.IRETURN && opcode <= Opcodes.ARETURN) {
      returns.add(instruction);
    } else if (opcode == Opcodes.PUTFIELD
        || (opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE)) {
      change(operand(instruction, 0), instruction);
    } else if (instruction instanceof FieldInsnNode
        || instruction instanceof MethodInsnNode
        || instruction instanceof InvokeDynamicInsnNode) {
      leave(instruction);
    } else if (opcode != Opcodes.GOTO && !targetsOf(instruction).isEmpty()) {
      branches |= opcode != Opcodes.IFNULL && opcode != Opcodes.IFNONNULL;
      govern(instruction);
    }
  }

  private static boolean onlyLooks(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return KnownCalls.onlyLooks(call);
    }
    if (instruction instanceof InvokeDynamicInsnNode call) {
      return call.name.startsWith("makeConcat");
    }
    int opcode = instruction.getOpcode();
    return opcode != Opcodes.PUTFIELD && (opcode < Opcodes.IASTORE || opcode > Opcodes.SASTORE);
  }

  private static boolean isIdle(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return instruction instanceof MethodInsnNode call
        ? KnownCalls.checksNull(call)
            || (call.name.equals("<init>") && call.owner.matches("java/lang/(Object|Record)"))
        : opcode <= Opcodes.ALOAD // These are the labels, the constants and the loads.
            || opcode == Opcodes.POP
            || opcode == Opcodes.CHECKCAST
            || opcode == Opcodes.ARETURN
            || opcode == Opcodes.RETURN;
  }

  /** Takes in what another method of the same object does with the arguments of this call. */
  private void inline(AbstractInsnNode call, Flow callee) {
    onlyAssigns &= callee.onlyAssigns();
    onlyLooks &= callee.onlyLooks();
    branches |= callee.branches();
    edgesOf(call).addAll(passed(call, callee.result()));
    callee
        .writes()
        .forEach(
            (field, inputs) -> {
              add(writers, field, passed(call, inputs));
              // The instruction that loads the object runs under the conditions of the call.
              add(writers, field, operand(call, 0));
            });
    callee.assigned().forEach((field, from) -> add(assigned, field, originsIn(call, from, 0)));
    changeArguments(call, new Reach(files, owner, call), 1);
  }

  private Set<Object> passed(AbstractInsnNode call, Set<Object> inputs) {
    Set<Object> nodes = new HashSet<>();
    for (Object each : inputs) {
      Object input = each instanceof Flow.FieldOf part ? part.parameter() : each;
      nodes.addAll(input instanceof Integer number ? operand(call, number + 1) : Set.of(input));
    }
    return nodes;
  }

  /** Takes a call on another object, a lambda, or a field that is not the object's. */
  private void leave(AbstractInsnNode instruction) {
    Reach reach = new Reach(files, owner, instruction);
    if (reach.outside != null) {
      edgesOf(instruction).add(new Flow.Outside(reach.outside));
    }
    if (operands.of(instruction).stream().anyMatch(this::isSelf)) {
      reach.reads.stream().filter(this::isOwn).forEach(edgesOf(instruction)::add);
      Stream.concat(
              reach.writes.stream(),
              reach.reads.stream().filter(read -> reach.changes && canChange(read.getType())))
          .filter(this::isOwn)
          .forEach(field -> add(writers, field, Set.of(instruction)));
    }
    for (Set<AbstractInsnNode> argument : operands.of(instruction)) {
      // Whoever is given a lambda may call it with anything else that it has.
      makersOf(argument).stream()
          .filter(InvokeDynamicInsnNode.class::isInstance)
          .forEach(lambda -> edgesOf(lambda).add(instruction));
    }
    if (!(instruction instanceof FieldInsnNode)) {
      changeArguments(instruction, reach, 0);
    }
  }

  private void changeArguments(AbstractInsnNode instruction, Reach reach, int first) {
    MethodInsnNode call = instruction instanceof MethodInsnNode plain ? plain : null;
    Class<?> target = call == null ? null : ClassFiles.load(owner, call.owner);
    Type[] declared =
        Type.getArgumentTypes(
            call != null ? call.desc : ((InvokeDynamicInsnNode) instruction).desc);
    List<Set<AbstractInsnNode>> arguments = operands.of(instruction);
    AbstractInsnNode effect = new InsnNode(Opcodes.NOP);
    edgesOf(effect).add(instruction);
    arguments.forEach(edgesOf(effect)::addAll);
    if (reach.outside != null) {
      edgesOf(effect).add(new Flow.Outside(reach.outside));
    }
    for (int i = first; i < arguments.size(); i++) {
      int index = i - (arguments.size() - declared.length);
      boolean changed =
          (call != null && target != null && KnownCalls.covers(target))
              ? KnownCalls.changes(call, i)
              : reach.changes || (index < 0 && call != null && call.name.equals("<init>"));
      if (changed && (index < 0 ? isMadeOrCanChange(call, target) : canChange(declared[index]))) {
        change(arguments.get(i), effect);
      }
    }
  }

  private static boolean isMadeOrCanChange(@Nullable MethodInsnNode call, @Nullable Class<?> type) {
    return (call != null && call.name.equals("<init>")) || canChange(type);
  }

  private boolean canChange(Type type) {
    return type.getSort() >= Type.ARRAY
        && canChange(ClassFiles.load(owner, type.getInternalName()));
  }

  private static boolean canChange(@Nullable Class<?> type) {
    return type == null || Structure.of(type).kind != Structure.Kind.SCALAR;
  }

  /** A change of an object is also one of whatever that object was taken from. */
  private void change(Set<AbstractInsnNode> value, AbstractInsnNode cause) {
    for (AbstractInsnNode maker : makersOf(value)) {
      if (isSelf(Set.of(maker)) || !edgesOf(maker).add(cause)) {
        continue;
      }
      for (Object origin : originsOf(Set.of(maker), 0)) {
        if (origin instanceof Field field && maker.getOpcode() != Opcodes.NEW) {
          add(writers, field, Set.of(cause));
        }
      }
      if (maker instanceof FieldInsnNode
          || maker.getOpcode() == Opcodes.AALOAD
          || (maker instanceof MethodInsnNode && maker.getOpcode() != Opcodes.INVOKESTATIC)) {
        change(operand(maker, 0), cause);
      }
    }
  }

  /** Makes all instructions depend on a condition, up to where its branches have met again. */
  private void govern(AbstractInsnNode condition) {
    int from = method.instructions.indexOf(condition);
    int to = from + 1;
    for (int i = from; i < to; i++) {
      int opcode = code[i].getOpcode();
      to = opcode >= Opcodes.IRETURN && opcode <= Opcodes.RETURN ? code.length : to;
      int first = from;
      for (LabelNode label : targetsOf(code[i])) {
        to = Math.max(to, method.instructions.indexOf(label));
        first = Math.min(first, method.instructions.indexOf(label));
      }
      if (first < from) {
        from = first;
        i = first;
      }
    }
    for (int i = from; i < to; i++) {
      edgesOf(code[i]).add(condition);
    }
  }

  static List<LabelNode> targetsOf(AbstractInsnNode instruction) {
    if (instruction instanceof TableSwitchInsnNode table) {
      return Stream.concat(table.labels.stream(), Stream.of(table.dflt)).toList();
    }
    if (instruction instanceof LookupSwitchInsnNode lookup) {
      return Stream.concat(lookup.labels.stream(), Stream.of(lookup.dflt)).toList();
    }
    return instruction instanceof JumpInsnNode jump ? List.of(jump.label) : List.of();
  }

  /** Returns the instructions that may have made a value, however it has been passed on since. */
  private Set<AbstractInsnNode> makersOf(Set<AbstractInsnNode> value) {
    Set<AbstractInsnNode> makers = new HashSet<>();
    Set<AbstractInsnNode> met = new HashSet<>(value);
    for (Deque<AbstractInsnNode> left = new ArrayDeque<>(value); !left.isEmpty(); ) {
      AbstractInsnNode next = left.remove();
      if (next instanceof VarInsnNode
          || next.getOpcode() == Opcodes.CHECKCAST
          || (next instanceof MethodInsnNode call && KnownCalls.checksNull(call))) {
        operand(next, 0).stream().filter(met::add).forEach(left::add);
      } else {
        makers.add(next);
      }
    }
    return makers;
  }

  /** The depth counts copies of copies, which a loop could make without end. */
  private Set<Object> originsOf(Set<AbstractInsnNode> value, int depth) {
    Set<Object> origins = new HashSet<>();
    for (AbstractInsnNode maker : makersOf(value)) {
      int parameter = operands.parameters.indexOf(maker) - receivers;
      Field field = ownField(maker);
      Flow own = depth > 4 ? null : ownCall(maker);
      Set<AbstractInsnNode> copied = depth > 4 ? Set.of() : copiedBy(maker);
      if (parameter >= 0 || field != null) {
        origins.add(field != null ? field : parameter);
      } else if (own != null) {
        origins.addAll(originsIn(maker, own.returned(), depth + 1));
      } else if (!copied.isEmpty()) {
        boolean frozen =
            maker instanceof MethodInsnNode call && call.name.matches("copyOf|unmodifiable.*");
        // A copy of what cannot be modified may well be.
        originsOf(copied, depth + 1)
            .forEach(
                each ->
                    origins.add(
                        (each == Flow.Origin.UNMODIFIABLE && !frozen) ? Flow.Origin.OTHER : each));
      } else if (maker instanceof MethodInsnNode call && KnownCalls.makesUnmodifiable(call)) {
        origins.add(Flow.Origin.UNMODIFIABLE);
      } else {
        origins.add(
            maker.getOpcode() == Opcodes.ACONST_NULL ? Flow.Origin.NULL : Flow.Origin.OTHER);
      }
    }
    return origins;
  }

  private Set<Object> originsIn(AbstractInsnNode call, Set<Object> ofCallee, int depth) {
    Set<Object> origins = new HashSet<>();
    for (Object each : ofCallee) {
      origins.addAll(
          each instanceof Integer number
              ? originsOf(operand(call, number + 1), depth)
              : Set.of(each));
    }
    return origins;
  }

  private Set<AbstractInsnNode> copiedBy(AbstractInsnNode maker) {
    if (maker instanceof MethodInsnNode call) {
      return KnownCalls.copies(call) ? operand(call, 0) : Set.of();
    }
    for (int i = 0; maker.getOpcode() == Opcodes.NEW && i < code.length; i++) {
      if (code[i] instanceof MethodInsnNode call
          && call.name.equals("<init>")
          && operand(call, 0).contains(maker)
          && KnownCalls.copies(call)) {
        return operand(call, 1);
      }
    }
    return Set.of();
  }

  /** Returns the flow of a method that an instruction calls on the object itself, or null. */
  private @Nullable Flow ownCall(AbstractInsnNode instruction) {
    if (!(instruction instanceof MethodInsnNode call)
        || call.getOpcode() == Opcodes.INVOKESTATIC
        || !isSelf(operand(call, 0))) {
      return null;
    }
    Class<?> named = ClassFiles.load(owner, call.owner);
    ClassFiles.Body body = named == null ? null : files.find(named, call.name, call.desc);
    MethodNode found = body == null ? null : body.code();
    if (call.getOpcode() != Opcodes.INVOKESPECIAL
        && (found == null || !Modifier.isPrivate(found.access))) {
      body = files.find(self, call.name, call.desc);
    }
    return body == null || body.code() == null || files.isUnderWay(self, body)
        ? null
        : files.flowOf(self, body);
  }

  /** Returns the object's field that an instruction uses. A class's initialiser has static ones. */
  private @Nullable Field ownField(AbstractInsnNode instruction) {
    if (!(instruction instanceof FieldInsnNode access)) {
      return null;
    }
    boolean own =
        access.getOpcode() >= Opcodes.GETFIELD
            ? isSelf(operand(access, 0))
            : method.name.equals("<clinit>") && access.owner.equals(Type.getInternalName(owner));
    return own ? ClassFiles.field(owner, access) : null;
  }

  private Flow.@Nullable FieldOf fieldOfParameter(AbstractInsnNode instruction) {
    if (instruction.getOpcode() != Opcodes.GETFIELD) {
      return null;
    }
    List<AbstractInsnNode> makers = List.copyOf(makersOf(operand(instruction, 0)));
    int parameter =
        makers.size() == 1 ? operands.parameters.indexOf(makers.get(0)) - receivers : -1;
    Field field =
        parameter < 0 || !onlyLooks ? null : ClassFiles.field(owner, (FieldInsnNode) instruction);
    return field == null ? null : new Flow.FieldOf(parameter, field);
  }

  private boolean isOwn(Field field) {
    return !Modifier.isStatic(field.getModifiers())
        && field.getDeclaringClass().isAssignableFrom(self);
  }

  private boolean isSelf(Set<AbstractInsnNode> value) {
    return receivers == 1 && makersOf(value).equals(Set.of(operands.parameters.get(0)));
  }

  /** Code that no path reaches has no operands. */
  private Set<AbstractInsnNode> operand(AbstractInsnNode instruction, int index) {
    List<Set<AbstractInsnNode>> all = operands.of(instruction);
    return index < all.size() ? all.get(index) : Set.of();
  }

  private Set<Object> inputsOf(Collection<?> nodes) {
    Set<Object> inputs = Flow.reachable(nodes, edges);
    inputs.removeIf(AbstractInsnNode.class::isInstance);
    return inputs;
  }

  private Set<Object> edgesOf(AbstractInsnNode instruction) {
    return edges.computeIfAbsent(instruction, unused -> new HashSet<>());
  }

  private static void add(Map<Field, Set<Object>> to, Field field, Set<?> more) {
    to.computeIfAbsent(field, unused -> new HashSet<>()).addAll(more);
  }
}
