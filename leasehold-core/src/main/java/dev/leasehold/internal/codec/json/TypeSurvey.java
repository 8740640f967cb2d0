package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.jsontype.TypeDeserializer;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.Structure;
import java.lang.annotation.Annotation;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What can be decided about a type once, by visiting every class that its JSON can hold. */
final class TypeSurvey {
  private static final List<Class<? extends Annotation>> CUSTOM_FORMS =
      List.of(
          JsonSerialize.class,
          JsonDeserialize.class,
          JsonUnwrapped.class,
          JsonTypeInfo.class,
          JsonFormat.class);

  private final ObjectMapper mapper;
  private final boolean ownMapper;
  private final Binding found;
  private final Map<JavaType, Integer> visited = new HashMap<>();

  /** Whether code that the survey cannot see into takes part in reading or writing. */
  private boolean custom;

  /** Whether a class leaves out what its initialisers give, which another build's may not. */
  private boolean omitsInitial;

  TypeSurvey(ObjectMapper mapper, boolean ownMapper, Binding found) {
    this.mapper = mapper;
    this.ownMapper = ownMapper;
    this.found = found;
  }

  /** Throws {@link IllegalArgumentException} if no value of the type can be stored safely. */
  void survey(JavaType type) {
    visit(type, false);
    found.reorders |= custom || !ownMapper;
    found.model = custom || omitsInitial || !ownMapper ? 0 : found.model | 1;
  }

  private void visit(JavaType type, boolean explained) {
    Class<?> raw = type.getRawClass();
    if (raw == Class.class) {
      throw new IllegalArgumentException("a stored value must not name a class to load");
    }
    refuseClassNames(type);
    found.reorders |= !type.isFinal() && !List.class.isAssignableFrom(raw) && !isOfApplication(raw);
    if (type.isContainerType() || type.isReferenceType()) {
      found.reorders |= type.isMapLikeType() || type.isTypeOrSubTypeOf(Set.class);
      note(raw.getName());
      if (type.isMapLikeType()) {
        visit(type.getKeyType(), true);
      }
      visit(type.getContentType(), explained);
    } else if (raw.isEnum()) {
      Annotations.refuseForeign(raw, ownMapper);
      note(ScalarShape.namesIn(raw).toString());
      addNames(raw, found);
    } else if (!isOfApplication(raw)) {
      note(raw.getName());
      custom |= raw == Iterable.class;
      if (raw == Optional.class || raw == Map.Entry.class) {
        type.getBindings().getTypeParameters().forEach(part -> visit(part, explained));
      }
    } else {
      Integer earlier = visited.putIfAbsent(type, visited.size());
      note(String.valueOf(earlier));
      if (earlier == null) {
        visitClass(type, explained);
      }
    }
  }

  /** Stored bytes must never choose which class is loaded, only among those that the code lists. */
  private boolean isTyped(MapperConfig<?> config, Annotated annotated) {
    JsonTypeInfo.Value typing =
        config.getAnnotationIntrospector().findPolymorphicTypeInfo(config, annotated);
    if (typing != null) {
      refuseClassNames(typing.getIdType(), "the @JsonTypeInfo of " + annotated.getName());
    }
    return typing != null;
  }

  static @Nullable String idNameOf(JsonTypeInfo.Value typing) {
    String name = typing.getPropertyName();
    return name == null || name.isEmpty() ? typing.getIdType().getDefaultPropertyName() : name;
  }

  /** A mapper may also give a type its ids by default typing, a mix-in or a module. */
  private void refuseClassNames(JavaType type) {
    try {
      TypeDeserializer typed = mapper.getDeserializationConfig().findTypeDeserializer(type);
      if (typed != null && typed.getTypeIdResolver() != null) {
        refuseClassNames(
            typed.getTypeIdResolver().getMechanism(), "the type id of " + type.toCanonical());
      }
    } catch (JsonMappingException e) {
      throw new IllegalArgumentException(e.getOriginalMessage(), e);
    }
  }

  private static void refuseClassNames(JsonTypeInfo.Id id, String place) {
    if (id == JsonTypeInfo.Id.CLASS || id == JsonTypeInfo.Id.MINIMAL_CLASS) {
      throw new IllegalArgumentException(
          "A stored value must not name a class to load, so "
              + place
              + " must use NAME. Stored values still read if you keep the id's property, and list"
              + " each class under the name that they hold");
    }
  }

  private static boolean isOfApplication(Class<?> type) {
    return !Structure.isOfJdk(type) && !type.getName().startsWith("com.fasterxml.");
  }

