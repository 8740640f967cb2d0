package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.testkit.EmbeddedCluster;
import java.io.IOException;
import java.lang.reflect.Method;
import java.util.Base64;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A deserializer reaches classes and settings that are not stored, as one in Spring does. */
class FrameworkDeserializerTest {
  record Item(String id) {}

  /** Its getter leads to classes of the JDK that lead back to themselves. */
  static final class Listener {
    Method callback;

    public Method getCallback() {
      return callback;
    }
  }

  static final class ItemReader extends JsonDeserializer<Item> {
    private final Map<String, String> settings;

    ItemReader(Map<String, String> settings) {
      this.settings = settings;
    }

    @Override
    public Item deserialize(JsonParser in, DeserializationContext all) throws IOException {
      JsonNode item = in.readValueAsTree();
      if (item.has("listener")) {
        all.readTreeAsValue(item.get("listener"), Listener.class);
      }
      String id = item.get("id").asText();
      return new Item(settings.getOrDefault("renamed." + id, id));
    }
  }

  private record Armoured(Codec<Item> inner) implements Codec<Item> {
    @Override
    public byte[] encode(Item value) {
      return Base64.getEncoder().encode(inner.encode(value));
    }

    @Override
    public Item decode(byte[] bytes) {
      return inner.decode(Base64.getDecoder().decode(bytes));
    }

    @Override
    public String kind() {
      return "own";
    }
  }

  private static Codec<Item> json(String profile) {
    ItemReader reader = new ItemReader(Map.of("profile", profile));
    return Codecs.json(
        new ObjectMapper().registerModule(new SimpleModule().addDeserializer(Item.class, reader)),
        Item.class);
  }

  @Test
  void itMayReachCircularClassesOfALibrary() {
    requireBothOpen(json("eu"), json("eu"));
  }

  @Test
  void behindAWrapperItsSettingsMayDiffer() {
    requireBothOpen(new Armoured(json("eu")), new Armoured(json("us")));
  }

  private static void requireBothOpen(Codec<Item> first, Codec<Item> second) {
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      cluster.member().table("item", first).put("ada", new Item("sword"));
      assertThat(cluster.member().table("item", second).get("ada").id).isEqualTo("sword");
    }
  }
}
