// A deploy changes the default count of an order from 1 to 5. The new build then orders 5 under the
// id of an order for 1, and gets its result. A true retry that never sets the count is the very
// same object, so nothing can tell the two apart. With "control", the 5 are in the old class.
import dev.leasehold.*;
import java.time.*;

public class ReuseAfterChangedClassPassesAsRetry {
  public static class Old {
    public static class Order {
      public int count = 1;
    }

    public static void main(String[] args) throws Exception {
      Leasehold member = Service.join();
      Service.serve(member, id -> buy(member, Order.class, new Order(), id));
    }
  }

  public static class Order {
    public int count = 5;
  }

  static <A> Long buy(Leasehold member, Class<A> type, A order, String id) {
    Command<Long, A, Long> buy =
        new Command<>("buy", 1, Codecs.json(type), Codecs.int64(), (orders, given) -> 1L);
    return member.table("orders", Codecs.int64()).apply("ada", buy, order, RequestId.parse(id));
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Leasehold member = Service.join();
              Service old = new Service(Old.class)) {
            String id = RequestId.of("order-1", Instant.now()).toString();
            old.ask(id);
            Old.Order five = new Old.Order();
            five.count = 5;
            String second =
                Service.outcome(
                    () ->
                        args.length > 0
                            ? buy(member, Old.Order.class, five, id)
                            : buy(member, Order.class, new Order(), id));
            System.out.println("the order for 5 gave " + second);
            return second.equals("1");
          }
        });
  }
}
