package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.TypeFactory;
import com.fasterxml.jackson.databind.util.LRUMap;
import com.fasterxml.jackson.databind.util.LookupCache;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import dev.leasehold.internal.wire.Text;
import java.io.IOException;

/** Jackson, set up so that what it writes reads back as the same value. */
final class Mappers {

  private Mappers() {}

  /** Each codec has a mapper of its own, since a mapper's caches keep classes from unloading. */
  static ObjectMapper create() {
    return JsonMapper.builder(Node.newFactory())
        .annotationIntrospector(new ModelIntrospector())
        .typeFactory(
            TypeFactory.defaultInstance()
                .withCache((LookupCache<Object, JavaType>) new LRUMap<Object, JavaType>(16, 200)))
        .addModule(new Jdk8Module())
        .addModule(new JavaTimeModule())
        .addModule(KeptCollections.module(true))
        .addModule(
            new SimpleModule("leasehold")
                .setDeserializerModifier(new DerivedGetters())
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
            SerializationFeature.FAIL_ON_EMPTY_BEANS,
            SerializationFeature.WRITE_DATES_AS_TIMESTAMPS,
            SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS)
        .enable(SerializationFeature.WRITE_DATES_WITH_ZONE_ID)
        .build();
  }

  /** Returns an application's mapper, if it writes JSON. */
  static ObjectMapper checked(ObjectMapper mapper) {
    String format = mapper.getFactory().getFormatName();
    if (!JsonFactory.FORMAT_NAME_JSON.equals(format)) {
      throw new IllegalArgumentException("The mapper must write JSON, not " + format);
    }
    return KeptCollections.addedTo(mapper);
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
}
