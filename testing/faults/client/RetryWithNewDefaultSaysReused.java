// A deploy adds a field whose default is 1 to a command's argument. A true retry through the new
// build is told that its id was reused. With "control", its default is 0.
import dev.leasehold.*;
import java.time.*;

public class RetryWithNewDefaultSaysReused {
  static int defaultCount;

  public static class OldOrder {
    public String kind = "sword";
  }

  public static class NewOrder extends OldOrder {
    public int count = defaultCount;
  }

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
      Service.serve(member, id -> buy(member, OldOrder.class, new OldOrder(), id));
    }
  }

  public static void main(String[] args) {
    defaultCount = args.length > 0 ? 0 : 1;
    Service.check(
        () -> {
          try (Leasehold member = Service.join();
              Service old = new Service(OldBuild.class)) {
            String id = RequestId.of("order-1", Instant.now()).toString();
            long first = Long.parseLong(old.ask(id));
            NewOrder order = new NewOrder();
            String again = Service.outcome(() -> buy(member, NewOrder.class, order, id));
            System.out.println("the first try got " + first + ", and its retry " + again);
            return !again.equals("" + first);
          }
        });
  }
}
