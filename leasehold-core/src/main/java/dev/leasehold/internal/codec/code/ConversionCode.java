package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.code.ClassFiles.Body;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.text.SimpleDateFormat;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * An application's code that turns state into JSON or back, with all that it calls. Its digest
 * leaves out the names of the application's classes and methods, so moving them changes nothing.
 * Tables' entries hold these digests, which makes this part of a stored format.
 */
public final class ConversionCode {
  private static final int MAX_METHODS = 500;

  /** These are known by the names of their methods, so that an upgrade of one changes nothing. */
  private static final Pattern FRAMEWORKS =
      Pattern.compile("com\\.fasterxml\\.|dev\\.leasehold\\.internal\\.codec\\.json\\.");

  /** The calls of Jackson that involve no mapper. */
  private static final Pattern TOKENS_ONLY =
      Pattern.compile(
          "JsonGenerator#write(Start|End|Field|String|Number|Boolean|Null|Raw|Array|ObjectFieldS).*"
              + "|JsonParser#(get(?!Codec|Binary)|next|current|has|is|skip).*"
              + "|(Json|Std|StdScalar|Key)(Serializer|Deserializer|Converter)#<init>"
              + "|(JsonToken|JsonNode)#.*");

  private static final Pattern BY_POSITION =
      Pattern.compile("ordinal|values|getEnumConstants|getEntries|allOf|compareTo");

  private final ClassFiles files;
  private final Map<Body, Integer> entered = new HashMap<>();

  /** The classes of the objects that it is known to run on. */
  private final List<Class<?>> receivers = new ArrayList<>();

  private final Set<Class<?>> classes = new LinkedHashSet<>();
  private final Set<Field> fields = new LinkedHashSet<>();

  /** What a handler assigns as it runs is a cache or a counter, and no setting. */
  private final Set<Field> assigned = new HashSet<>();

  private long digest;
  private boolean usesMapper;
  private boolean usesPositions;
  private boolean encrypts;

  private ConversionCode(ClassFiles files) {
    this.files = files;
  }

  /** Takes a getter, a setter or a creator of a class. */
  public static ConversionCode of(ClassFiles files, Class<?> type, Executable method) {
    ConversionCode code = new ConversionCode(files);
    code.receivers.add(type);
    code.enter(files.find(type, method));
    return code;
  }

  /** Takes a serializer or the like, with the settings that it was made with. */
  public static ConversionCode ofHandler(ClassFiles files, Object handler) {
    ConversionCode code = new ConversionCode(files);
    Class<?> type = handler instanceof Class<?> named ? named : handler.getClass();
    code.receivers.add(type);
    heldBy(handler, field -> Modifier.isFinal(field.getModifiers()))
        .forEach(held -> code.receivers.add(held.getClass()));
    Stream.of(type.getDeclaredConstructors())
        .filter(constructor -> constructor.getParameterCount() == 0)
        .forEach(constructor -> code.enter(files.find(type, constructor)));
    code.assigned.clear();
    List<Method> methods = overridingMethods(type);
    methods.forEach(method -> code.enter(files.find(type, method)));
    // Otherwise it leaves the work to the class of Jackson's that it extends.
    code.usesMapper |=
        methods.stream().noneMatch(each -> each.getName().matches("(de)?serialize(Key)?|convert"));
    if (!code.encrypts) { // A cipher's key may be rotated.
      heldBy(handler, f -> Modifier.isFinal(f.getModifiers()) || !code.assigned.contains(f))
          .forEach(code::addSetting);
    }
    return code;
  }

  private static Stream<Object> heldBy(Object handler, Predicate<Field> wanted) {
    return Structure.of(handler.getClass()).compared().stream()
        .filter(wanted)
        .flatMap(field -> Stream.ofNullable(Structure.read(field, handler)));
  }

  /** Whether a class is the JDK's, Jackson's or another whose code is not read. */
  public static boolean isLibrary(Class<?> type) {
    return KnownCalls.covers(type) || FRAMEWORKS.matcher(type.getName()).lookingAt();
  }

  public String digest() {
    return "%016x".formatted(digest);
  }

  /** Whether it may hand an object to Jackson, or ask for one of the mapper's settings. */
  public boolean usesMapper() {
    return usesMapper;
  }

  /** Whether it may go by the positions of an enum's constants. */
  public boolean usesPositions() {
    return usesPositions;
  }

  /** Returns the classes that it makes, names or calls statically, and all enums, in order. */
  public Set<Class<?>> classes() {
    return classes;
  }

  public Set<Field> fields() {
    return fields;
  }

  private static List<Method> overridingMethods(Class<?> type) {
    List<Method> all = withParents(type).flatMap(c -> Stream.of(c.getDeclaredMethods())).toList();
    List<String> called =
        all.stream()
            .filter(method -> FRAMEWORKS.matcher(method.getDeclaringClass().getName()).lookingAt())
            .map(Method::getName)
            .toList();
    return all.stream()
        .filter(method -> !isLibrary(method.getDeclaringClass()) && !method.isBridge())
        .filter(method -> called.contains(method.getName()))
        .sorted(
            Comparator.comparing(Method::getName)
                .thenComparing(Method::getParameterCount)
                .thenComparing(Method::toString))
        .toList();
  }

