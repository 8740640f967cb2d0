package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.jsontype.TypeIdResolver;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.PropertyWriter;
import com.fasterxml.jackson.databind.ser.std.BeanSerializerBase;
import com.fasterxml.jackson.databind.ser.std.JsonValueSerializer;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.databind.util.Converter;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.code.ClassFiles;
import dev.leasehold.internal.codec.code.ConversionCode;
import dev.leasehold.internal.codec.json.MapperShapes.Site;
import java.io.IOException;
import java.lang.annotation.Annotation;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds one {@link Form}. It follows a declared type through all that it can hold, and stops only
 * at classes whose fields have lines, and so forms, of their own.
 */
final class FormSurvey {
  /**
   * Where the survey stands.
   *
   * @param part names it among the facts. Lists, maps and wrappers add nothing to that
   * @param isHidden whether it is behind an application's code, where the outline shows nothing
   * @param isText whether a serializer above stores it as its {@code toString}
   */
  private record At(String part, boolean isHidden, boolean isText) {
    At hidden(String more) {
      return new At(part + more, true, false);
    }
  }

  /** Ends a survey that has come back to where it stood, and so would never end. */
  @SuppressWarnings("serial") // It never leaves this class.
  private static final class Circle extends RuntimeException {
    Circle() {
      super(null, null, false, false);
    }
  }

  private final MapperBinding binding;
  private final ClassFiles files = new ClassFiles();
  private final Map<String, Set<String>> facts = new TreeMap<>();
  private final Map<String, Set<String>> details = new TreeMap<>();
  private final Set<Object> met = new HashSet<>();

  /** The outlines that the field leads to before any further field. */
  private final Set<Outline> outlined = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The library's objects that it is inside of, each with all that decides where it goes on. */
  private final Set<Object> entered = new HashSet<>();

  /** Whether it has begun again after a {@link Circle}. No release before 0.11.1 has such forms. */
  private boolean avoidsCircles;

  private FormSurvey(MapperBinding binding, Outline outline) {
    this.binding = binding;
    collect(outline);
    open("");
  }

  /** Makes one that goes on from where another stands, and leaves its facts alone. */
  private FormSurvey(FormSurvey from) {
    binding = from.binding;
    outlined.addAll(from.outlined);
    met.addAll(from.met);
  }

  /** Takes a whole value or the values of a {@code JsonAnyGetter}. */
  static Form ofType(MapperBinding binding, JavaType type, Outline outline) {
    FormSurvey survey = new FormSurvey(binding, outline);
    return survey.after(() -> survey.type(type, Site.NONE, new At("", false, false)), "");
  }

  static Form ofSubtype(MapperBinding binding, JavaType type, Outline outline) {
    FormSurvey survey = new FormSurvey(binding, outline);
    return survey.after(() -> survey.untyped(type, Site.NONE, new At("", false, false)), "");
  }

  /** Takes a field, after the unwrapped ones that it stands in. */
  static Form ofField(Binding binding, List<Property> path, Outline outline) {
    String source =
        path.stream()
            .flatMap(each -> each.backing.stream())
            .map(Field::getName)
            .collect(Collectors.joining("."));
    String packing = Packing.of(path.stream().flatMap(each -> each.backing.stream()));
    if (!(binding instanceof MapperBinding mapped)) {
      return Form.plain(source).packedAs(packing);
    }
    FormSurvey survey = new FormSurvey(mapped, outline);
    return survey
        .after(
            () -> {
              for (Property each : path) {
                survey.property(each, new At("", false, false));
              }
            },
            source)
        .packedAs(packing);
  }

  private Form after(MapperShapes.Later search, String source) {
    binding.alone(
        () -> {
          if (!ends(search)) {
            facts.clear();
            details.clear();
            met.clear();
            open("");
            avoidsCircles = true;
            attempt(search);
          }
        });
    return new Form(texts(facts), texts(details), source);
  }

  private boolean ends(MapperShapes.Later search) {
    try {
      attempt(search);
      return true;
    } catch (Circle endless) {
      return false;
    }
  }

  private static Map<String, String> texts(Map<String, Set<String>> facts) {
    Map<String, String> texts = new TreeMap<>();
    facts.forEach(
        (part, all) -> texts.put(part, all.isEmpty() ? Form.PLAIN : String.join(", ", all)));
    return texts;
  }

