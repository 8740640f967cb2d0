package dev.leasehold.internal.codec;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import dev.leasehold.Limits;
import dev.leasehold.internal.wire.Text;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Jackson, set up so that what it writes reads back as the same value. */
final class Json {
  static final ObjectMapper MAPPER =
      JsonMapper.builder(factory())
          .annotationIntrospector(new NoPolymorphism())
          .addModule(new JavaTimeModule())
          .addModule(
              new SimpleModule("leasehold")
                  .addAbstractTypeMapping(Set.class, LinkedHashSet.class)
                  .addSerializer(String.class, new WellFormedText(false))
                  .addKeySerializer(String.class, new WellFormedText(true)))
          .addModule(new FrozenRecords())
          .disable(
              DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
              DeserializationFeature.ACCEPT_FLOAT_AS_INT,
              DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
          .enable(
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
              DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .disable(
              SerializationFeature.WRITE_DATES_AS_TIMESTAMPS,
              SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS)
          .enable(SerializationFeature.WRITE_DATES_WITH_ZONE_ID)
          .build();

  private Json() {}

  /** Jackson writes names and numbers of any length, so it must read them too. */
  private static JsonFactory factory() {
    return JsonFactory.builder()
        .streamReadConstraints(
            StreamReadConstraints.builder()
                .maxNameLength(Limits.MAX_VALUE_BYTES)
                .maxNumberLength(Limits.MAX_VALUE_BYTES)
                .build())
        .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
        .build();
  }

  private static final class WellFormedText extends JsonSerializer<String> {
    private final boolean mapKey;

    WellFormedText(boolean mapKey) {
      this.mapKey = mapKey;
    }

    @Override
    public void serialize(String text, JsonGenerator out, SerializerProvider provider)
        throws IOException {
      Text.checkWellFormed("a string", text);
      if (mapKey) {
        out.writeFieldName(text);
      } else {
        out.writeString(text);
      }
    }

    @Override
    public boolean isEmpty(SerializerProvider provider, String text) {
      return text.isEmpty();
    }
  }

  /** Stored bytes must never choose which class is loaded. */
  private static final class NoPolymorphism extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(
        MapperConfig<?> config, Annotated annotated) {
      if (annotated.hasAnnotation(JsonTypeInfo.class)) {
        throw new IllegalArgumentException(
            "@JsonTypeInfo is not supported, but " + annotated.getName() + " has it");
      }
      return null;
    }
  }
}
