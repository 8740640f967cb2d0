import dev.leasehold.*;
import java.time.Duration;
import java.time.Instant;

/**
 * A deposit is made with no id of the caller's. The key's history shows it, with its request id.
 * Asked about that id a moment later, outcomeOf says NOT_SO_FAR, where the command "request"
 * rightly says "unknown". A retry under that id, which the guide prescribes after NOT_SO_FAR, pays
 * the deposit again. The history then has two applied writes with one request id.
 *
 * <p>Promises: P6, a request takes effect at most once; outcomeOf says what became of a request;
 * "an id is remembered for 24 hours ..., and so is the library's own" (RequestId).
 *
 * <p>Cause: WriteCall.conclude sends Settled, and Ledger.settle drops the receipt of a library's id
 * once its caller has the answer, since nobody could know that id. But History.Entry.request(),
 * Feed.Item.request() and the command "history" now show it.
 *
 * <p>The control gives the deposit an id of the caller's.
 */
public class RecordedRequestRunsTwice {
  static final Command<Long, Long, Long> DEPOSIT =
      new Command<>(
          "deposit",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (cell, gold) -> {
            cell.set((cell.get() == null ? 0 : cell.get()) + gold);
            return cell.get();
          });

  static String said(ProcessBuilder command) throws Exception {
    return new String(command.start().getInputStream().readAllBytes()).trim();
  }

  public static void main(String[] args) {
    Site.run(
        args,
        site -> {
          Leasehold member = site.member(DEPOSIT).start();
          Table<Long> gold = member.table("gold", Codecs.int64());
          gold.history().keepFor(Duration.ofDays(1));
          gold.put("ada", 0L);
          gold.prefer("ada");
          RequestId own = site.control ? RequestId.of("order-17", Instant.now()) : null;
          gold.apply("ada", DEPOSIT, 100L, own);
          gold.apply("ada", DEPOSIT, 1L);

          History.Entry<Long> deposit = gold.history().list("ada", null, 10).entries().get(1);
          Site.need(deposit.after().value() == 100, "the history has the deposit");
          RequestId id = deposit.request().orElse(null);
          if (id == null) {
            Rig.say("expected APPLIED and 101 gold, or no id in the history; got no id");
            return false;
          }
          Rig.say("the history's deposit of 100 has the id " + id);
          RequestOutcome outcome = member.outcomeOf(id, gold.key("ada"));
          Rig.say("request: " + said(site.command("request", "gold/ada", id.toString())));
          Rig.say("retry: " + Site.outcome(() -> gold.apply("ada", DEPOSIT, 100L, id)));
          Rig.say("history:\n" + said(site.command("history", "gold/ada")));
          long balance = gold.get("ada");
          Rig.say("expected APPLIED and 101 gold; got " + outcome + " and " + balance + " gold");
          return outcome == RequestOutcome.NOT_SO_FAR || balance != 101;
        });
  }
}
