// A deploy reorders the components of an argument. A true retry through the new build is told that
// its id was reused. With "control", they keep their order.
import dev.leasehold.*;
import java.time.*;
import java.util.*;

public class RetryOfReorderedArgumentSaysReused {
  record OldOrder(int count, String item) {}

  record NewOrder(String item, int count) {}

  static <A> Long buy(Leasehold member, Class<A> type, A order, String id) {
    Command<Long, A, Long> buy =
        new Command<>(
            "buy",
            1,
            Codecs.json(type),
            Codecs.int64(),
            (gold, unused) -> {
              gold.set((gold.get() == null ? 1000 : gold.get()) - 30);
              return gold.get();
            });
    return member.table("gold", Codecs.int64()).apply("ada", buy, order, RequestId.parse(id));
  }

  public static class OldBuild {
    public static void main(String[] args) throws Exception {
      Leasehold member = Service.join();
      Service.serve(member, id -> buy(member, OldOrder.class, new OldOrder(2, "axe"), id));
    }
  }

  public static void main(String[] args) {
    boolean control = args.length > 0;
    Service.check(
        () -> {
          try (Leasehold member = Service.join()) {
            try (Service old = new Service(OldBuild.class)) {
              String id = RequestId.of("order-1", Instant.now()).toString();
              long first = Long.parseLong(old.ask(id));
              String again =
                  Service.outcome(
                      () ->
                          control
                              ? buy(member, OldOrder.class, new OldOrder(2, "axe"), id)
                              : buy(member, NewOrder.class, new NewOrder("axe", 2), id));
              System.out.println("the first try got " + first + ", and its retry " + again);
              return !again.equals("" + first);
            }
          }
        });
  }
}