  private void attempt(MapperShapes.Later search) {
    try {
      search.run();
    } catch (IOException | IllegalArgumentException notBound) {
      // Jackson can store nothing of such a type, and says why at a write that tries.
    } catch (Circle endless) {
      throw endless;
    } catch (RuntimeException | LinkageError handlerFailed) {
      open("").add("a part that cannot be examined");
    }
  }

  private void collect(Outline outline) {
    if (outlined.add(outline) && outline.type() == null) {
      outline.members().forEach(member -> collect(member.value()));
    }
  }

  private Set<String> open(String part) {
    return facts.computeIfAbsent(part, unused -> new TreeSet<>());
  }

  private Set<String> detail(At at, String subject) {
    return details.computeIfAbsent(at.part + " (" + subject + ")", unused -> new TreeSet<>());
  }

  /** A hidden class may never reach Jackson, so the codec's own rules must not hear of it. */
  private MapperShapes shapes(At at) {
    return (at.isHidden ? binding.aside() : binding).shapes;
  }

  private void property(Property property, At at) throws IOException {
    Method getter = property.getter;
    if (getter != null) {
      Class<?> holder = property.holder;
      List<ConversionCode> reading =
          Stream.ofNullable(property.setterMethod)
              .map(setter -> ConversionCode.of(files, holder, setter))
              .toList();
      ConversionCode writing = ConversionCode.of(files, holder, getter, reading);
      code("getter", writing, at);
      enums(writing, property.backing.stream().map(this::typeOf).toList(), at);
      reading.forEach(setter -> code("setter", setter, at));
    }
    BeanProperty read = property.site.read();
    if (read != null && property.placement == Property.Placement.NAMED) {
      field(read.getType(), property.site, at);
    }
  }

  private JavaType typeOf(Field field) {
    return binding.mapper.constructType(field.getGenericType());
  }

  private void field(JavaType type, Site site, At at) throws IOException {
    if (hasConstantLines(type, at)) {
      return;
    }
    Handlers handlers = Handlers.ofField(shapes(at), site);
    annotations(Handlers.annotationsOf(site), at);
    At below = handlers(handlers, type, site, at);
    if (handlers.reachJackson(files)) {
      type(type, site, below);
    }
  }

  /** Such lines say what is stored for each constant, whichever code or setting has chosen it. */
  private boolean hasConstantLines(JavaType type, At at) {
    return !at.isHidden
        && (type.isCollectionLikeType() ? type.getContentType() : type).isEnumType()
        && outlined.stream().noneMatch(Outline::open)
        && outlined.stream().anyMatch(outline -> !outline.constants().isEmpty());
  }

  private void annotations(List<Annotation> all, At at) {
    for (Annotation each : all) {
      if (Declarations.mayChangeMeaning(each)) {
        Declarations.describe(each, files).ifPresent(open(at.part)::add);
      }
    }
  }

  private void type(JavaType type, Site site, At at) throws IOException {
    SerializationConfig config = shapes(at).provider.getConfig();
    AnnotatedMember field = site.written() == null ? null : site.written().getMember();
    TypeSerializer ids = Handlers.typeIdsOf(shapes(at), type, field);
    if (ids == null) {
      untyped(type, site, at);
      return;
    }
    annotations(Declarations.on(config, type), at);
    if (!at.isHidden && outlined.stream().anyMatch(OneOfShape.class::isInstance)) {
      return;
    }
    TypeIdResolver names = ids.getTypeIdResolver();
    Map<String, Class<?>> subtypes = new TreeMap<>();
    for (NamedType each :
        config.getSubtypeResolver().collectAndResolveSubtypesByClass(config, field, type)) {
      Class<?> raw = each.getType();
      if (MapperShapes.isConcreteSubtype(raw, type)) {
        String id = names == null ? raw.getSimpleName() : names.idFromValueAndType(null, raw);
        subtypes.put("<" + id + ">", raw);
      }
    }
    subtypes.forEach(
        (id, raw) ->
            attempt(
                () ->
                    untyped(
                        config.getTypeFactory().constructSpecializedType(type, raw, true),
                        Site.NONE,
                        at.hidden(id))));
  }

