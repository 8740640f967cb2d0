import dev.leasehold.*;
import java.util.*;

/**
 * One transfer emits an event at the key bank/north of the table guild, and one at the key north of
 * the table guild/bank. Both have one id(), so a receiver that drops repeats loses one. In the
 * control no table's name has a slash.
 *
 * <p>Promise (docs/feed.md): no two items share an id.
 */
public class SlashInTableSharesEventId {
  static final Topic<String> PAID = new Topic<>("paid", Codecs.string());
  static final Transfer<Long, Long, Void, Void> PAY =
      new Transfer<>(
          "pay",
          1,
          Codecs.none(),
          Codecs.none(),
          (from, to, none) -> {
            from.emit(PAID, "debit");
            to.emit(PAID, "credit");
            return null;
          });

  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          e.upSmall();
          Leasehold member =
              Leasehold.builder()
                  .coordinators(e.coordinators)
                  .timeout(java.time.Duration.ofSeconds(20))
                  .register(PAY)
                  .start();
          Table<Long> guilds = member.table("guild", Codecs.int64());
          Table<Long> banks = member.table(e.control ? "guild-bank" : "guild/bank", Codecs.int64());
          for (int i = 0; i < 20; i++)
            member.transact(PAY, guilds.key("bank/north"), banks.key("north"), null);
          List<String> ids = new ArrayList<>();
          member.events(PAID).forEach(event -> ids.add(event.id()));
          Estate.need(ids.size() == 40, "40 events");
          int different = new HashSet<>(ids).size();
          return new Estate.Verdict(different < 40, "40 ids", "" + different);
        });
  }
}
