package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.PerClass;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Set;
import org.objectweb.asm.Type;

/** Tells whether two builds have the same code behind a class. */
public final class ReachedClasses {
  private static final PerClass<Long> DIGESTS = new PerClass<>(ReachedClasses::find);

  private ReachedClasses() {}

  /** Returns a digest of a class's file, of its parents', and of those that their code uses. */
  public static long digestFrom(Class<?> type) {
    return DIGESTS.get(type);
  }

  private static long find(Class<?> start) {
    ClassFiles files = new ClassFiles();
    Set<Class<?>> reached = new HashSet<>();
    Set<ClassFiles.Body> met = new HashSet<>();
    for (Class<?> type = start;
        type != null && !KnownCalls.covers(type);
        type = type.getSuperclass()) {
      reached.add(type);
      for (ClassFiles.Body body : files.methodsOf(type)) {
        if (!met.contains(body)) {
          try {
            Reach reach = new Reach(files, body);
            met.addAll(reach.met);
            reach.reads.forEach(field -> reached.add(field.getDeclaringClass()));
          } catch (LinkageError absent) {
            // It needs a library that this program lacks, so it never runs.
          }
        }
      }
    }
    met.forEach(body -> reached.add(body.owner()));
    reached.removeIf(KnownCalls::covers);
    return reached.stream().mapToLong(ReachedClasses::digestOfFile).sum();
  }

  private static long digestOfFile(Class<?> type) {
    try (InputStream file = type.getResourceAsStream("/" + Type.getInternalName(type) + ".class")) {
      return file == null
          ? 0
          : Digest.ofText(new String(file.readAllBytes(), StandardCharsets.ISO_8859_1));
    } catch (IOException unreadable) {
      return 0;
    }
  }
}
