import dev.leasehold.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A consumer pays each purchase's tax into the guild's bank, under the purchase's request id, so
 * that an item that comes twice pays once. An id counts only on the keys of its call, so in 0.9.1
 * each tax is paid once. Now each call throws AlreadyAppliedException ("took effect, once"; "treat
 * it as a success") and never runs, and outcomeOf says APPLIED of the bank, which has no value.
 *
 * <p>Promises: O5, R8, and group 4's rule that a call that did not run never hears that it did.
 *
 * <p>Cause: Gate.begin, OutcomeCall and RequestCommand take RecordedIds' mark for a receipt on
 * every key, though the mark does not say on which keys its write ran.
 *
 * <p>With "postgres" the store is PostgreSQL.
 */
public class ItemsIdSkipsWriteToOtherKey {
  public static class Service {
    static final Topic<Long> TAXES = new Topic<>("taxes", Codecs.int64());
    static final Command<Long, Long, Void> BUY =
        new Command<>(
            "buy",
            1,
            Codecs.int64(),
            Codecs.none(),
            (gold, price) -> {
              gold.set(gold.get() - price);
              gold.emit(TAXES, price / 10);
              return null;
            });
    static final Command<Long, Long, Void> ADD =
        new Command<>(
            "add",
            1,
            Codecs.int64(),
            Codecs.none(),
            (bank, tax) -> {
              bank.set((bank.get() == null ? 0 : bank.get()) + tax);
              return null;
            });

    public static void main(String[] a) throws Exception {
      Leasehold member = Leasehold.builder().coordinators(a[0]).register(BUY, ADD).start();
      Table<Long> gold = member.table("gold", Codecs.int64());
      Table<Long> banks = member.table("bank", Codecs.int64());
      gold.put("ada", 1000L);
      for (int i = 0; i < 5; i++) gold.apply("ada", BUY, 100L);
      Map<RequestId, String> heard = new ConcurrentHashMap<>();
      member
          .events(TAXES)
          .consume(
              "treasurer",
              events -> {
                for (Feed.Event<Long> event : events) {
                  RequestId id = event.request().orElseThrow();
                  try {
                    banks.apply("guild", ADD, event.value(), id);
                    banks.apply("guild", ADD, event.value(), id); // as if the item had come again
                    heard.put(id, "returned");
                  } catch (AlreadyAppliedException success) {
                    heard.put(id, success.getMessage());
                  }
                }
              });
      for (int i = 0; heard.size() < 5; i++) {
        if (i > 300) Runtime.getRuntime().halt(2);
        Thread.sleep(100);
      }
      RequestId one = heard.keySet().iterator().next();
      Long bank = banks.get("guild");
      System.out.println(
          "expected 50 in the bank; it has "
              + bank
              + ". outcomeOf at the bank: "
              + member.outcomeOf(one, banks.key("guild"))
              + "; a deposit heard: "
              + heard.get(one));
      Runtime.getRuntime().halt(Objects.equals(bank, 50L) ? 10 : 11);
    }
  }

  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          int exit =
              new ProcessBuilder(
                      "java",
                      "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                      "-cp",
                      Desk.CP,
                      Service.class.getName(),
                      Desk.at(Desk.COORDINATOR))
                  .inheritIO()
                  .start()
                  .waitFor();
          Desk.need(exit >= 10, "the service");
          return exit == 11;
        });
  }
}
