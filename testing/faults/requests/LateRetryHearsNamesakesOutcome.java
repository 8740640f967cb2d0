import dev.leasehold.*;
import java.time.Instant;

/**
 * An order is paid. After the retention its name is free, and a new order under it is refused. Now
 * outcomeOf says REFUSED of the old, paid order, and its unchanged retry is called a reuse whose
 * first outcome was REFUSED. The other way round, an old order that was refused is called APPLIED.
 *
 * <p>Promises: R4 and R8 (an id past the retention is too old, or UNKNOWN), and R1's "true
 * firstOutcome". RequestId: "After that time the name is free for a new request."
 *
 * <p>Cause: a look-up that lacks the id's own receipt takes the newest under its name, even if the
 * id is behind the horizon. Repeats and ReceiptSearch ask whether it is too old only if none is
 * found.
 *
 * <p>The control gives the new orders another name. With "postgres" the store is PostgreSQL.
 */
public class LateRetryHearsNamesakesOutcome {
  static final Command<Long, Long, Long> PAY =
      new Command<>(
          "pay",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (cell, price) -> {
            if (cell.get() < price) throw new RefusedException("not enough gold");
            cell.set(cell.get() - price);
            return cell.get();
          });

  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          Leasehold member = desk.member(PAY).start();
          Table<Long> gold = member.table("gold", Codecs.int64());
          gold.put("ada", 100L);
          gold.put("bo", 0L);
          RequestId old = RequestId.of("order-1", Instant.now());
          gold.apply("ada", PAY, 70L, old);
          Desk.need(
              Desk.outcome(() -> gold.apply("bo", PAY, 70L, old)).startsWith("!Refused"),
              "bo's refusal");
          gold.put("bo", 100L);
          Rig.sleep(14_000);
          Desk.need(
              member.outcomeOf(old, gold.key("ada")) == RequestOutcome.UNKNOWN,
              "the id is forgotten");

          RequestId fresh = RequestId.of(desk.control ? "order-2" : "order-1", Instant.now());
          Desk.need(
              Desk.outcome(() -> gold.apply("ada", PAY, 70L, fresh)).startsWith("!Refused"),
              "ada's refusal");
          gold.apply("bo", PAY, 70L, fresh);

          RequestOutcome paid = member.outcomeOf(old, gold.key("ada"));
          RequestOutcome refused = member.outcomeOf(old, gold.key("bo"));
          String retry;
          try {
            retry = "returned " + gold.apply("ada", PAY, 70L, old);
          } catch (OutcomeUnknownException e) {
            retry = "too old: " + e.isTooOld();
          } catch (RequestIdReusedException e) {
            retry = "reused, first outcome " + e.firstOutcome();
          }
          Rig.say(
              "expected UNKNOWN twice, and too old. The paid order: "
                  + paid
                  + "; the refused one: "
                  + refused
                  + "; the paid one's retry: "
                  + retry);
          return paid == RequestOutcome.REFUSED
              || refused == RequestOutcome.APPLIED
              || retry.startsWith("reused");
        },
        "receipt-retention=10s");
  }
}
