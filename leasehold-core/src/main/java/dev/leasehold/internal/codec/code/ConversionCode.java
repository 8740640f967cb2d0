package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.PerClass;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.code.ClassFiles.Body;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  /** A call whose code depends on the class of its object. */
  private record VirtualCall(Class<?> owner, String name, String descriptor) {}

  /** Deeper calls are followed afterwards, to spare the stack. */
  private static final int MAX_DEPTH = 50;

  /** Logs, metrics and caches decide nothing about what is stored, and are full of state. */
  private static final Pattern BYSTANDERS =
      Pattern.compile(
          "(org\\.apache\\.(commons\\.logging|logging|log4j)|ch\\.qos|com\\.github\\.benmanes"
              + "|io\\.(micrometer|prometheus|opentelemetry)|com\\.codahale)\\.");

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

  private static final Pattern IN_ANY_ORDER =
      Pattern.compile(
          "get(OrDefault|Value)?|(contains|put|compute|unmodifiable)\\w*|add|size|isEmpty");

  private static final Pattern TAKES_ELEMENTS =
      Pattern.compile("Ljava/\\w+/\\w*(Iterable|Collection|Set|Map);.*\\)");

  private static final PerClass<Boolean> IS_LIBRARY =
      new PerClass<>(
          type ->
              KnownCalls.covers(type)
                  || isFramework(type)
                  || BYSTANDERS.matcher(type.getName()).lookingAt());

  private final ClassFiles files;
  private final Map<Body, Integer> entered = new HashMap<>();

  /** The classes of the objects that it is known to run on. */
  private final Set<Class<?>> receivers = new LinkedHashSet<>();

  /** The classes of further objects that it makes or holds. */
  private final Set<Class<?>> made = new LinkedHashSet<>();

  private final Set<VirtualCall> virtualCalls = new LinkedHashSet<>();
  private final Set<Field> initialised = new HashSet<>();
  private final Deque<Body> postponed = new ArrayDeque<>();

  private final Set<Class<?>> classes = new LinkedHashSet<>();
  private final Set<Field> fields = new LinkedHashSet<>();

  private final WorkingFields working;

  private List<Object> held = List.of();
  private HeldDetails details = new HeldDetails();
  private int depth;
  private long digest;
  private boolean usesMapper;
  private boolean usesPositions;
  private boolean seesOrder;
  private boolean encrypts;

  private ConversionCode(ClassFiles files) {
    this.files = files;
    working = new WorkingFields(files);
  }

  /** Takes a getter, a setter or a creator of a class. */
  public static ConversionCode of(ClassFiles files, Class<?> type, Executable method) {
    return of(files, type, method, List.of());
  }

  /** Takes a getter, which may be given any object that the code which reads has made. */
  public static ConversionCode of(
      ClassFiles files, Class<?> type, Executable method, List<ConversionCode> reading) {
    ConversionCode code = new ConversionCode(files);
    reading.forEach(each -> code.made.addAll(each.made));
    code.receivers.add(type);
    code.enter(files.find(type, method));
    code.followIndirect();
    return code;
  }

  /** Takes a serializer or the like, with the settings that it was made with. */
  public static ConversionCode ofHandler(ClassFiles files, Object handler) {
    return ofHandler(files, handler, List.of());
  }

  /** Takes a serializer, which may be given any object that the code which reads has made. */
  public static ConversionCode ofHandler(
      ClassFiles files, Object handler, List<ConversionCode> reading) {
    ConversionCode code = new ConversionCode(files);
    reading.forEach(each -> code.made.addAll(each.made));
    Class<?> type = handler instanceof Class<?> named ? named : handler.getClass();
    code.receivers.add(type);
    Stream.of(type.getDeclaredConstructors())
        .filter(constructor -> constructor.getParameterCount() == 0)
        .forEach(constructor -> code.enter(files.find(type, constructor)));
    code.working.forget(); // So far it has only been set up.
    List<Method> methods = overridingMethods(type, ConversionCode::isFramework);
    methods.forEach(method -> code.enter(files.find(type, method)));
    // Otherwise it leaves the work to the class of Jackson's that it extends.
    code.usesMapper |=
        methods.stream().noneMatch(each -> each.getName().matches("(de)?serialize(Key)?|convert"));
    code.addSettings(handler instanceof Class ? null : handler);
    return code;
  }

  /** Returns a text for what an enum's constant holds in one of the fields that this code reads. */
  public String describe(Object setting) {
    String text = SettingTexts.of(setting);
    if (text != null) {
      return text;
    }
    ConversionCode behind = new ConversionCode(files);
    behind.virtualCalls.addAll(virtualCalls);
    behind.fields.addAll(fields);
    behind.seesOrder = seesOrder;
    behind.initialised.addAll(fields);
    entered.keySet().forEach(behind::searchForChanges);
    behind.addSettings(setting);
    return behind.digest();
  }

  /** Whether it puts something into a field's collection or array as it runs. */
  public boolean fills(Field field) {
    return working.isFilled(field);
  }

  /** Held objects bring code, which reads further fields, which hold further objects. */
  private void addSettings(@Nullable Object holder) {
    HeldSettings.Found found;
    int known;
    do {
      followIndirect();
      known = made.size();
      details = new HeldDetails();
      found = HeldSettings.in(holder, fields, working, seesOrder, details);
      for (Object each : found.objects()) {
        Class<?> type = each.getClass();
        if (each instanceof Class<?> named) {
          classes.add(named);
        } else if (!isLibrary(type)
            && !receivers.contains(type)
            && made.add(type)
            && type.isHidden()) {
          enterLambda(each);
        }
      }
    } while (made.size() > known);
    held = found.objects().stream().filter(each -> !(each instanceof Class)).toList();
    long settings = found.digest().getAsLong();
    if (encrypts) { // A cipher's key may be rotated.
      details.forgetTrees();
    } else if (settings != 0) {
      add("settings " + settings);
    }
  }

  private void enterLambda(Object lambda) {
    Lambdas origin = Lambdas.around(lambda);
    if (origin != null) {
      origin.candidates(files).forEach(each -> visit(origin.host(), each));
    }
  }

  /** Adds the code that no call names: overriding methods, and what sets up the fields. */
  private void followIndirect() {
    long before;
    do {
      before = digest;
      while (!postponed.isEmpty()) {
        walk(postponed.remove());
      }
      List.copyOf(fields).forEach(this::enterInitialisers);
      for (Class<?> type : List.copyOf(made)) {
        callbacksOf(type).forEach(method -> enterOnce(files.find(type, method)));
        for (VirtualCall call : List.copyOf(virtualCalls)) {
          if (call.owner.isAssignableFrom(type)) {
            enterOnce(files.find(type, call.name, call.descriptor));
          }
        }
      }
    } while (digest != before);
  }

  private void enterInitialisers(Field field) {
    Class<?> owner = field.getDeclaringClass();
    if (Modifier.isStatic(field.getModifiers()) || isLibrary(owner) || !initialised.add(field)) {
      return;
    }
    Initialisers found = new Initialisers(files, field);
    Set<Long> distinct = new HashSet<>();
    for (List<AbstractInsnNode> statement : found.statements) {
      // A compiler copies a field's initialiser into each constructor.
      ConversionCode alone = new ConversionCode(files);
      alone.walk(owner, statement);
      if (distinct.add(alone.digest)) {
        walk(owner, statement);
      }
    }
    if (found.needsConstructors) {
      Stream.concat(Stream.of(owner), receivers.stream().flatMap(ConversionCode::withParents))
          .filter(owner::isAssignableFrom)
          .flatMap(type -> files.methodsOf(type).stream())
          .filter(body -> body.code() != null && body.code().name.equals("<init>"))
          .forEach(this::enterOnce);
    }
  }

  /** Returns the methods through which a library may call an object, as it does a comparator. */
  private static List<Method> callbacksOf(Class<?> type) {
    return type.isHidden()
        ? List.of()
        : overridingMethods(
            type,
            parent ->
                isLibrary(parent)
                    && !List.of(Object.class, Record.class, Enum.class).contains(parent));
  }

  /** Returns the libraries' objects among its settings whose state the digest does not cover. */
  public List<Object> undescribed() {
    return held.stream().filter(each -> isLibrary(each.getClass())).toList();
  }

  /** Whether a class is the JDK's, Jackson's or another whose code is not read. */
  public static boolean isLibrary(Class<?> type) {
    return IS_LIBRARY.get(type);
  }

  private static boolean isFramework(Class<?> type) {
    return FRAMEWORKS.matcher(type.getName()).lookingAt();
  }

  public String digest() {
    return "%016x".formatted(digest);
  }

  /** Returns the facts about its settings that the digest lacks, by their subjects. */
  public Map<String, Set<String>> details() {
    return details.bySubject;
  }

  /**
   * Adds the plain settings of a handler that decrypts to its details, since its digest has none.
   * Those of one that encrypts may only say which key it uses.
   */
  public void addSettingsBesideCipher(Object reader) {
    for (Field field : encrypts ? Structure.of(reader.getClass()).readable() : List.<Field>of()) {
      Object setting = Structure.read(field, reader);
      if (setting != null && fields.contains(field) && !working.isAssigned(field)) {
        details.addBesideCipher(field.getName(), setting);
      }
    }
  }

  /** Whether it may hand an object to Jackson, or ask for one of the mapper's settings. */
  public boolean usesMapper() {
    return usesMapper;
  }

  /** Whether it uses {@code javax.crypto}. */
  public boolean encrypts() {
    return encrypts;
  }

  /** Whether it may go by the positions of an enum's constants. */
  public boolean usesPositions() {
    return usesPositions;
  }

  /** Whether it may go through a set or a map. */
  public boolean seesOrder() {
    return seesOrder;
  }

  /** Returns the classes that it makes, names or calls statically, and all enums, in order. */
  public Set<Class<?>> classes() {
    return classes;
  }

  public Set<Field> fields() {
    return fields;
  }

  private static List<Method> overridingMethods(Class<?> type, Predicate<Class<?>> isCaller) {
    if (withParents(type).noneMatch(isCaller)) {
      return List.of();
    }
    List<Method> all = withParents(type).flatMap(c -> Stream.of(c.getDeclaredMethods())).toList();
    List<String> called =
        all.stream()
            .filter(method -> isCaller.test(method.getDeclaringClass()))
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

  private void add(String word) {
    digest = Digest.mix(digest, Digest.ofText(word));
  }

  private void enterOnce(@Nullable Body body) {
    if (body != null && !entered.containsKey(body)) {
      enter(body);
    }
  }

  private void enter(@Nullable Body body) {
    if (body == null) {
      usesMapper = true;
      usesPositions = true;
    } else if (body.code() != null) {
      Integer earlier = entered.putIfAbsent(body, entered.size());
      if (earlier != null) {
        add("again " + earlier);
      } else if (depth < MAX_DEPTH) {
        walk(body);
      } else {
        postponed.add(body);
      }
    }
  }

  private void searchForChanges(Body body) {
    working.search(body.owner(), Objects.requireNonNull(body.code()));
  }

  private void walk(Body body) {
    searchForChanges(body);
    walk(body.owner(), Objects.requireNonNull(body.code()).instructions);
  }

  private void walk(Class<?> owner, Iterable<AbstractInsnNode> code) {
    depth++;
    Instructions.walk(files, owner, code, this::add, each -> visit(owner, each));
    depth--;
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
      if (field != null && access.getOpcode() != Opcodes.PUTFIELD) {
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
      add(Objects.requireNonNull(SettingTexts.of(constant)));
    }
  }

  private void access(Field field) {
    Class<?> owner = field.getDeclaringClass();
    fields.add(field);
    if (owner.isEnum()) {
      classes.add(owner);
    }
    if (field.isEnumConstant() && !isLibrary(owner) && owner.getInterfaces().length > 0) {
      // The code may call it through one of those.
      if (files.initialisesNothing) {
        made.addAll(targetsOf(owner));
      } else {
        Stream.of(owner.getEnumConstants())
            .filter(constant -> ((Enum<?>) constant).name().equals(field.getName()))
            .forEach(constant -> made.add(constant.getClass()));
      }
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
    if (isVirtual) {
      virtualCalls.add(new VirtualCall(owner, name, descriptor));
    } else if (name.equals("<init>")
        && !isLibrary(owner)
        && receivers.stream().noneMatch(owner::isAssignableFrom)) {
      made.add(owner);
    }
    Body body = files.find(owner, name, descriptor);
    Class<?> declaring = body == null ? owner : body.owner();
    if (isLibrary(declaring) || (owner.isEnum() && name.matches("values|valueOf|getEntries"))) {
      add(isVirtual || owner.isEnum() ? name : declaring.getSimpleName() + name);
      usesPositions |= BY_POSITION.matcher(name).matches();
      seesOrder |= mayShowOrder(owner, name, descriptor, isVirtual);
      encrypts |= declaring.getName().startsWith("javax.crypto.");
      usesMapper |=
          isFramework(declaring)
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

  /** Whether a library's method may go through a set or a map, other than to copy or wrap it. */
  private static boolean mayShowOrder(
      Class<?> owner, String name, String descriptor, boolean isVirtual) {
    if (IN_ANY_ORDER.matcher(name).matches()) {
      return false;
    }
    boolean mayBeOne =
        Set.class.isAssignableFrom(owner)
            || Map.class.isAssignableFrom(owner)
            || (owner.isInterface() && owner.isAssignableFrom(LinkedHashSet.class));
    return mayBeOne ? isVirtual : TAKES_ELEMENTS.matcher(descriptor).find();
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