  private void untyped(JavaType type, Site site, At above) throws IOException {
    Class<?> raw = type.getRawClass();
    boolean isOwn = !ConversionCode.isLibrary(raw);
    open(above.part);
    if (hasConstantLines(type, above)
        || (isOwn && !raw.isEnum() && !met.add(List.of(type, above.isHidden)))) {
      return;
    }
    Handlers handlers = Handlers.ofType(shapes(above), type, site);
    At at = handlers(handlers, type, site, above);
    MapperShapes shapes = shapes(at);
    if (isOwn) {
      annotations(Declarations.on(shapes.provider.getConfig(), type), at);
    }
    JsonSerializer<?> writer = shapes.serializerOf(type, site);
    if (!handlers.reachJackson(files)) {
      return;
    } else if (raw.isEnum()) {
      EnumFacts.ofTexts(shapes.binding, type, site)
          .forEach((part, fact) -> open(at.part + part).add(fact));
    } else if (isOwn && at.isText) {
      text(type, "toString", at);
    } else if (writer instanceof JsonValueSerializer) {
      wrapper(type, site, at);
    } else if (writer instanceof BeanSerializerBase bean) {
      if (isOwn) {
        object(type, site, bean, at);
      } else {
        libraryObject(type, site, bean, at);
      }
    } else if (type.getContentType() == null || raw == byte[].class) {
      if (handlers.own().isEmpty()) {
        open(at.part).addAll(LeafSamples.ofValue(shapes, type, site));
      }
      for (JavaType parameter : type.getBindings().getTypeParameters()) {
        type(parameter, site, at);
      }
      for (Field field : isOwn ? Structure.of(raw).state() : List.<Field>of()) {
        attempt(() -> type(typeOf(field), Site.NONE, at.hidden("." + field.getName())));
      }
    } else {
      if (type.isMapLikeType()) {
        attempt(() -> key(type.getKeyType(), site, at));
      }
      type(type.getContentType(), site, at);
    }
  }

  /** Notes the application's handlers of a type. Returns where that type stands behind them. */
  private At handlers(Handlers handlers, JavaType type, Site site, At at) throws IOException {
    List<ConversionCode> reading =
        handlers.own().stream()
            .filter(handlers.reading()::contains)
            .map(handler -> ConversionCode.ofHandler(files, handler))
            .toList();
    for (Object handler : handlers.own()) {
      binding.hasOwnHandlers = true;
      boolean writes = handlers.writing().contains(handler);
      ConversionCode code = ConversionCode.ofHandler(files, handler, writes ? reading : List.of());
      if (!writes) {
        code.addSettingsBesideCipher(handler);
      }
      code(writes ? "serializer" : "deserializer", code, at);
      if (writes) {
        enums(code, List.of(type), at);
      }
      if (code.usesMapper()) {
        open(at.part).addAll(Declarations.formatOf(binding.mapper, type, site));
        Handlers.annotationsOf(site).stream()
            .filter(each -> code.classes().contains(each.annotationType()))
            .forEach(each -> Declarations.describe(each, files).ifPresent(open(at.part)::add));
      }
      if (writes && handler instanceof Converter<?, ?> converter) {
        type(converter.getOutputType(binding.mapper.getTypeFactory()), site, at);
      }
    }
    return new At(
        at.part,
        at.isHidden || handlers.own().stream().anyMatch(handlers.writing()::contains),
        at.isText || handlers.writing().stream().anyMatch(ToStringSerializer.class::isInstance));
  }

  private void code(String role, ConversionCode code, At at) {
    noteCipher(code);
    open(at.part).add(role + " " + code.digest());
    code.details()
        .forEach(
            (subject, all) ->
                detail(at, subject + " in its " + role + " " + code.digest()).addAll(all));
    for (Object held : code.undescribed()) {
      if (held instanceof ObjectMapper own) {
        Declarations.settingsOf(own).forEach(each -> open(at.part).add("own mapper's " + each));
      } else {
        open(at.part).add("unchecked state in its " + role);
      }
    }
    if (!code.usesMapper() || !met.add(code.digest())) {
      return;
    }
    open(at.part).addAll(Declarations.settingsOf(binding.mapper));
    int count = 0;
    for (Class<?> used : code.classes()) {
      if (LeafSamples.isTime(used) || isData(used)) {
        At inside = at.hidden(" (class " + ++count + " of its " + role + ")");
        attempt(() -> type(binding.mapper.constructType(used), Site.NONE, inside));
      }
    }
  }

