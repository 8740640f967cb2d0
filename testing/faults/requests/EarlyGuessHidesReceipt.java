import dev.leasehold.*;
import java.time.*;

/**
 * docs/operations.md: "The command goes by the name, and shows the time with which it ran. If you
 * lack the time, give the earliest at which the order may have been made." An order is paid now,
 * and support asks with a time 25 hours ago. 0.9.1 says applied, with the true time and the result.
 * This build finds the receipt, hides it, and says unknown ("There is no receipt").
 *
 * <p>Cause: RequestCommand goes through Finding.of, which drops a namesake if the id is past the
 * retention. The command could show it with its own time.
 *
 * <p>With "postgres" the store is PostgreSQL.
 */
public class EarlyGuessHidesReceipt {
  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          Instant now = Instant.now();
          desk.member()
              .start()
              .table("gold", Codecs.int64())
              .put("ada", 30L, RequestId.of("order-17", now));
          ProcessBuilder ask =
              desk.command(
                  "request",
                  "gold/ada",
                  RequestId.of("order-17", now.minus(Duration.ofHours(25))).toString());

          String said = new String(ask.start().getInputStream().readAllBytes());
          Rig.say("expected to be told of the applied order; got\n" + said);
          Desk.need(said.contains("outcome"), "an answer");
          return !said.contains("applied");
        });
  }
}
