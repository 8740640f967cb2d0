import dev.leasehold.*;
import java.time.Instant;

/**
 * A procedure's argument has a field whose default is the time. The client sends it as null, as
 * C#'s and Python's serializers do with a field that is unset. The request is applied. Its retry,
 * with the same key and the same body, never gets the first result, but 409 "unverified-retry". It
 * tests docs/http.md: "repeat the same key and body on every retry". In the control the client
 * leaves the field out.
 */
public class RetryWithNullFieldLosesResult {
  record Order(long price, Instant placedAt) {
    Order {
      placedAt = placedAt == null ? Instant.now() : placedAt;
    }
  }

  static final Command<Long, Order, Long> BUY =
      new Command<>(
          "buy",
          1,
          Codecs.json(Order.class),
          Codecs.int64(),
          (gold, order) -> {
            gold.set((gold.get() == null ? 100 : gold.get()) - order.price());
            return gold.get();
          });

  public static void main(String[] args) throws Exception {
    if (args.length > 1) {
      Leasehold member = Leasehold.builder().coordinators(args[1]).register(BUY).start();
      member.table("gold", Codecs.int64());
      Served.listen(member, args[2]);
      return;
    }
    Rig rig = new Rig(1, 1, 170).up();
    String token = Served.token(rig, "shop read:gold run:buy:gold");
    Served http = new Served(rig, RetryWithNullFieldLosesResult.class, 7480, "-Xmx512m");
    String time = args.length == 1 ? "" : ",'placedAt':null";
    String body =
        Served.json(
            "{'keys':[{'table':'gold','key':'ada'}],'argument':{'price':'30'" + time + "}}");
    String key = Served.newKey();

    Served.Reply first = http.call(token, "POST", "procedures/buy/1", body, "Idempotency-Key", key);
    Rig.say("the first try: " + first);
    Served.need(first.status() == 200 || first.status() == 400, "it is applied, or refused as bad");
    boolean differs = false;
    for (int i = 0; i < 3; i++) {
      Rig.sleep(1000);
      Served.Reply again =
          http.call(token, "POST", "procedures/buy/1", body, "Idempotency-Key", key);
      Rig.say("the same again: " + again);
      differs |= again.status() != first.status();
    }
    Rig.say("the player's gold: " + http.call(token, "GET", "tables/gold/keys/ada", null));
    Served.verdict(differs, "an identical retry does not get the first outcome");
  }
}
