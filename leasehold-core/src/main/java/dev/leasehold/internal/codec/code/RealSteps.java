package dev.leasehold.internal.codec.code;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.StringConcatException;
import java.lang.invoke.StringConcatFactory;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationTargetException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MultiANewArrayInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Carries out one instruction whose operands are all known, with the rights of its class. */
final class RealSteps {
  /** By their numbers in {@code NEWARRAY}, from {@code T_BOOLEAN} on. */
  private static final List<Class<?>> ELEMENTS =
      List.of(
          boolean.class,
          char.class,
          float.class,
          double.class,
          byte.class,
          short.class,
          int.class,
          long.class);

  private RealSteps() {}

  static Class<?> load(Class<?> user, String internalName) throws ClassNotFoundException {
    return Class.forName(internalName.replace('/', '.'), false, user.getClassLoader());
  }

  /** Throws {@link InvocationTargetException} with whatever the instruction throws. */
  static @Nullable Object take(Class<?> owner, AbstractInsnNode at, List<@Nullable Object> values)
      throws ReflectiveOperationException {
    if (at instanceof LdcInsnNode constant) {
      return constant.cst instanceof Type type ? load(owner, type.getInternalName()) : constant.cst;
    }
    MethodHandle handle = handleOf(owner, at, values);
    try {
      return handle == null
          ? Arithmetic.resultOf(at, values)
          : Arithmetic.widened(
              handle.asFixedArity().invokeWithArguments(narrowed(values, handle)),
              handle.type().returnType());
    } catch (VirtualMachineError e) {
      throw e;
    } catch (Throwable thrown) {
      throw new InvocationTargetException(thrown);
    }
  }

  private static @Nullable Object[] narrowed(List<@Nullable Object> values, MethodHandle taker) {
    @Nullable Object[] all = values.toArray();
    for (int i = 0; i < all.length; i++) {
      all[i] = Arithmetic.narrowed(all[i], taker.type().parameterType(i));
    }
    return all;
  }

  private static @Nullable MethodHandle handleOf(
      Class<?> owner, AbstractInsnNode at, List<@Nullable Object> values)
      throws ReflectiveOperationException {
    int opcode = at.getOpcode();
    if (at instanceof MethodInsnNode call) {
      return method(owner, call);
    } else if (at instanceof InvokeDynamicInsnNode call) {
      return dynamic(owner, call, values);
    } else if (at instanceof FieldInsnNode field) {
      return lookup(owner)
          .findStaticGetter(
              load(owner, field.owner), field.name, typeOf(owner, "()" + field.desc).returnType());
    } else if (at instanceof TypeInsnNode array) {
      return MethodHandles.arrayConstructor(load(owner, array.desc).arrayType());
    } else if (at instanceof MultiANewArrayInsnNode array) {
      MethodHandle making =
          MethodHandles.lookup()
              .unreflect(Array.class.getMethod("newInstance", Class.class, int[].class));
      return making
          .bindTo(typeOf(owner, "()" + array.desc.substring(array.dims)).returnType())
          .asCollector(int[].class, array.dims);
    } else if (opcode == Opcodes.NEWARRAY) {
      return MethodHandles.arrayConstructor(
          ELEMENTS.get(((IntInsnNode) at).operand - Opcodes.T_BOOLEAN).arrayType());
    } else if (opcode == Opcodes.ARRAYLENGTH) {
      return MethodHandles.arrayLength(PartialRun.classOf(values.get(0)));
    } else if (opcode >= Opcodes.IALOAD && opcode <= Opcodes.SALOAD) {
      return MethodHandles.arrayElementGetter(PartialRun.classOf(values.get(0)));
    } else if (opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE) {
      return MethodHandles.arrayElementSetter(PartialRun.classOf(values.get(0)));
    }
    return null;
  }

  private static MethodHandle method(Class<?> owner, MethodInsnNode call)
      throws ReflectiveOperationException {
    MethodHandles.Lookup lookup = lookup(owner);
    Class<?> named = load(owner, call.owner);
    MethodType type = typeOf(owner, call.desc);
    if (call.name.equals("<init>")) {
      return lookup.findConstructor(named, type);
    }
    return switch (call.getOpcode()) {
      case Opcodes.INVOKESTATIC -> lookup.findStatic(named, call.name, type);
      case Opcodes.INVOKESPECIAL -> lookup.findSpecial(named, call.name, type, owner);
      default -> lookup.findVirtual(named, call.name, type);
    };
  }

  /** Compilers use these for joined texts and for lambdas. */
  private static MethodHandle dynamic(
      Class<?> owner, InvokeDynamicInsnNode call, List<@Nullable Object> values)
      throws ReflectiveOperationException {
    MethodType type = typeOf(owner, call.desc);
    try {
      if (call.name.equals("makeConcatWithConstants")) {
        return StringConcatFactory.makeConcatWithConstants(
                MethodHandles.lookup(),
                call.name,
                type.erase(),
                (String) call.bsmArgs[0],
                Arrays.copyOfRange(call.bsmArgs, 1, call.bsmArgs.length))
            .getTarget();
      }
      if (call.bsm.getOwner().endsWith("/LambdaMetafactory")
          && call.bsmArgs[1] instanceof Handle to) {
        int opcode =
            to.getTag() == Opcodes.H_INVOKESTATIC ? Opcodes.INVOKESTATIC : Opcodes.INVOKEVIRTUAL;
        MethodHandle body =
            method(owner, new MethodInsnNode(opcode, to.getOwner(), to.getName(), to.getDesc()));
        Object lambda =
            MethodHandleProxies.asInterfaceInstance(
                type.returnType(), MethodHandles.insertArguments(body, 0, narrowed(values, body)));
        return MethodHandles.dropArguments(
            MethodHandles.constant(Object.class, lambda), 0, type.parameterList());
      }
    } catch (StringConcatException | IllegalArgumentException cannotBeLinked) {
      throw new ReflectiveOperationException(cannotBeLinked);
    }
    throw new NoSuchMethodException(call.bsm.getName());
  }

  private static MethodType typeOf(Class<?> owner, String descriptor) {
    return MethodType.fromMethodDescriptorString(descriptor, owner.getClassLoader());
  }

  private static MethodHandles.Lookup lookup(Class<?> owner) throws IllegalAccessException {
    RealSteps.class.getModule().addReads(owner.getModule());
    return MethodHandles.privateLookupIn(owner, MethodHandles.lookup());
  }
}
