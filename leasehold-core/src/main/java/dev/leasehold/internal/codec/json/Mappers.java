package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.std.StdKeySerializers;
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
    ObjectMapper mapper =
        JsonMapper.builder(Node.newFactory())
            .annotationIntrospector(new ModelIntrospector())
            .typeFactory(
                TypeFactory.defaultInstance()
                    .withCache(
                        (LookupCache<Object, JavaType>) new LRUMap<Object, JavaType>(16, 200)))
            .addModule(new Jdk8Module())
            .addModule(new JavaTimeModule())
            .addModule(KeptCollections.module(true))
            .addModule(
                new SimpleModule("leasehold")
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
    return finished(mapper);
  }

  private static ObjectMapper finished(ObjectMapper mapper) {
    mapper.setSerializerFactory(
        mapper.getSerializerFactory().withSerializerModifier(new SqlDates()));
    DerivedGetters.addTo(mapper);
    return mapper;
  }

  /** Returns a copy of an application's mapper, whose bytes every process can parse. */
  @SuppressWarnings("deprecation") // A builder cannot change the factory of an existing mapper.
  static ObjectMapper copyOf(ObjectMapper given) {
    String format = given.getFactory().getFormatName();
    if (!JsonFactory.FORMAT_NAME_JSON.equals(format)) {
      throw new IllegalArgumentException("The mapper must write JSON, not " + format);
    }
    // The method copy() fails for a subclass that does not override it.
    ObjectMapper mapper =
        new ObjectMapper(given) {
          private static final long serialVersionUID = 1;
        };
    // Whether names collide depends on a seed that each process draws for itself.
    mapper.getFactory().disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW);
    // Some versions of Jackson parse half of a surrogate pair in a name, and others do not.
    mapper.setSerializerFactory(
        mapper.getSerializerFactory().withSerializerModifier(new CheckedKeys()));
    KeptCollections.addTo(mapper);
    return finished(mapper);
  }

  /**
   * Returns a copy that hands objects back to their shapes, which also find their unknown fields.
   */
  static ObjectMapper withCallbacks(ObjectMapper plain, MapperBinding binding) {
    return new CallingBack(plain, binding)
        .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
  }

  private static final class CallingBack extends ObjectMapper {
    private static final long serialVersionUID = 1;

    CallingBack(ObjectMapper plain, MapperBinding binding) {
      super(plain);
      _serializerFactory = Callbacks.addTo(_serializerFactory, binding);
      _deserializationContext =
          _deserializationContext.with(
              Callbacks.addTo(_deserializationContext.getFactory(), binding));
    }
  }

  private static final class CheckedKeys extends BeanSerializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public JsonSerializer<?> modifyKeySerializer(
        SerializationConfig config, JavaType type, BeanDescription bean, JsonSerializer<?> given) {
      return given instanceof StdKeySerializers.StringKeySerializer
          ? new WellFormedText(true)
          : given;
    }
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
