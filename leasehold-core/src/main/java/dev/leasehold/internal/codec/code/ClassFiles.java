package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/** Reads class files with ASM, and keeps them while one type is described. For one thread. */
public final class ClassFiles {
  /** A method, and the class that declares it. It has no body if that is a known library's. */
  record Body(Class<?> owner, @Nullable MethodNode code) {}

  private static final int VERSION_OFFSET = 4;

  private final Map<Class<?>, Optional<ClassNode>> read = new HashMap<>();
  private final Map<List<Object>, Optional<Flow>> flows = new HashMap<>();

  /** Whether a static final field is judged by the object in it, and not only by its type. */
  boolean seesConstants;

  /** Whether {@link ConversionCode} must do without an enum's objects. */
  boolean initialisesNothing;

  /** Returns one with which taking a method's digest runs none of the application's code. */
  public static ClassFiles initialisingNothing() {
    ClassFiles files = new ClassFiles();
    files.initialisesNothing = true;
    return files;
  }

  /** Returns one that looks at the objects in static final fields, and so initialises classes. */
  public static ClassFiles seeingConstants() {
    ClassFiles files = new ClassFiles();
    files.seesConstants = true;
    return files;
  }

  /** Returns what a method or a constructor does to an object of exactly this class. */
  public Flow flowOf(Class<?> self, Executable code) {
    return flowOf(self, find(code instanceof Method ? self : code.getDeclaringClass(), code));
  }

  Flow flowOf(Class<?> self, @Nullable Body body) {
    if (body == null || body.code == null) {
      return Flow.unseen(self);
    }
    List<Object> key = List.of(self, body);
    Optional<Flow> known = flows.putIfAbsent(key, Optional.empty());
    if (known != null) {
      return known.orElseGet(() -> Flow.unseen(self));
    }
    Flow flow;
    try {
      flow = new FlowGraph(this, self, body.owner, body.code).flow();
    } catch (AnalyzerException notUnderstood) {
      flow = Flow.unseen(self);
    }
    flows.put(key, Optional.of(flow));
    return flow;
  }

  /** Whether a method is being followed at the moment, so that a call of it is a recursion. */
  boolean isUnderWay(Class<?> self, Body body) {
    return Optional.empty().equals(flows.get(List.of(self, body)));
  }

  /** Whether a method, or any that it calls, may take something from outside its arguments. */
  public boolean reachesOutside(Executable code) {
    return new Reach(this, find(code.getDeclaringClass(), code)).outside != null;
  }

  /** Returns the fields that a method may assign after their objects have been constructed. */
  Set<Field> assignedLaterBy(Executable code) {
    return new Reach(this, find(code.getDeclaringClass(), code)).writes;
  }

  /**
   * Returns the fields, of whichever objects, that a method may assign.
   *
   * @param orFill also those of the objects that it makes, and those whose contents it may change
   */
  public Set<Field> touchedBy(Executable code, boolean orFill) {
    Reach reach = new Reach(this, find(code.getDeclaringClass(), code));
    Set<Field> fields = new HashSet<>(reach.writes);
    Set<Class<?>> read =
        reach.reads.stream().map(Field::getDeclaringClass).collect(Collectors.toSet());
    // Code that both reads and makes objects of a class may be rebuilding them.
    reach.constructs.stream()
        .filter(field -> read.contains(field.getDeclaringClass()))
        .forEach(fields::add);
    if (orFill) {
      fields.addAll(reach.constructs);
      reach.reads.stream()
          .filter(
              field -> reach.changes && Structure.of(field.getType()).kind != Structure.Kind.SCALAR)
          .forEach(fields::add);
    }
    return fields;
  }

  /** Returns a digest of the instructions of some methods, and of all that they call. */
  public long digestOf(Set<Executable> methods) {
    long sum = 0;
    for (Body body : reachedBy(methods)) {
      ClassWriter alone = new ClassWriter(0);
      alone.visit(Opcodes.V11, 0, Type.getInternalName(body.owner), null, null, null);
      Objects.requireNonNull(body.code).accept(alone);
      sum += Digest.ofText(new String(alone.toByteArray(), StandardCharsets.ISO_8859_1));
    }
    return sum;
  }

