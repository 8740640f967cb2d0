import dev.leasehold.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * A member has 150 asynchronous puts of large JSON values under way, with no ids and a timeout of 2
 * s, when its shard pauses. Each has a thenApply. The JDK asks for the message of each exception
 * that passes such a stage, and that now digests the whole value for the exception's id. So the
 * callers hear of their timeouts over a second late. In the control the handlers are on the calls'
 * own futures, so nobody asks for a message.
 */
public class TimedOutWritesEndLate {
  public record Item(String name, long count) {}

  public record Bank(Set<Item> items, Map<String, Long> shares) {}

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          Table<Bank> banks = site.member().table("bank", Codecs.json(Bank.class));
          Bank bank = new Bank(new HashSet<>(), new HashMap<>());
          for (int i = 0; i < 4000; i++) {
            bank.items().add(new Item("item" + i, i));
            bank.shares().put("player" + i, 1L);
          }
          for (int i = 0; i < 150; i++) {
            banks.put("guild" + i, bank);
            banks.prefer("guild" + i);
          }

          Rig.sh("kill -STOP " + site.servers.get(1).pid());
          AsyncTable<Bank> brief = banks.withTimeout(Duration.ofSeconds(2)).async();
          AtomicLong worst = new AtomicLong(), unknown = new AtomicLong();
          List<CompletableFuture<?>> ends = new ArrayList<>();
          for (int i = 0; i < 150; i++) {
            CompletableFuture<Void> put = brief.put("guild" + i, bank);
            long start = Rig.now();
            ends.add(
                (control ? put : put.thenApply(none -> none))
                    .handle(
                        (none, thrown) -> {
                          if (thrown instanceof OutcomeUnknownException
                              || thrown.getCause() instanceof OutcomeUnknownException) {
                            unknown.incrementAndGet();
                          }
                          return worst.accumulateAndGet(Rig.now() - start, Math::max);
                        }));
          }
          ends.forEach(CompletableFuture::join);
          Rig.say(unknown + " ended as unknown, and the slowest took " + worst + " ms");
          Site.expect(unknown.get() >= 20, "many puts were under way");
          return worst.get() > 2700;
        });
  }
}
