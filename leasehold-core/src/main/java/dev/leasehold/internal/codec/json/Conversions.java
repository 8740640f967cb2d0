package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.jsontype.TypeDeserializer;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.temporal.TemporalAccessor;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Makes the shapes of the leaves that a mapper converts. */
final class Conversions {
  private Conversions() {}

  /** Converts whatever is declared as a type. */
  static ConvertedShape of(MapperBinding binding, JavaType type, MapperShapes.Site site) {
    ByType conversion = new ByType(type, site);
    ConvertedShape leaf =
        new ConvertedShape(
            kindOf(binding.mapper, type, site),
            type,
            conversion::write,
            frozenIf(site, type, conversion::read),
            hasIds(binding.mapper, type, site));
    if (type.isTypeOrSubTypeOf(TemporalAccessor.class)) {
      JsonFormat.Value format = formatOf(binding.mapper, type, site);
      leaf.pattern =
          format.hasPattern()
                  && (!format.hasShape() || format.getShape() == JsonFormat.Shape.STRING)
              ? format.getPattern()
              : null;
    }
    return leaf;
  }

  /** Converts one field, as its own annotations say. */
  static ConvertedShape of(
      MapperBinding binding,
      @Nullable OpenedWriter writer,
      @Nullable SettableBeanProperty reader,
      MapperShapes.Site site) {
    JavaType type = reader != null ? reader.getType() : Objects.requireNonNull(writer).getType();
    ByType usual = new ByType(type, site);
    return new ConvertedShape(
        reader == null ? kindOf(binding.mapper, type, site) : "converted",
        type,
        writer == null ? usual::write : writer::writeValue,
        frozenIf(
            site,
            type,
            reader == null || !reader.hasValueDeserializer() ? usual::read : reader::deserialize),
        hasIds(binding.mapper, type, site));
  }

  private static ConvertedShape.Reader frozenIf(
      MapperShapes.Site site, JavaType type, ConvertedShape.Reader reader) {
    return site.frozen()
        ? (json, context) -> FrozenRecords.freeze(type, reader.read(json, context))
        : reader;
  }

  private static boolean hasIds(ObjectMapper mapper, JavaType type, MapperShapes.Site site) {
    BeanProperty field = site.written();
    return Structure.of(type.getRawClass()).kind == Structure.Kind.OBJECT
        && ((field != null && field.getAnnotation(JsonIdentityInfo.class) != null)
            || mapper
                .getSerializationConfig()
                .introspectClassAnnotations(type)
                .getClassAnnotations()
                .has(JsonIdentityInfo.class));
  }

  static JsonFormat.Value formatOf(ObjectMapper mapper, JavaType type, MapperShapes.Site site) {
    SerializationConfig config = mapper.getSerializationConfig();
    BeanProperty field = site.written();
    return field == null
        ? config.getDefaultPropertyFormat(type.getRawClass())
        : field.findPropertyFormat(config, type.getRawClass());
  }

  private static String kindOf(ObjectMapper mapper, JavaType type, MapperShapes.Site site) {
    Class<?> raw = type.getRawClass();
    if (raw == Object.class || JsonNode.class.isAssignableFrom(raw)) {
      return "any";
    }
    if (raw.getPackageName().equals("java.time") && !raw.isEnum()) {
      return raw.getSimpleName();
    }
    return (raw == BigDecimal.class || raw == BigInteger.class)
            && !formatOf(mapper, type, site).hasShape()
        ? "number"
        : "converted";
  }

  /** Jackson's handlers are looked up at the first use, which is when a type without any fails. */
  private static final class ByType {
    private record Writing(JsonSerializer<Object> plain, @Nullable TypeSerializer typeIds) {}

    private record Reading(JsonDeserializer<Object> plain, @Nullable TypeDeserializer typeIds) {}

    private final JavaType type;
    private final MapperShapes.Site site;
    private final Map<Class<?>, Writing> writers = new ConcurrentHashMap<>();
    private volatile @Nullable Reading reader;

    ByType(JavaType type, MapperShapes.Site site) {
      this.type = type;
      this.site = site;
    }

    void write(Object value, JsonGenerator json, SerializerProvider provider) throws IOException {
      Writing known = writers.get(value.getClass());
      if (known == null) {
        JavaType actual =
            type.isFinal() ? type : provider.constructSpecializedType(type, value.getClass());
        known =
            new Writing(
                provider.findPrimaryPropertySerializer(actual, site.written()),
                provider.findTypeSerializer(type));
        writers.put(value.getClass(), known);
      }
      if (known.typeIds == null) {
        known.plain.serialize(value, json, provider);
      } else {
        known.plain.serializeWithType(value, json, provider, known.typeIds);
      }
    }

    @Nullable Object read(JsonParser json, DeserializationContext context) throws IOException {
      Reading known = reader;
      if (known == null) {
        known =
            new Reading(
                context.findContextualValueDeserializer(type, site.read()),
                context.getFactory().findTypeDeserializer(context.getConfig(), type));
        reader = known;
      }
      if (json.hasToken(JsonToken.VALUE_NULL)) {
        return known.plain.getNullValue(context);
      }
      return known.typeIds == null
          ? known.plain.deserialize(json, context)
          : known.plain.deserializeWithType(json, context, known.typeIds);
    }
  }
}
