package game;

import dev.leasehold.Feed;
import dev.leasehold.Leasehold;
import game.Rules.Bought;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.http.MediaType;
import org.springframework.http.client.SimpleClientHttpRequestFactory;
import org.springframework.stereotype.Component;
import org.springframework.web.client.RestClient;

/**
 * Posts each purchase to another system, if {@code billing.url} is set. Instances share the work.
 */
@Component
@ConditionalOnProperty("billing.url")
class BillingRelay implements AutoCloseable {
  /** A sale may be posted twice, so billing must drop an id that it has had. */
  record Sale(String id, Instant time, String player, String item, long price) {}

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final RestClient billing;
  private final Feed.Subscription subscription;

  BillingRelay(Leasehold leasehold, @Value("${billing.url}") String url) {
    SimpleClientHttpRequestFactory requests = new SimpleClientHttpRequestFactory();
    requests.setConnectTimeout(TIMEOUT);
    requests.setReadTimeout(TIMEOUT);
    billing = RestClient.builder().requestFactory(requests).baseUrl(url).build();
    subscription = leasehold.events(Rules.PURCHASES).consume("billing", this::post);
  }

  /** Unless billing accepts them, this throws, and the purchases come again. */
  private void post(List<Feed.Event<Bought>> purchases) {
    List<Sale> sales = purchases.stream().map(BillingRelay::saleOf).toList();
    billing
        .post()
        .contentType(MediaType.APPLICATION_JSON)
        .body(sales)
        .retrieve()
        // By itself the client throws only from 400 up, and would take a redirect for success.
        .onStatus(
            status -> !status.is2xxSuccessful(),
            (request, response) -> {
              throw new IllegalStateException("Billing answered " + response.getStatusCode());
            })
        .toBodilessEntity();
  }

  private static Sale saleOf(Feed.Event<Bought> event) {
    Bought bought = event.value();
    return new Sale(event.id(), event.time(), event.key(), bought.item(), bought.price());
  }

  @Override
  public void close() {
    subscription.close();
  }
}
