package dev.leasehold.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.RequestId;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.UnverifiedRetryException;
import dev.leasehold.processes.Releases;
import dev.leasehold.processes.ServerProcesses;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A request that a released member made is retried after its argument has gained a field. */
class ReleasedReceiptsTest {
  @TempDir Path folder;

  static class Order {
    public String item = "sword";
    public int count;
    public boolean wrapped = true;
    public String coupon;
  }

  static final class NotedOrder extends Order {
    public String note;
  }

  /** It also runs on a release's jars. */
  static final class Shop {
    private Shop() {}

    static <A extends Order> long buy(Leasehold member, Class<A> type, int count, String id)
        throws ReflectiveOperationException {
      A order = type.getDeclaredConstructor().newInstance();
      order.item = "axe";
      order.count = count;
      return buy(member, type, order, id);
    }

    static <A extends Order> long buy(Leasehold member, Class<A> type, A order, String id) {
      Command<Long, A, Long> buy =
          new Command<>(
              "buy",
              1,
              Codecs.json(type),
              Codecs.int64(),
              (gold, unused) -> {
                gold.set((gold.get() == null ? 100 : gold.get()) - 30);
                return gold.get();
              });
      return member.table("gold", Codecs.int64()).apply("ada", buy, order, RequestId.parse(id));
    }

    public static void main(String[] args) throws ReflectiveOperationException {
      try (Leasehold member = Leasehold.builder().coordinators(args[0]).start()) {
        System.out.println("left " + buy(member, Order.class, 2, args[1]));
      }
    }
  }

  @Test
  void aReceiptOf072MatchesOnlyItsRetry() throws Exception {
    retryRequestMadeWith(
        Releases.classPath("0.7.2"), UnverifiedRetryException.class, "An earlier release");
  }

  @Test
  void aReceiptOf080MatchesOnlyItsRetry() throws Exception {
    retryRequestMadeWith(
        Releases.classPath("0.8.0"), UnverifiedRetryException.class, "An earlier release");
  }

  @Test
  void aReceiptOf090MatchesOnlyItsRetry() throws Exception {
    retryRequestMadeWith(Releases.classPath("0.9.0"), RequestIdReusedException.class, "order-1");
  }

  @Test
  void aReceiptOf091MatchesOnlyItsRetry() throws Exception {
    retryRequestMadeWith(Releases.classPath("0.9.1"), RequestIdReusedException.class, "order-1");
  }

  @Test
  void aReceiptOf0100MatchesOnlyItsRetry() throws Exception {
    retryRequestMadeWith(Releases.classPath("0.10.0"), RequestIdReusedException.class, "order-1");
  }

  @Test
  void aReceiptOf0110MatchesOnlyItsRetry() throws Exception {
    retryRequestMadeWith(Releases.classPath("0.11.0"), RequestIdReusedException.class, "order-1");
  }

  @Test
  void aReceiptOf0111MatchesOnlyItsRetry() throws Exception {
    retryRequestMadeWith(Releases.classPath("0.11.1"), RequestIdReusedException.class, "order-1");
  }

  @Test
  void aReceiptOf0120MatchesOnlyItsRetry() throws Exception {
    retryRequestMadeWith(Releases.classPath("0.12.0"), RequestIdReusedException.class, "order-1");
  }

  /** Takes what another request under the same id is answered, with a part of its message. */
  private void retryRequestMadeWith(String jars, Class<?> answerToReuse, String message)
      throws Exception {

    String id = RequestId.of("order-1", Instant.now()).toString();
    try (var cluster = ServerProcesses.withShards(folder, jars, 1).start()) {
      assertThat(cluster.run(Shop.class, id)).contains("left 70");
      try (Leasehold member = Realm.builder(cluster.upgrade().coordinator()).start()) {
        assertThat(Shop.buy(member, NotedOrder.class, 2, id)).isEqualTo(70);
        assertThatThrownBy(() -> Shop.buy(member, NotedOrder.class, 3, id))
            .isInstanceOf(answerToReuse)
            .hasMessageContaining(message);
        Order other = new Order();
        other.item = "axe";
        other.count = 2;
        other.coupon = "half";
        assertThatThrownBy(() -> Shop.buy(member, Order.class, other, id))
            .isInstanceOf(answerToReuse);
        assertThat(member.table("gold", Codecs.int64()).get("ada")).isEqualTo(70);
      }
    }
  }
}
