package dev.leasehold.internal.codec;

import dev.leasehold.Codec;
import dev.leasehold.internal.codec.code.ReachedClasses;
import dev.leasehold.internal.codec.json.JsonArgumentForms;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.version.VersionedCodec;
import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * All that decides an argument's bytes, other than the argument. Different bytes prove different
 * arguments only if both were made in the same form.
 *
 * @param runsCode the application's code writes some part, perhaps differently each time
 */
public record ArgumentForm(long digest, boolean runsCode) {
  /** Of a codec whose bytes no deploy changes. Protocol Buffers goes by numbers, not by names. */
  public static final ArgumentForm FIXED = new ArgumentForm(0, false);

  private static final WeakIdentityMap<ArgumentForm> BY_CODEC = new WeakIdentityMap<>();

  public static ArgumentForm of(Codec<?> codec) {
    if (codec instanceof VersionedCodec<?> versioned) {
      ArgumentForm plain = of(versioned.plain);
      return new ArgumentForm(Digest.mix(plain.digest, versioned.model), true);
    }
    if (codec.getClass() == PlainCodecs.NONE.getClass()
        || (codec instanceof Schema && !(codec instanceof JsonCodec))) {
      return FIXED;
    }
    ArgumentForm form = BY_CODEC.get(codec);
    if (form == null) {
      form = codec instanceof JsonCodec<?> json ? JsonArgumentForms.of(json) : ofOwn(codec);
      BY_CODEC.put(codec, form);
    }
    return form;
  }

  /** Such a codec may go by reflection, so the classes that it names count as its code does. */
  private static ArgumentForm ofOwn(Codec<?> codec) {
    List<Type> types = new ArrayList<>();
    long digest = ofParts(codec, types, Collections.newSetFromMap(new IdentityHashMap<>()));
    for (Class<?> type : classesIn(types)) {
      digest += ReachedClasses.digestFrom(type);
    }
    return new ArgumentForm(Digest.mix(digest, Runtime.version().feature()), true);
  }

  private static long ofParts(Codec<?> codec, List<Type> types, Set<Object> met) {
    if (codec instanceof Schema) {
      return of(codec).digest;
    } else if (!met.add(codec) || codec.getClass() == PlainCodecs.NONE.getClass()) {
      return 0;
    }
    for (Method method : codec.getClass().getMethods()) {
      if (method.getName().equals("decode")) {
        types.add(method.getGenericReturnType());
      }
    }
    long digest = ReachedClasses.digestFrom(codec.getClass());
    for (Field field : Structure.of(codec.getClass()).compared) {
      Object part = Structure.read(field, codec);
      if (part instanceof Codec<?> inner) {
        digest += ofParts(inner, types, met);
      } else if (part instanceof Type type) {
        types.add(type);
      } else if (part != null) {
        // A lambda's code is in the class that made it.
        Class<?> helper = part.getClass();
        digest += ReachedClasses.digestFrom(helper.isHidden() ? helper.getNestHost() : helper);
      }
    }
    return digest;
  }

  /** Returns the classes that some types name, and those of their fields, to any depth. */
  public static Set<Class<?>> classesIn(Collection<?> types) {
    Set<Class<?>> found = new HashSet<>();
    types.forEach(type -> add(type, found));
    return found;
  }

  private static void add(Object type, Set<Class<?>> found) {
    if (type instanceof ParameterizedType generic) {
      add(generic.getRawType(), found);
      Stream.of(generic.getActualTypeArguments()).forEach(part -> add(part, found));
    } else if (type instanceof WildcardType wildcard) {
      add(wildcard.getUpperBounds()[0], found);
    } else if (type instanceof GenericArrayType array) {
      add(array.getGenericComponentType(), found);
    } else if (type instanceof Class<?> array && array.isArray()) {
      add(array.getComponentType(), found);
    } else if (type instanceof Class<?> plain && found.add(plain) && !Structure.isOfJdk(plain)) {
      Structure.of(plain).compared().forEach(field -> add(field.getGenericType(), found));
      if (plain.isSealed()) {
        Stream.of(plain.getPermittedSubclasses()).forEach(subtype -> add(subtype, found));
      }
    }
  }
}
