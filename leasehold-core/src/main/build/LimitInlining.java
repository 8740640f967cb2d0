import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.CodeSizeEvaluator;

/**
 * A step of the build that keeps HotSpot from inlining all but the small methods of the classes in
 * a folder.
 *
 * <p>A member's methods all become hot at the same time, so the optimizing compiler copies most of
 * the engine into each of a dozen callers, which takes it longer than all of a first minute's calls.
 * A library cannot set the JVM's options, but no method over 325 bytes is inlined. So unreachable
 * bytes are added after the end of each middling one. journal/speed/compilation.md has the figures.
 */
public final class LimitInlining {
  /** Methods up to this size are left alone. */
  private static final int SMALL_BYTES = 35;

  /** The default of -XX:FreqInlineSize. */
  private static final int MOST_INLINED_BYTES = 325;

  private LimitInlining() {}

  public static void main(String[] args) throws IOException {
    try (Stream<Path> files = Files.walk(Path.of(args[0]))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
        byte[] before = Files.readAllBytes(file);
        byte[] after = pad(before);
        // An untouched file keeps the modules that depend on it from being compiled again.
        if (after.length > before.length) {
          Files.write(file, after);
        }
      }
    }
  }

  private static byte[] pad(byte[] classFile) {
    ClassReader reader = new ClassReader(classFile);
    // These two are called for each field of each message.
    int smallBytes = reader.getClassName().matches(".*/wire/(Wire|OutlinedBuffer)") ? 0 : SMALL_BYTES;
    ClassWriter writer = new ClassWriter(0);
    reader.accept(
        new ClassVisitor(Opcodes.ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] exceptions) {
            MethodVisitor next = super.visitMethod(access, name, descriptor, signature, exceptions);
            // An object can be kept off the heap only if its constructor is inlined.
            return name.startsWith("<") ? next : new Padding(next, smallBytes);
          }
        },
        0);
    return writer.toByteArray();
  }

  private static final class Padding extends CodeSizeEvaluator {
    private final int smallBytes;

    Padding(MethodVisitor next, int smallBytes) {
      super(Opcodes.ASM9, next);
      this.smallBytes = smallBytes;
    }

    @Override
    public void visitMaxs(int maxStack, int maxLocals) {
      if (getMinSize() > smallBytes && getMinSize() <= MOST_INLINED_BYTES) {
        // The verifier wants a frame and an end even for code that nothing leads to.
        visitFrame(Opcodes.F_FULL, 0, null, 1, new Object[] {"java/lang/Throwable"});
        while (getMinSize() < MOST_INLINED_BYTES) {
          visitInsn(Opcodes.NOP);
        }
        visitInsn(Opcodes.ATHROW);
      }
      super.visitMaxs(Math.max(1, maxStack), maxLocals);
    }
  }
}