  /** Whether some methods, and all that they call, only {@linkplain Copying copy} a field. */
  public boolean onlyCopy(Set<Executable> methods, Field field) {
    try {
      return new Copying(field, reachedBy(methods)).isAll();
    } catch (AnalyzerException notUnderstood) {
      return false;
    }
  }

  private Set<Body> reachedBy(Set<Executable> methods) {
    Set<Body> bodies = new HashSet<>();
    methods.forEach(
        code -> bodies.addAll(new Reach(this, find(code.getDeclaringClass(), code)).met));
    return bodies;
  }

  /** False for a class that was made at run time, and in a native image. */
  public boolean canRead(Class<?> type) {
    return node(type) != null;
  }

  /**
   * A library's class that is itself stored, such as Kotlin's {@code Pair}, is read like any other.
   */
  @Nullable Body find(Class<?> type, Executable code) {
    return code instanceof Method method
        ? find(type, code.getName(), Type.getMethodDescriptor(method), Structure::isOfJdk)
        : find(
            type,
            "<init>",
            Type.getConstructorDescriptor((Constructor<?>) code),
            Structure::isOfJdk);
  }

  /** Resolves a call on an object of exactly this class. Returns null if its code is not found. */
  @Nullable Body find(Class<?> type, String name, String descriptor) {
    return find(type, name, descriptor, KnownCalls::covers);
  }

  private @Nullable Body find(
      Class<?> type, String name, String descriptor, Predicate<Class<?>> isKnown) {
    List<Class<?>> places = new ArrayList<>();
    Class<?> library = type;
    for (; library != null && !isKnown.test(library); library = library.getSuperclass()) {
      places.add(library);
    }
    for (int i = 0; i < places.size(); i++) {
      Class<?> place = places.get(i);
      ClassNode node = node(place);
      if (node == null) {
        return null;
      }
      for (MethodNode method : node.methods) {
        if (method.name.equals(name) && method.desc.equals(descriptor)) {
          return method.instructions.size() == 0 ? null : new Body(place, method);
        }
      }
      Stream.of(place.getInterfaces()).filter(each -> !isKnown.test(each)).forEach(places::add);
    }
    return new Body(library == null ? Object.class : library, null);
  }

  List<Body> methodsOf(Class<?> type) {
    ClassNode node = node(type);
    return node == null ? List.of() : node.methods.stream().map(m -> new Body(type, m)).toList();
  }

  /** Returns the class that some code names, or null if it is not on the class path. */
  static @Nullable Class<?> load(Class<?> user, String internalName) {
    try {
      return RealSteps.load(user, internalName);
    } catch (ClassNotFoundException | LinkageError absent) {
      return null;
    }
  }

  static @Nullable Field field(Class<?> user, FieldInsnNode access) {
    return declared(load(user, access.owner), access.name);
  }

  private static @Nullable Field declared(@Nullable Class<?> type, String name) {
    if (type == null) {
      return null;
    }
    for (Field field : type.getDeclaredFields()) {
      if (field.getName().equals(name)) {
        return field;
      }
    }
    for (Class<?> parent : type.getInterfaces()) {
      Field constant = declared(parent, name);
      if (constant != null) {
        return constant;
      }
    }
    return declared(type.getSuperclass(), name);
  }

  private @Nullable ClassNode node(Class<?> type) {
    return read.computeIfAbsent(type, ClassFiles::parse).orElse(null);
  }

  private static Optional<ClassNode> parse(Class<?> type) {
    // A module never hides its class files, whether or not it opens their package.
    try (InputStream file = type.getResourceAsStream("/" + Type.getInternalName(type) + ".class")) {
      if (file == null) {
        return Optional.empty();
      }
      byte[] bytes = file.readAllBytes();
      // ASM rejects the number of any JDK that is newer than itself. Later ones have added only
      // attributes, which it skips. It would still reject a new instruction or kind of constant.
      ByteBuffer.wrap(bytes).putInt(VERSION_OFFSET, Opcodes.V11);
      ClassNode node = new ClassNode();
      new ClassReader(bytes).accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
      return Optional.of(node);
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException unreadable) {
      return Optional.empty();
    }
  }
}
