package dev.leasehold.sim.world;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Loads the project's classes anew, with a call of {@link Mishaps#allocating} wherever the library
 * allocates: at each {@code new}, lambda and string concatenation, and where a collection or a
 * buffer may grow.
 */
public final class AllocationLoader extends ClassLoader {
  private static final String PROJECT = "dev.leasehold.";
  private static final String LIBRARY = "dev.leasehold.internal.";

  /** These cache things for the life of the JVM, so a seed would not replay in them. */
  private static final List<String> SPARED = List.of(LIBRARY + "codec.", LIBRARY + "value.");

  private static final Set<String> GROWING =
      Set.of("add", "addFirst", "addLast", "put", "computeIfAbsent", "writeBytes");

  public AllocationLoader() {
    super(AllocationLoader.class.getClassLoader());
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith(PROJECT)) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      boolean allocations = name.startsWith(LIBRARY) && SPARED.stream().noneMatch(name::startsWith);
      byte[] bytes =
          instrument(in.readAllBytes(), allocations, !name.startsWith(PROJECT + "sim.world."));
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private static byte[] instrument(byte[] original, boolean allocations, boolean initializer) {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    new ClassReader(original)
        .accept(
            new ClassVisitor(Opcodes.ASM9, writer) {
              @Override
              public MethodVisitor visitMethod(
                  int access, String name, String descriptor, String signature, String[] thrown) {
                MethodVisitor next = super.visitMethod(access, name, descriptor, signature, thrown);
                if (name.equals("<clinit>")) {
                  return initializer ? new MarkInitializer(next) : next;
                }
                return allocations ? new MarkAllocations(next) : next;
              }
            },
            0);
    return writer.toByteArray();
  }

  private static void callMishaps(MethodVisitor code, String method, String descriptor) {
    code.visitMethodInsn(
        Opcodes.INVOKESTATIC, Type.getInternalName(Mishaps.class), method, descriptor, false);
  }

  private static final class MarkAllocations extends MethodVisitor {
    MarkAllocations(MethodVisitor next) {
      super(Opcodes.ASM9, next);
    }

    /** The call comes after {@code new}, since stack maps name that instruction by its offset. */
    @Override
    public void visitTypeInsn(int opcode, String type) {
      super.visitTypeInsn(opcode, type);
      markIf(opcode == Opcodes.NEW || opcode == Opcodes.ANEWARRAY);
    }

    @Override
    public void visitIntInsn(int opcode, int operand) {
      markIf(opcode == Opcodes.NEWARRAY);
      super.visitIntInsn(opcode, operand);
    }

    /**
     * A record's {@code equals} is linked this way too, and a lambda with no captures is shared.
     */
    @Override
    public void visitInvokeDynamicInsn(
        String name, String descriptor, Handle link, Object... rest) {
      markIf(!link.getOwner().endsWith("ObjectMethods") && !descriptor.startsWith("()"));
      super.visitInvokeDynamicInsn(name, descriptor, link, rest);
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String name, String descriptor, boolean isInterface) {
      markIf(GROWING.contains(name) && !owner.startsWith("dev/") && !owner.contains("/atomic/"));
      super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
    }

    private void markIf(boolean allocates) {
      if (allocates) {
        callMishaps(mv, "allocating", "()V");
      }
    }
  }

  private static final class MarkInitializer extends MethodVisitor {
    MarkInitializer(MethodVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public void visitCode() {
      super.visitCode();
      mark(Opcodes.ICONST_1);
    }

    @Override
    public void visitInsn(int opcode) {
      if (opcode == Opcodes.RETURN) {
        mark(Opcodes.ICONST_M1);
      }
      super.visitInsn(opcode);
    }

    private void mark(int pushChange) {
      super.visitInsn(pushChange);
      callMishaps(mv, "initializing", "(I)V");
    }
  }
}