  private void visitClass(JavaType type, boolean explained) {
    Class<?> raw = type.getRawClass();
    Annotations.refuseForeign(raw, ownMapper);
    SerializationConfig config = mapper.getSerializationConfig();
    BeanDescription bean = config.introspect(type);
    AnnotatedClass annotated = bean.getClassInfo();
    AnnotationIntrospector introspector = config.getAnnotationIntrospector();
    boolean typed = isTyped(config, annotated);
    if (ownMapper && type.isAbstract() && !typed && !explained && !isCustom(annotated)) {
      throw new IllegalArgumentException(
          raw.getName()
              + " is abstract, and stored JSON would not say which class it holds. Seal it, or"
              + " name its classes with @JsonTypeInfo(use = NAME) and @JsonSubTypes");
    }
    custom |= isCustom(annotated) || bean.findJsonValueAccessor() != null || delegates(bean);
    custom |= bean.findAnyGetter() != null;

    found.classes.add(raw);
    omitsInitial |= noteInclusion(annotated) == JsonInclude.Include.NON_DEFAULT && !raw.isRecord();
    Map<String, BeanPropertyDefinition> properties = new TreeMap<>();
    bean.findProperties().forEach(property -> properties.put(property.getName(), property));
    properties.values().forEach(property -> visitProperty(config, property));
    note("}");
    note(ListedFields.of(raw).asText());
    for (AnnotatedMember other :
        Arrays.asList(bean.findAnyGetter(), bean.findJsonValueAccessor())) {
      if (other != null) {
        visit(other.getType(), true);
      }
    }
    visitSubtypes(type, introspector.findSubtypes(annotated));
  }

  private void visitProperty(SerializationConfig config, BeanPropertyDefinition property) {
    AnnotatedMember member = property.getPrimaryMember();
    if (member == null) {
      return;
    }
    AnnotationIntrospector introspector = config.getAnnotationIntrospector();
    String mark = DerivedGetters.isFilled(property) ? "" : "()";
    note(property.getName() + mark + introspector.findPropertyAliases(member));
    found.reorders |= !property.hasField() && !property.hasConstructorParameter();

    noteInclusion(member);
    NamedDates.refuseLocal(
        introspector.findFormat(member), property.getPrimaryType(), member.getFullName(), config);
    boolean typed = isTyped(config, member);
    custom |= isCustom(member);
    visit(property.getPrimaryType(), typed || isCustom(member));
    visitSubtypes(property.getPrimaryType(), introspector.findSubtypes(member));
  }

  private void visitSubtypes(JavaType base, @Nullable List<NamedType> subtypes) {
    for (NamedType subtype : subtypes == null ? List.<NamedType>of() : subtypes) {
      String name = subtype.hasName() ? subtype.getName() : subtype.getType().getSimpleName();
      note(name);
      found.synonyms.computeIfAbsent(subtype.getType(), unused -> new HashSet<>()).add(name);
      visit(
          base.getRawClass().isAssignableFrom(subtype.getType())
              ? mapper.getTypeFactory().constructSpecializedType(base, subtype.getType())
              : mapper.constructType(subtype.getType()),
          true);
    }
  }

  private JsonInclude.Include noteInclusion(Annotated annotated) {
    JsonInclude declared = annotated.getAnnotation(JsonInclude.class);
    if (declared == null) {
      return JsonInclude.Include.USE_DEFAULTS;
    }
    note(declared.value().name());
    return declared.value();
  }

  static boolean isCustom(Annotated annotated) {
    return CUSTOM_FORMS.stream().anyMatch(annotated::hasAnnotation);
  }

  /** Whether a creator may take the whole JSON object as its one argument. */
  private static boolean delegates(BeanDescription bean) {
    return Stream.concat(bean.getConstructors().stream(), bean.getFactoryMethods().stream())
        .anyMatch(c -> c.getParameterCount() == 1 && c.hasAnnotation(JsonCreator.class));
  }

  /** Notes the texts that stand for each of an enum's constants. */
  static void addNames(Class<?> type, Binding found) {
    Arrays.stream(type.getFields())
        .filter(Field::isEnumConstant)
        .forEach(constant -> addNames(constant, found));
  }

  @SuppressWarnings({"unchecked", "rawtypes"}) // Its type is an enum.
  private static void addNames(Field constant, Binding found) {
    JsonAlias aliases = constant.getAnnotation(JsonAlias.class);
    JsonProperty renamed = constant.getAnnotation(JsonProperty.class);
    Set<String> names = new HashSet<>(aliases == null ? List.of() : List.of(aliases.value()));
    names.add(renamed == null ? constant.getName() : renamed.value());
    found.synonyms.put(Enum.valueOf((Class) constant.getType(), constant.getName()), names);
  }

  private void note(String fact) {
    found.model = Digest.mix(found.model, Digest.ofText(fact));
  }
}
