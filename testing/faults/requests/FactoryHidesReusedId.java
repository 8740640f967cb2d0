import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * An order's record has a static factory that reads the clock, as many do. One build, with no
 * deploy and no fault, uses an id for an order that costs too much, and then for one of 1 gold. The
 * second is told "not enough gold", the first one's refusal, with no hint that its id was used.
 * After an order that was applied, another amount is called unverified, which invites the caller to
 * take it for a success. On 0.10.0 both throw RequestIdReusedException.
 *
 * <p>Promise: the guide, "with other arguments, the call throws RequestIdReusedException". It names
 * as an exception only a field "that its class fills by a setting or the clock". Item and amount
 * are assigned as they are given.
 *
 * <p>Cause: AdjustedFields counts all fields of a class with a factory that reads the clock, a
 * random number or any static field. RetryCheck then says UNCOMPARED, and EarlierReceipt.judge
 * replays a refusal for that as for a retry.
 *
 * <p>The control's record has no factory.
 */
public class FactoryHidesReusedId {
  public interface Priced {
    long gold();
  }

  public record Order(String item, long gold, Instant placed) implements Priced {
    /** This program never calls it. */
    public static Order now(String item, long gold) {
      return new Order(item, gold, Instant.now());
    }
  }

  public record PlainOrder(String item, long gold, Instant placed) implements Priced {}

  public static class Service {
    public static void main(String[] args) {
      if (Boolean.parseBoolean(args[0]))
        serve(PlainOrder.class, (item, gold) -> new PlainOrder(item, gold, Instant.EPOCH));
      else serve(Order.class, (item, gold) -> new Order(item, gold, Instant.EPOCH));
    }

    static <O extends Priced> void serve(
        Class<O> type, java.util.function.BiFunction<String, Long, O> order) {
      Command<Long, O, Long> buy =
          new Command<>(
              "buy",
              1,
              Codecs.json(type),
              Codecs.int64(),
              (purse, given) -> {
                if (purse.get() < given.gold()) throw new RefusedException("not enough gold");
                purse.set(purse.get() - given.gold());
                return purse.get();
              });
      Leasehold member = Leasehold.builder().coordinators("127.0.0.1:7400").register(buy).start();
      Table<Long> purses = member.table("purse", Codecs.int64());
      purses.put("ada", 100L);
      int reused = 0;
      for (long first : new long[] {500, 50}) {
        RequestId id = RequestId.of("order-" + first, Instant.now());
        String one = Desk.outcome(() -> purses.apply("ada", buy, order.apply("sword", first), id));
        String two = Desk.outcome(() -> purses.apply("ada", buy, order.apply("potion", 1L), id));
        System.out.println("a sword for " + first + ": " + one + "\n  a potion for 1: " + two);
        if (two.startsWith("!RequestIdReusedException")) reused++;
      }
      Runtime.getRuntime().halt(reused == 2 ? 10 : 11);
    }
  }

  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          int exit =
              new ProcessBuilder("java", "-cp", Desk.CP, Service.class.getName(), "" + desk.control)
                  .inheritIO()
                  .start()
                  .waitFor();
          Desk.need(exit == 10 || exit == 11, "the service runs");
          return exit == 11;
        });
  }
}