  private void noteCipher(ConversionCode code) {
    if (code.encrypts()) {
      binding.encrypts = true;
    }
  }

  private static boolean isData(Class<?> type) {
    return !ConversionCode.isLibrary(type)
        && !type.isAnnotation()
        && !type.isAnonymousClass()
        && !JsonSerializer.class.isAssignableFrom(type)
        && !JsonDeserializer.class.isAssignableFrom(type)
        && !Throwable.class.isAssignableFrom(type);
  }

  private void enums(ConversionCode writing, List<JavaType> given, At at) {
    EnumFacts.behind(writing, given, binding.mapper.getTypeFactory())
        .forEach((part, fact) -> open(at.part + part).add(fact));
  }

  private void key(JavaType type, Site site, At at) throws IOException {
    Handlers handlers = Handlers.ofKey(shapes(at), type, site);
    var unused = handlers(handlers, type, site, at);
    BeanDescription bean = shapes(at).provider.getConfig().introspect(type);
    if (type.isEnumType()) {
      if (at.isHidden) {
        EnumFacts.ofKeys(shapes(at), type).forEach((part, fact) -> open(at.part + part).add(fact));
      }
    } else if (!ConversionCode.isLibrary(type.getRawClass())) {
      AnnotatedMember marked =
          bean.findJsonKeyAccessor() != null
              ? bean.findJsonKeyAccessor()
              : bean.findJsonValueAccessor();
      if (marked != null) {
        accessor(type, marked, at);
      } else if (Collections.disjoint(handlers.own(), handlers.writing())) {
        text(type, "key's toString", at);
      }
    } else if (handlers.own().isEmpty()) {
      open(at.part).addAll(LeafSamples.ofKey(shapes(at), type));
    }
  }

  private void text(JavaType type, String role, At at) {
    try {
      converting(type, type.getRawClass().getMethod("toString"), role, at);
    } catch (NoSuchMethodException isAnInterface) {
      open(at.part).add(role);
    }
  }

  private void wrapper(JavaType type, Site site, At at) throws IOException {
    AnnotatedMember value =
        shapes(at).provider.getConfig().introspect(type).findJsonValueAccessor();
    if (value != null) {
      accessor(type, value, at);
      // Jackson gives the content the format of the field that holds the wrapper.
      open(at.part).addAll(Declarations.formatOf(binding.mapper, value.getType(), site));
      field(value.getType(), Handlers.siteOf(value), at);
    }
  }

  private void accessor(JavaType type, AnnotatedMember value, At at) {
    if (value.getMember() instanceof Method getter
        && files.flowOf(type.getRawClass(), getter).returnedField() == null) {
      converting(type, getter, "@JsonValue", at);
    } else if (!isOneField(type.getRawClass())) {
      creators(type, value.getRawType(), at);
    }
  }

  /** Such a class's creator has nothing else to make, and a read fails if it changes the field. */
  private static boolean isOneField(Class<?> type) {
    long fields =
        Stream.<Class<?>>iterate(type, each -> each != null, Class::getSuperclass)
            .flatMap(each -> Stream.of(each.getDeclaredFields()))
            .filter(field -> !Modifier.isStatic(field.getModifiers()))
            .count();
    return fields == 1 && Modifier.isFinal(type.getModifiers());
  }

  /** Takes a class that is stored as one of its fields, from which its creator makes the rest. */
  private void creators(JavaType type, Class<?> stored, At at) {
    Set<String> digests = detail(at, "creator");
    ClassFiles unrun = ClassFiles.initialisingNothing();
    try {
      for (Executable creator : Handlers.preferredCreatorsOf(shapes(at), type, stored)) {
        if (creator instanceof Method || !unrun.flowOf(type.getRawClass(), creator).onlyAssigns()) {
          ConversionCode code = ConversionCode.of(unrun, type.getRawClass(), creator);
          noteCipher(code);
          digests.add(code.digest());
          EnumFacts.ordinalsBehind(code, type, binding.mapper.getTypeFactory())
              .forEach((part, name) -> detail(at, "creator's" + part).add(name));
        }
      }
    } catch (RuntimeException | LinkageError needsAnAbsentClass) {
      // This must not end the survey, whose other facts are compared with those of 0.9.0.
      digests.add("code that cannot be examined");
    }
  }

