import dev.leasehold.*;
import java.nio.charset.StandardCharsets;
import java.util.*;
import java.util.concurrent.*;

/**
 * A consumer pays a purchase's tax into the guild's bank, under the event's request id. The bank's
 * codec fails once, as when its key service is away. The handler throws and the event comes again,
 * but every later try gets the stored failure. The tax is never paid, and that part of the feed
 * stops.
 *
 * <p>Promises: P6 (a retry gets the first outcome, "but not a failure of the codec"), the
 * changelog's "A failure of encode uses up no id", and RequestId: "On other keys it is an id like
 * any other."
 *
 * <p>Cause: Gate.stamp strips the mark, and Stamp.outlives spares only ids that are not
 * generated().
 *
 * <p>The control makes an id from the event's id() and time(). With "postgres" the store is
 * PostgreSQL.
 */
public class FailedEncodeUsesUpItemsId {
  static volatile boolean away;
  static final Codec<Long> BANK =
      new Codec<>() {
        public byte[] encode(Long gold) {
          if (away) throw new IllegalStateException("the key service is away");
          return gold.toString().getBytes(StandardCharsets.UTF_8);
        }

        public Long decode(byte[] bytes) {
          return Long.valueOf(new String(bytes, StandardCharsets.UTF_8));
        }

        public String kind() {
          return "own";
        }
      };
  static final Topic<Long> TAXES = new Topic<>("taxes", Codecs.int64());
  static final Command<Long, Long, Void> BUY =
      new Command<>(
          "buy",
          1,
          Codecs.int64(),
          Codecs.none(),
          (cell, price) -> {
            cell.set(cell.get() - price);
            cell.emit(TAXES, price / 10);
            return null;
          });
  static final Command<Long, Long, Void> DEPOSIT =
      new Command<>(
          "deposit",
          1,
          Codecs.int64(),
          Codecs.none(),
          (cell, gold) -> {
            cell.set(cell.get() + gold);
            return null;
          });

  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          Leasehold member = desk.member(BUY, DEPOSIT).start();
          Table<Long> gold = member.table("gold", Codecs.int64());
          Table<Long> banks = member.table("bank", BANK);
          gold.put("ada", 100L);
          banks.put("north", 0L);
          gold.apply("ada", BUY, 100L);

          List<String> tries = new CopyOnWriteArrayList<>();
          away = true;
          member
              .events(TAXES)
              .consume(
                  "taxes",
                  events -> {
                    for (Feed.Event<Long> event : events) {
                      RequestId id =
                          desk.control
                              ? RequestId.of(event.id(), event.time())
                              : event.request().orElseThrow();
                      String said =
                          Desk.outcome(() -> banks.apply("north", DEPOSIT, event.value(), id));
                      away = false;
                      tries.add(said);
                      if (said.startsWith("!")) throw new IllegalStateException(said);
                    }
                  });
          Desk.need(Desk.within(40, () -> tries.contains("null") || tries.size() >= 6), "tries");
          Desk.need(tries.get(0).contains("key service"), "the first try fails");
          Rig.say(
              "expected 10 in the bank, and it has %d after %d tries. The last: %s"
                  .formatted(banks.get("north"), tries.size(), tries.get(tries.size() - 1)));
          return banks.get("north") != 10;
        });
  }
}
