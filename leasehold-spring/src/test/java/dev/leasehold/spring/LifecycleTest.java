package dev.leasehold.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.internal.net.LinkFilter;
import dev.leasehold.testkit.EmbeddedCluster;
import dev.leasehold.testkit.Fault;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.availability.AvailabilityChangeEvent;
import org.springframework.boot.availability.ReadinessState;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

@Timeout(120)
class LifecycleTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @AutoClose private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final HttpClient http = HttpClient.newHttpClient();

  @EnableAutoConfiguration
  @RestController
  static class Service {
    final CountDownLatch arrived = new CountDownLatch(1);
    final CountDownLatch proceed = new CountDownLatch(1);
    final Table<Long> gold;

    Service(Leasehold member) {
      gold = member.table("gold", Codecs.int64());
    }

    @GetMapping("/slow")
    void slow() throws InterruptedException {
      arrived.countDown();
      proceed.await();
      gold.put("ada", 7L);
    }
  }

  @Test
  void aMemberThatIsCutOffIsUnreadyButLive() {
    Leasehold member = cluster.member();
    try (var app =
        application()
            .initializers(c -> c.getBeanFactory().registerSingleton("member", member))
            .run()) {
      await().atMost(PATIENCE).until(() -> status(app, "/actuator/health/readiness").get() == 200);

      try (Fault cut = cluster.cutOff(member)) {
        await()
            .atMost(PATIENCE)
            .until(() -> status(app, "/actuator/health/readiness").get() == 503);
        assertThat(status(app, "/actuator/health/liveness").join()).isEqualTo(200);
      }
      await().atMost(PATIENCE).until(() -> status(app, "/actuator/health/readiness").get() == 200);

      AvailabilityChangeEvent.publish(app, ReadinessState.REFUSING_TRAFFIC);
      assertThat(status(app, "/actuator/health/readiness").join()).isEqualTo(503);
    }
  }

  @Test
  void anOutageOfTheCoordinatorLeavesAMemberReady() {
    Leasehold member = cluster.member();
    try (var app =
        application()
            .initializers(c -> c.getBeanFactory().registerSingleton("member", member))
            .run()) {
      LinkFilter.set((peer, outgoing) -> !peer.toString().equals(cluster.coordinators()));
      try {
        await().atMost(PATIENCE).until(() -> !member.isReady());
        await()
            .atMost(PATIENCE)
            .until(() -> status(app, "/actuator/health/readiness").get() == 200);
        assertThat(member.isReady()).isFalse();
      } finally {
        LinkFilter.set(null);
      }
      member.close();
      assertThat(status(app, "/actuator/health/readiness").join()).isEqualTo(503);
    }
  }

  @Test
  void healthIsDownWhileTheStoreDoesNotAnswerAndTheProbesAreNot() {
    Leasehold member = cluster.member();
    try (var app =
        application()
            .initializers(c -> c.getBeanFactory().registerSingleton("member", member))
            .run()) {
      await().atMost(PATIENCE).until(() -> status(app, "/actuator/health").get() == 200);

      try (Fault deaf = cluster.loseRepliesTo(member)) {
        var unused = app.getBean(Service.class).gold.withTimeout(PATIENCE).async().get("ada");
        await().atMost(PATIENCE).until(() -> status(app, "/actuator/health").get() == 503);
        assertThat(status(app, "/actuator/health/readiness").join()).isEqualTo(200);
        assertThat(status(app, "/actuator/health/liveness").join()).isEqualTo(200);
      }
      await().atMost(PATIENCE).until(() -> status(app, "/actuator/health").get() == 200);
    }
  }

  @Test
  void shutdownFinishesRequestsAndThenGivesKeysUp() throws Exception {
    var app = application().run("--leasehold.coordinators=" + cluster.coordinators());
    Service service = app.getBean(Service.class);
    Leasehold member = app.getBean(Leasehold.class);
    assertThat(status(app, "/actuator/metrics/leasehold.writes").get()).isEqualTo(200);
    CompletableFuture<Integer> slow = status(app, "/slow");
    service.arrived.await();

    CompletableFuture<Void> closed = CompletableFuture.runAsync(app::close);
    // A request that arrives just as the server stops listening is neither answered nor refused.
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                status(app, "/")
                    .handle((status, refused) -> refused != null)
                    .completeOnTimeout(false, 1, TimeUnit.SECONDS)
                    .get());
    service.proceed.countDown();

    assertThat(slow.get()).isEqualTo(200);
    closed.get();
    assertThat(member.isReady()).isFalse();
    assertThat(cluster.member().table("gold", Codecs.int64()).get("ada")).isEqualTo(7);
  }

  private static SpringApplicationBuilder application() {
    return new SpringApplicationBuilder(Service.class)
        .properties(
            "server.port=0",
            "server.address=127.0.0.1",
            "management.endpoints.web.exposure.include=health,metrics",
            "management.endpoint.health.probes.enabled=true");
  }

  private CompletableFuture<Integer> status(ConfigurableApplicationContext app, String path) {
    URI uri =
        URI.create(
            "http://127.0.0.1:" + app.getEnvironment().getProperty("local.server.port") + path);
    return http.sendAsync(
            HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.discarding())
        .thenApply(HttpResponse::statusCode);
  }
}
