package dev.leasehold.http;

import static dev.leasehold.http.Client.KEY;
import static dev.leasehold.http.Client.newKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.Codecs;
import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Digest;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What clients see of less usual classes: their numbers, their tags and their schemas. */
@Timeout(120)
class FormsTest {
  record Counts(OptionalLong guild, AtomicLong seen) {
    @JsonProperty
    public long next() {
      return seen.get() + 1;
    }
  }

  record Lobby(LinkedHashSet<String> queue, Map<String, Integer> seats) {}

  sealed interface Result<T> {}

  record Done<T>(T value) implements Result<T> {}

  record Denied<T>(String why) implements Result<T> {}

  @AutoClose final Game game = new Game();
  final Client client = game.client("shop", "read:it", "write:it", "read:other");

  @Test
  void aLongInAHolderOrFromAGetterIsAString() {
    game.member.table("it", Codecs.json(Counts.class));
    String counts =
        "{'guild':'9007199254740993','seen':'9007199254740994','next':'9007199254740995'}";
    client.put("it/a", counts).is(204);
    assertThat(client.get("it/a").text()).isEqualTo(counts);
    client.put("it/a", "{'guild':null,'seen':1}").is(204);
  }

  @Test
  void aTagChangesWithAnOrderThatTheValueKeeps() {
    game.member.table("it", Codecs.json(Lobby.class));
    String first = "{'queue':['ada','bo'],'seats':{'ada':1,'bo':2}}";
    for (String moved :
        new String[] {
          first.replace("'ada','bo'", "'bo','ada'"),
          first.replace("'ada':1,'bo':2", "'bo':2,'ada':1")
        }) {
      String tag = client.put("it/a", first).is(204).header("etag");
      client.get("it/a", "If-None-Match", tag).is(304);
      client.put("it/a", moved, KEY, newKey(), "If-Match", tag).is(204);
      client.get("it/a", "If-None-Match", tag).is(200);
      client.put("it/a", first, KEY, newKey(), "If-Match", tag).is(412);
    }
  }

  @Test
  void untilAnUpgradeHasEndedATagIsThatOfTheLastRelease() {
    ValueForm<Map<String, Long>> form = new ValueForm<>(Codecs.json(new TypeReference<>() {}));
    Map<String, Long> seats = new LinkedHashMap<>(Map.of("ada", 1L, "bo", 2L));
    long earlier = Digest.ofState(seats, Comparison.ALL_FIELDS, true, field -> false).orElseThrow();

    assertThat(form.tagOf(seats, false))
        .contains(HexFormat.of().toHexDigits(earlier))
        .isNotEqualTo(form.tagOf(seats, true));
  }

  @Test
  void aSmallValueAmongLargeOnesNeedsNoRoom() {
    ValueForm<String> form = new ValueForm<>(Codecs.string());
    String large = "x".repeat(4_000_000);
    assertThat(form.json(large)).hasSizeGreaterThan(large.length());

    assertThat(form.likelyCost(large)).isGreaterThan(large.length());
    assertThat(form.likelyCost("few")).isZero();
  }

  @Test
  void eachUseOfAGenericSealedTypeHasItsOwnSchema() {
    game.member.table("it", Codecs.json(new TypeReference<Result<Long>>() {}));
    game.member.table("other", Codecs.json(new TypeReference<Result<Boolean>>() {}));
    JsonNode api = client.send("GET", "openapi.json", "").is(200).json();
    assertThat(typeOfDone(api, "it")).isEqualTo("string");
    assertThat(typeOfDone(api, "other")).isEqualTo("boolean");
  }

  private static String typeOfDone(JsonNode api, String table) {
    JsonNode get = api.path("paths").path("/v1/tables/" + table + "/keys/{key}").path("get");
    String result = get.at("/responses/200/content/application~1json/schema/$ref").asText();
    String done = api.at(result.substring(1) + "/discriminator/mapping/Done").asText();
    return api.at(done.substring(1) + "/properties/value/type").asText();
  }
}
