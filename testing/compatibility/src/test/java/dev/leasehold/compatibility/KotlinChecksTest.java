package dev.leasehold.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.http.HttpTokens;
import dev.leasehold.http.LeaseholdHttp;
import dev.leasehold.internal.codec.OutsideBytes;
import dev.leasehold.testkit.EmbeddedCluster;
import java.net.URI;
import java.net.URLClassLoader;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A value class is stored as its bare content, which clients must not get to see or set as it is.
 */
class KotlinChecksTest {
  private static final String SOURCE =
      """
      @JvmInline value class Gold(val n: Long) { init { require(n >= 0) { "gold is negative" } } }
      @JvmInline value class Price(val gold: Gold)
      @JvmInline value class Name(val text: String) { init { require(text != "") { "no name" } } }
      data class Offer(val gold: Gold, val price: Price, val tips: List<Gold>, val by: Name?)
      data class Hero(val level: UByte, val points: UInt, val id: ULong)
      data class Bag(val items: List<String>)
      data class Log(val took: kotlin.time.Duration)
      """;

  @Test
  void aClientsValueMustPassItsChecks(@TempDir Path folder) throws Exception {
    Path source = Files.writeString(folder.resolve("offer.kt"), SOURCE);
    try (URLClassLoader loader = KotlinTest.compile(source, folder.resolve("classes"))) {
      Codec<?> codec = Codecs.json(loader.loadClass("Offer"));
      String sound = "{'gold':1,'price':2,'tips':[{'n':3}],'by':null}";
      assertThat(OutsideBytes.readFromClient(codec, json(sound)).unknown()).isNull();
      for (String amount : new String[] {"1", "2", "3"}) {
        byte[] negative = json(sound.replace(amount, "-" + amount));
        assertThatThrownBy(() -> OutsideBytes.readFromClient(codec, negative))
            .isInstanceOf(CodecException.class)
            .hasMessageContaining("gold is negative");
        assertThat(codec.decode(negative)).as("what is stored stays readable").isNotNull();
      }
      assertThatThrownBy(
              () -> OutsideBytes.readFromClient(codec, json(sound.replace("null", "''"))))
          .hasMessageContaining("no name");
    }
  }

  @Test
  void clientsSeeUnsignedNumbersByTheirValues(@TempDir Path folder) throws Exception {
    Path source = Files.writeString(folder.resolve("offer.kt"), SOURCE);
    try (URLClassLoader loader = KotlinTest.compile(source, folder.resolve("classes"));
        EmbeddedCluster cluster = EmbeddedCluster.start()) {
      Leasehold member = cluster.member();
      Table<?> heroes = member.table("hero", Codecs.json(loader.loadClass("Hero")));
      String secret = new HttpTokens(member).add("site", "read:hero", "write:hero");
      try (LeaseholdHttp server = LeaseholdHttp.start(member, "127.0.0.1:0")) {
        HttpRequest.Builder ada =
            HttpRequest.newBuilder(
                    URI.create("http://127.0.0.1:" + server.port() + "/v1/tables/hero/keys/ada"))
                .header("Authorization", "Bearer " + secret);
        String hero = "{'level':200,'points':3000000000,'id':'18446744073709551615'}";
        assertThat(put(ada, hero)).isEqualTo(204);
        assertThat(heroes.get("ada"))
            .hasToString("Hero(level=200, points=3000000000, id=18446744073709551615)");
        assertThat(send(ada.GET()).body()).isEqualTo(json(hero));
        assertThat(put(ada, hero.replace("200", "-56"))).isEqualTo(400);
        assertThat(put(ada, hero.replace("200", "256"))).isEqualTo(400);
      }
    }
  }

  /** Shows known issues, and fails once one of them has been fixed. */
  @Test
  void aNullElementAndADurationsBitsPass(@TempDir Path folder) throws Exception {
    Path source = Files.writeString(folder.resolve("offer.kt"), SOURCE);
    try (URLClassLoader loader = KotlinTest.compile(source, folder.resolve("classes"))) {
      Codec<?> bags = Codecs.json(loader.loadClass("Bag"));
      assertThat(OutsideBytes.readFromClient(bags, json("{'items':[null]}")).value())
          .as("Expected to fail: a client cannot put null into a List<String>")
          .hasToString("Bag(items=[null])");
      Codec<?> logs = Codecs.json(loader.loadClass("Log"));
      assertThat(OutsideBytes.readFromClient(logs, json("{'took':2}")).value())
          .as("Expected to fail: clients send a Duration in a unit, and not as its bits")
          .hasToString("Log(took=1ns)");
    }
  }

  private static int put(HttpRequest.Builder key, String body) throws Exception {
    key.setHeader("Idempotency-Key", UUID.randomUUID() + "@" + Instant.now());
    return send(key.PUT(HttpRequest.BodyPublishers.ofByteArray(json(body)))).statusCode();
  }

  private static HttpResponse<byte[]> send(HttpRequest.Builder request) throws Exception {
    return HttpClient.newHttpClient()
        .send(
            request.version(HttpClient.Version.HTTP_1_1).build(),
            HttpResponse.BodyHandlers.ofByteArray());
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
