package dev.leasehold.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.collect.ImmutableTable;
import dev.leasehold.processes.Releases;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.text.SimpleDateFormat;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table's entry has a digest of what a serializer holds, which 0.9.0 and this build share. */
class ReleasedSettingsTest {
  private static final ClassLoader OWN = ReleasedSettingsTest.class.getClassLoader();
  private static final String SOURCE =
      """
      import com.fasterxml.jackson.annotation.*;
      import com.fasterxml.jackson.core.*;
      import com.fasterxml.jackson.databind.*;
      import com.fasterxml.jackson.databind.module.SimpleModule;
      import java.io.IOException;

      public record Purse(Price price, Item item) {
        public record Item(@JsonValue int code, String name) {
          @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
          static Item of(int code) { return new Item(code, code == 1 ? "sword" : "shield"); }
        }

        public record Price(long cents) {}

        public static Purse sample() { return new Purse(new Price(5), Item.of(1)); }

        public static ObjectMapper mapper(Object setting) {
          return new ObjectMapper().registerModule(new SimpleModule()
              .addSerializer(Price.class, new JsonSerializer<Price>() {
                public void serialize(Price price, JsonGenerator out, SerializerProvider all)
                    throws IOException {
                  out.writeString(price.cents() + " " + setting);
                }
              })
              .addDeserializer(Price.class, new JsonDeserializer<Price>() {
                public Price deserialize(JsonParser in, DeserializationContext all)
                    throws IOException {
                  return new Price(Long.parseLong(in.getText().replace(" " + setting, "")));
                }
              }));
        }
      }
      """;

  private static URLClassLoader released;
  private static URLClassLoader game;

  @BeforeAll
  static void load(@TempDir Path folder) throws Exception {
    released = ReleasedCodec.load(Releases.classPath("0.9.0"));
    game = Models.compile(folder, Map.of("Purse", SOURCE));
  }

  @AfterAll
  static void close() throws IOException {
    released.close();
    game.close();
  }

  static Stream<Object> settings() throws ClassNotFoundException {
    return Stream.of(
        "gold",
        new BigDecimal("1.50"),
        RoundingMode.DOWN,
        Locale.FRANCE,
        ZoneId.of("Europe/Paris"),
        Pattern.compile("[a-z]+"),
        List.of("gold", "gems"),
        Set.of("gold", "gems"),
        Map.of("scale", 100),
        DateTimeFormatter.ofPattern("YYYY-ww", Locale.FRANCE),
        new SimpleDateFormat("yyyy-MMM", Locale.FRANCE),
        List.of(game.loadClass("Purse"), game.loadClass("Purse$Price")),
        JsonNodeFactory.instance.objectNode().put("scale", 100),
        ImmutableTable.of("gold", "gems", 100));
  }

  @ParameterizedTest
  @MethodSource("settings")
  void anUnchangedBuildUpgradesAndGoesBack(Object setting) throws Exception {
    ReleasedCodec older = codec(released, setting);
    ReleasedCodec newer = codec(OWN, setting);

    for (ReleasedCodec first : List.of(older, newer)) {
      byte[] shared = older.open(newer.open(older.open(first.open(null))));
      assertThat(older.open(newer.open(shared))).as("the entry comes to rest").isEqualTo(shared);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.9.1", "0.10.0"})
  void soItDoesFromLaterReleasesWhoseEventsItShares(String release) throws Exception {
    try (URLClassLoader library = ReleasedCodec.load(Releases.classPath(release))) {
      for (Object setting : settings().toList()) {
        List<ReleasedCodec> both = List.of(codec(library, setting), codec(OWN, setting));
        Object purse = game.loadClass("Purse").getMethod("sample").invoke(null);
        for (int i = 0; i < 2; i++) {
          ReleasedCodec first = both.get(i);
          ReleasedCodec next = both.get(1 - i);
          byte[] shared = first.open(next.open(first.open(null)));
          assertThat(first.open(next.open(shared))).as("%s", setting).isEqualTo(shared);
          assertThat(next.unseal(first.seal(purse))).as("%s", setting).isEqualTo(purse);
        }
      }
    }
  }

  @Test
  void aSettingThatChangesInTheUpgradeOrTheRollbackIsRefused() throws Exception {
    ReleasedCodec older = codec(released, Map.of("scale", 100));
    ReleasedCodec newer = codec(OWN, Map.of("scale", 1000));
    byte[] ofOlder = older.open(null);
    byte[] ofNewer = newer.open(null);

    assertThatThrownBy(() -> newer.open(ofOlder))
        .hasMessageContainingAll("$.price", "another sense");
    assertThatThrownBy(() -> older.open(ofNewer))
        .hasMessageContainingAll("$.price", "another sense");
  }

  private static ReleasedCodec codec(ClassLoader library, Object setting) throws Exception {
    Class<?> purse = game.loadClass("Purse");
    Object mapper = purse.getMethod("mapper", Object.class).invoke(null, setting);
    return ReleasedCodec.of(library, (ObjectMapper) mapper, purse);
  }
}
