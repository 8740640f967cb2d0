package dev.leasehold.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.http.HttpRanking;
import dev.leasehold.http.HttpTokens;
import dev.leasehold.processes.Ports;
import dev.leasehold.testkit.EmbeddedCluster;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.FilteredClassLoader;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.context.annotation.Bean;

class HttpTest {
  @AutoClose private final EmbeddedCluster cluster = EmbeddedCluster.start();

  private final ApplicationContextRunner runner =
      new ApplicationContextRunner()
          .withConfiguration(AutoConfigurations.of(LeaseholdAutoConfiguration.class))
          .withBean(Leasehold.class, cluster::member);

  static class Sessions {
    @Bean
    Table<String> sessions(Leasehold member) {
      return member.table("session", Codecs.string()).expiringAfter(Duration.ofMinutes(1));
    }
  }

  @Test
  void onePropertyServesTheMemberThroughItsTableBeans() {
    int port = Ports.reserve();
    String secret = new HttpTokens(cluster.member()).add("login", "write:session");
    runner
        .withUserConfiguration(Sessions.class)
        .withPropertyValues("leasehold.http.listen=127.0.0.1:" + port)
        .run(
            context -> {
              assertThat(put(port, secret)).isEqualTo(204);
              Table<?> sessions = context.getBean(Table.class);
              assertThat(sessions.get("ada")).isEqualTo("online");
              cluster.advanceTime(Duration.ofMinutes(2));
              assertThat(sessions.get("ada")).isNull();
            });
    assertThatThrownBy(() -> put(port, secret)).isInstanceOf(ConnectException.class);
  }

  static class Scores {
    record Score(long points) {}

    @Bean
    HttpRanking points(Leasehold member) {
      Table<Score> scores = member.table("score", Codecs.json(Score.class));
      scores.changes().keepFor(Duration.ofMinutes(10));
      scores.put("ada", new Score(7));
      return new HttpRanking(scores, "points", scores.ranking("points"));
    }
  }

  @Test
  void aRankingThatIsABeanIsServedAndRequestsAreTimed() {
    int port = Ports.reserve();
    String secret = new HttpTokens(cluster.member()).add("site", "read:score");
    HttpRequest top =
        HttpRequest.newBuilder(
                URI.create(
                    "http://127.0.0.1:" + port + "/v1/tables/score/rankings/points?catch-up=true"))
            .header("Authorization", "Bearer " + secret)
            .build();
    runner
        .withUserConfiguration(Scores.class)
        .withBean(SimpleMeterRegistry.class)
        .withPropertyValues("leasehold.http.listen=127.0.0.1:" + port)
        .run(
            context -> {
              assertThat(
                      HttpClient.newHttpClient()
                          .send(top, HttpResponse.BodyHandlers.ofString())
                          .body())
                  .contains("ada");
              assertThat(put(port, secret)).isEqualTo(403);

              assertThat(
                      context.getBean(MeterRegistry.class).get("leasehold.http.requests").timers())
                  .extracting(
                      t ->
                          t.getId().getTag("call")
                              + " "
                              + t.getId().getTag("status")
                              + " "
                              + t.count())
                  .containsExactlyInAnyOrder("rank 200 1", "none 403 1");
            });
  }

  private static int put(int port, String secret) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + port + "/v1/tables/session/keys/ada"))
            .headers("Authorization", "Bearer " + secret, "Idempotency-Key", "in@" + Instant.now())
            .PUT(HttpRequest.BodyPublishers.ofString("\"online\""))
            .build();
    return HttpClient.newHttpClient()
        .send(request, HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }

  @Test
  void thePropertyNamesTheModuleThatItNeeds() {
    runner
        .withClassLoader(new FilteredClassLoader("dev.leasehold.http"))
        .withPropertyValues("leasehold.http.listen=127.0.0.1:0")
        .run(
            context ->
                assertThat(context).getFailure().hasStackTraceContaining("add the dependency"));
  }
}
