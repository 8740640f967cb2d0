// A deploy renames COIN to GOLD, with aliases in both builds. The retry of an order through the new
// build is told that its id is reused. With "control", it goes through the old build.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.time.*;
import java.util.*;

public class RetryAfterRenamedConstantSaysReused {
  public static class Old {
    enum Currency {
      @JsonAlias("GOLD")
      COIN,
      GEM
    }

    record Order(Currency currency) {}

    public static void main(String[] args) throws Exception {
      Leasehold member = Service.join();
      Service.serve(member, id -> buy(member, Order.class, new Order(Currency.COIN), id));
    }
  }

  enum Currency {
    @JsonAlias("COIN")
    GOLD,
    GEM
  }

  record Order(Currency currency) {}

  static <A> Long buy(Leasehold member, Class<A> type, A order, String id) {
    Command<Long, A, Long> buy =
        new Command<>(
            "buy",
            1,
            Codecs.json(type),
            Codecs.int64(),
            (orders, given) -> {
              orders.set(orders.get() == null ? 1 : orders.get() + 1);
              return orders.get();
            });
    return member.table("orders", Codecs.int64()).apply("ada", buy, order, RequestId.parse(id));
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Leasehold member = Service.join();
              Service old = new Service(Old.class)) {
            String id = RequestId.of("order-1", Instant.now()).toString();
            long first = Long.parseLong(old.ask(id));
            String retry =
                args.length > 0
                    ? old.ask(id)
                    : Service.outcome(() -> buy(member, Order.class, new Order(Currency.GOLD), id));
            System.out.println("the first try gave " + first + ", and the retry " + retry);
            return !retry.equals("1");
          }
        });
  }
}