  private static Stream<Class<?>> withParents(Class<?> type) {
    return Stream.concat(
        Stream.of(type),
        Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
            .flatMap(ConversionCode::withParents));
  }

  private void addSetting(Object setting) {
    if (setting instanceof DateTimeFormatter format) {
      add(format + " " + format.getZone());
    } else if (setting instanceof SimpleDateFormat format) {
      add(format.toPattern() + " " + format.getTimeZone().getID());
    } else if (Structure.of(setting.getClass()).kind == Structure.Kind.SCALAR) {
      add(setting.toString());
    }
  }

  private void add(String word) {
    digest = Digest.mix(digest, Digest.ofText(word));
  }

  private void enter(@Nullable Body body) {
    if (body == null || entered.size() > MAX_METHODS) {
      usesMapper = true;
      usesPositions = true;
    } else if (body.code() != null) {
      Integer earlier = entered.putIfAbsent(body, entered.size());
      if (earlier != null) {
        add("again " + earlier);
      } else {
        Instructions.walk(body.owner(), body.code(), this::add, each -> visit(body.owner(), each));
      }
    }
  }

  private void visit(Class<?> user, AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      boolean isVirtual =
          call.getOpcode() == Opcodes.INVOKEVIRTUAL || call.getOpcode() == Opcodes.INVOKEINTERFACE;
      call(ClassFiles.load(user, call.owner), call.name, call.desc, isVirtual);
    } else if (instruction instanceof InvokeDynamicInsnNode dynamic) {
      Stream.of(dynamic.bsmArgs).forEach(argument -> constant(user, argument));
    } else if (instruction instanceof LdcInsnNode load) {
      constant(user, load.cst);
    } else if (instruction instanceof FieldInsnNode access) {
      add(access.name);
      Field field = ClassFiles.field(user, access);
      if (field != null && access.getOpcode() == Opcodes.PUTFIELD) {
        assigned.add(field);
      } else if (field != null) {
        access(field);
      }
    }
  }

  private void constant(Class<?> user, Object constant) {
    if (constant instanceof Handle target && target.getTag() >= Opcodes.H_INVOKEVIRTUAL) {
      boolean isVirtual =
          target.getTag() == Opcodes.H_INVOKEVIRTUAL
              || target.getTag() == Opcodes.H_INVOKEINTERFACE;
      call(ClassFiles.load(user, target.getOwner()), target.getName(), target.getDesc(), isVirtual);
    } else if (constant instanceof Type type && type.getSort() == Type.OBJECT) {
      Stream.ofNullable(ClassFiles.load(user, type.getInternalName())).forEach(classes::add);
    } else if (constant instanceof String || constant instanceof Number) {
      // JDKs print some fractions with different digits.
      add(
          constant instanceof Double || constant instanceof Float
              ? Double.toHexString(((Number) constant).doubleValue())
              : constant.toString());
    }
  }

  private void access(Field field) {
    Class<?> owner = field.getDeclaringClass();
    fields.add(field);
    if (owner.isEnum()) {
      classes.add(owner);
    }
    if (Modifier.isStatic(field.getModifiers()) && !field.isEnumConstant() && !isLibrary(owner)) {
      enter(files.find(owner, "<clinit>", "()V"));
    }
  }

  private void call(@Nullable Class<?> owner, String name, String descriptor, boolean isVirtual) {
    if (owner == null) {
      add(name);
      return;
    }
    if (!isVirtual || owner.isEnum()) {
      classes.add(owner);
    }
    Body body = files.find(owner, name, descriptor);
    Class<?> declaring = body == null ? owner : body.owner();
    if (isLibrary(declaring) || (owner.isEnum() && name.matches("values|valueOf|getEntries"))) {
      add(isVirtual || owner.isEnum() ? name : declaring.getSimpleName() + name);
      usesPositions |= BY_POSITION.matcher(name).matches();
      encrypts |= declaring.getName().startsWith("javax.crypto.");
      usesMapper |=
          FRAMEWORKS.matcher(declaring.getName()).lookingAt()
              && !TOKENS_ONLY.matcher(declaring.getSimpleName() + "#" + name).matches();
    } else if (isVirtual) {
      targetsOf(owner).forEach(target -> enter(files.find(target, name, descriptor)));
    } else if (owner.isAnonymousClass()) {
      files.methodsOf(owner).forEach(this::enter); // It is made so that a library can call it.
    } else {
      enter(body);
    }
    if (body == null) {
      add(name);
    }
  }

  private List<Class<?>> targetsOf(Class<?> owner) {
    List<Class<?>> known = receivers.stream().filter(owner::isAssignableFrom).toList();
    if (!known.isEmpty() || !owner.isSealed()) {
      return known.isEmpty() ? List.of(owner) : known;
    }
    return Stream.concat(
            Stream.<Class<?>>of(owner).filter(type -> !Modifier.isAbstract(type.getModifiers())),
            Stream.of(owner.getPermittedSubclasses()).flatMap(each -> targetsOf(each).stream()))
        .toList();
  }
}
