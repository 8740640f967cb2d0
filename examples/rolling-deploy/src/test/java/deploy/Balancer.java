package deploy;

import static org.awaitility.Awaitility.await;

import deploy.Site.Instance;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * A load balancer and a patient client in one. Each request goes to any instance, and is repeated
 * under its id until the answer is final.
 */
final class Balancer {
  record Request(String method, String path, String id, String body) {}

  record Answer(int status, String body) {
    /** Whether the request would set a field that a running instance lacks. */
    boolean isTooEarly() {
      return status == 503 && body.contains("cannot be set yet");
    }
  }

  static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int MAX_ATTEMPTS = 100;
  private static final int NO_CONNECTION = 0;
  private static final int NO_SUCH_ROUTE = 404;

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<Instance> instances = new CopyOnWriteArrayList<>();
  private final List<Instance> stopping = new CopyOnWriteArrayList<>();
  private final Map<Integer, Integer> statuses = new ConcurrentSkipListMap<>();
  private final LongAccumulator slowestNanos = new LongAccumulator(Math::max, 0);

  void addOnceReady(Instance instance) {
    Request probe = new Request("GET", "/actuator/health/readiness", "", "");
    await(instance.name())
        .atMost(PATIENCE)
        .failFast(instance.name() + " stopped; see its log", () -> !instance.process().isAlive())
        .until(() -> send(instance, probe).status() == 200);
    instances.add(instance);
  }

  /** Notes that an instance is about to get SIGTERM. It is sent requests all the same. */
  void expectStop(Instance instance) {
    stopping.add(instance);
  }

  void remove(Instance instance) {
    instances.remove(instance);
  }

  Answer call(Request request) throws InterruptedException {
    long startNanos = System.nanoTime();
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      List<Instance> choice = List.copyOf(instances);
      Answer answer = send(choice.get(ThreadLocalRandom.current().nextInt(choice.size())), request);
      statuses.merge(answer.status(), 1, Integer::sum);
      if (answer.body().contains("which this build does not know")) {
        throw new AssertionError("An old instance refused " + request + ": " + answer.body());
      }
      // An old build lacks the new build's route.
      if (answer.isTooEarly()
          || !List.of(NO_CONNECTION, NO_SUCH_ROUTE, 503, 504).contains(answer.status())) {
        slowestNanos.accumulate(System.nanoTime() - startNanos);
        return answer;
      }
    }
    throw new AssertionError("No final answer to " + request);
  }

  /** Describes the attempts since the last call. */
  String report() {
    String report =
        "attempts by status "
            + statuses
            + ", slowest request "
            + slowestNanos.getThenReset() / 1_000_000
            + " ms";
    statuses.clear();
    return report;
  }

  private Answer send(Instance instance, Request request) throws InterruptedException {
    HttpRequest built =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + instance.port() + request.path()))
            .method(request.method(), BodyPublishers.ofString(request.body()))
            .headers("Content-Type", "application/json", "Idempotency-Key", request.id())
            .timeout(PATIENCE)
            .build();
    try {
      HttpResponse<String> response = http.send(built, BodyHandlers.ofString());
      // A stopping Tomcat can send its own error page. The game's answers are never HTML.
      boolean cutShort =
          stopping.contains(instance)
              && response.statusCode() == 400
              && response.body().startsWith("<!doctype");
      return new Answer(cutShort ? NO_CONNECTION : response.statusCode(), response.body());
    } catch (IOException e) {
      return new Answer(NO_CONNECTION, e.toString());
    }
  }
}
