package dev.leasehold.internal.value;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Each line of the sample was written by release 0.3.0, from the value of the same number here. */
class StoredJsonTest {
  enum Rank {
    SQUIRE,
    KNIGHT
  }

  record Item(String name, int count) {}

  record Player(
      long gold,
      boolean isBanned,
      double luck,
      Rank rank,
      UUID id,
      Instant seen,
      byte[] avatar,
      List<Item> bag,
      Set<String> tags,
      Map<Integer, Item> slots) {}

  record Exact(BigDecimal price, ZonedDateTime at, Duration time, float ratio, Object notes) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Annotated(@JsonProperty("g") long gold, String motto, List<String> items) {
    public boolean isRich() {
      return gold > 100;
    }
  }

  static class Bean {
    public Map<String, Long> counts = new HashMap<>();
    private boolean isMuted;
    private int xPos;

    public boolean isMuted() {
      return isMuted;
    }

    public void setMuted(boolean muted) {
      isMuted = muted;
    }

    public int getXPos() {
      return xPos;
    }

    public void setXPos(int to) {
      xPos = to;
    }
  }

  static List<Object> values() {
    Bean bean = new Bean();
    bean.counts.put("wins", 5L);
    bean.setMuted(true);
    bean.setXPos(3);
    Item sword = new Item("é\"😀", 1);
    return List.of(
        new Player(
            500,
            true,
            0.1,
            Rank.KNIGHT,
            new UUID(1, 2),
            Instant.ofEpochSecond(9, 7),
            new byte[] {1},
            List.of(sword),
            Set.of("a"),
            Map.of(1, sword)),
        new Player(0, false, Double.NaN, null, null, null, null, null, null, null),
        new Exact(
            new BigDecimal("1.10"),
            ZonedDateTime.parse("2027-01-05T12:00+01:00[Europe/Paris]"),
            Duration.ofNanos(-1),
            0.1f,
            Map.of("n", List.of(1, "a"))),
        new Annotated(500, null, List.of()),
        bean);
  }

  @Test
  @SuppressWarnings("unchecked") // Each value has its own class's codec.
  void itOpensAndIsWrittenAgainWithTheSameFields() throws IOException {
    List<String> lines;
    try (InputStream in = getClass().getResourceAsStream("values-0.3.0.jsonl")) {
      lines = new String(in.readAllBytes(), UTF_8).lines().toList();
    }
    assertThat(lines).hasSameSizeAs(values());
    ObjectMapper trees = new ObjectMapper();
    for (int i = 0; i < lines.size(); i++) {
      Object value = values().get(i);
      Codec<Object> codec = Codecs.json((Class<Object>) value.getClass());
      assertThat(codec.decode(lines.get(i).getBytes(UTF_8)))
          .usingRecursiveComparison()
          .withEqualsForType(Double::equals, Double.class)
          .isEqualTo(value);
      assertThat(trees.readTree(Value.encode(codec, value).bytes()))
          .isEqualTo(trees.readTree(lines.get(i)));
    }
  }

  static class Purse {
    private long gold;
    private String owner;

    public long getGold() {
      return gold;
    }

    public String getOwner() {
      return owner;
    }
  }

  @Test
  void aPrivateFieldWithOnlyAGetterIsReadAndWritten() {
    Codec<Purse> codec = Codecs.json(Purse.class);
    Purse purse = codec.decode("{\"gold\":500,\"owner\":\"ada\"}".getBytes(UTF_8));
    assertThat(purse.getGold()).isEqualTo(500);
    purse.gold++;
    assertThat(new String(Value.encode(codec, purse).bytes(), UTF_8))
        .isEqualTo("{\"gold\":501,\"owner\":\"ada\"}");
  }
}