  /** Takes a method whose result is stored for its whole object, and the creators that undo it. */
  private void converting(JavaType type, Method method, String role, At at) {
    List<ConversionCode> reading =
        Handlers.creatorsOf(shapes(at), type, method.getReturnType()).stream()
            .map(creator -> ConversionCode.of(files, type.getRawClass(), creator))
            .sorted(Comparator.comparing(ConversionCode::digest))
            .toList();
    ConversionCode writing = ConversionCode.of(files, type.getRawClass(), method, reading);
    code(role, writing, at);
    enums(writing, List.of(type), at);
    reading.forEach(creator -> code("creator", creator, at));
  }

  /**
   * A library's class is surveyed wherever it stands. One that leads into a circle, as {@link
   * Method} does, is known only by its name and its type's parameters.
   */
  private void libraryObject(JavaType type, Site site, BeanSerializerBase bean, At at)
      throws IOException {
    if (avoidsCircles) {
      FormSurvey trial = new FormSurvey(this);
      if (trial.ends(() -> trial.libraryObject(type, site, bean, at))) {
        object(type, site, bean, at);
        return;
      }
      open(at.part).add("circular " + type.getRawClass().getName());
      for (JavaType parameter : type.getBindings().getTypeParameters()) {
        type(parameter, Site.NONE, at.hidden(""));
      }
      return;
    }
    AnnotatedMember holder = site.written() == null ? null : site.written().getMember();
    Object round =
        Arrays.asList(type, holder == null ? null : holder.getMember(), at.isHidden, met.size());
    if (!entered.add(round)) {
      throw new Circle();
    }
    try {
      object(type, site, bean, at);
    } finally {
      entered.remove(round);
    }
  }

  /**
   * A class has its facts where it is first met, and each JVM lists getters in its own order. A
   * survey that meets no circle keeps Jackson's order, as the entries of earlier releases have it.
   */
  private <T> List<T> inOrder(List<T> properties, Function<T, String> name) {
    return avoidsCircles
        ? properties.stream().sorted(Comparator.comparing(name)).toList()
        : properties;
  }

  private void object(JavaType type, Site site, BeanSerializerBase bean, At at) throws IOException {
    AnnotatedMember any = shapes(at).provider.getConfig().introspect(type).findAnyGetter();
    List<Outline> listed =
        outlined.stream()
            .filter(each -> each.type() != null && type.isTypeOrSuperTypeOf(each.type()))
            .toList();
    boolean hasLines = !at.isHidden && !listed.isEmpty();
    if (any != null && !(hasLines && listed.get(0).further() != null)) {
      field(any.getType(), Handlers.siteOf(any), at.hidden(""));
    }
    if (hasLines) {
      return;
    }
    MapperShapes aside = binding.aside().shapes;
    ObjectShape shape =
        aside.serializerOf(type, site) instanceof BeanSerializerBase own
            ? aside.leaves.fieldsOf(type, site, own)
            : null;
    aside.finish();
    if (shape != null) {
      shape.withUnwrapped().forEach(each -> hiddenFields(each, at));
      return;
    }
    List<PropertyWriter> outputs = new ArrayList<>();
    bean.properties().forEachRemaining(outputs::add);
    for (PropertyWriter each : inOrder(outputs, PropertyWriter::getName)) {
      if (each instanceof BeanPropertyWriter output) {
        At inside = at.hidden("." + output.getName());
        attempt(() -> field(output.getType(), new Site(output, null, false), inside));
      }
    }
    // Nothing says which of its fields take their defaults from where.
    for (Executable creator : type.getRawClass().getDeclaredConstructors()) {
      open(at.part)
          .add("creator " + ConversionCode.of(files, type.getRawClass(), creator).digest());
    }
  }

  private void hiddenFields(ObjectShape shape, At at) {
    for (Property property : inOrder(List.of(shape.properties), each -> each.name)) {
      At inside = at.hidden("." + property.name);
      if (shape.isRow) {
        open(inside.part).add("place " + property.index);
      }
      if (property.placement == Property.Placement.NAMED) {
        open(inside.part).add("default " + property.missing.inAnyOrder());
        String order = property.missing.inOrder();
        if (order != null) {
          detail(inside, "order of the default " + property.missing.inAnyOrder()).add(order);
        }
      }
      attempt(() -> property(property, inside));
    }
  }
}
