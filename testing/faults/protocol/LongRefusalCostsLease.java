import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * A transaction on 64 small keys refuses, under a caller's id, with a reason of 1.1 MB, which is a
 * quarter of the limit on a refusal. The reason is kept on each key and never weighed, so the
 * commit passes the limit on a message. The member gives up its lease and ends its other calls, and
 * each retry of the order does that again. The control leaves out the request id. With {@code
 * postgres} the store is PostgreSQL behind a gateway.
 */
public class LongRefusalCostsLease {
  static final String REASON = "x".repeat(1_100_000);
  static final Transaction<Void, Void> MERGE =
      new Transaction<>(
          "merge",
          1,
          Codecs.none(),
          Codecs.none(),
          (cells, none) -> {
            throw new RefusedException("CANNOT_MERGE", REASON);
          });

  public static void main(String[] args) {
    Ground.run(
        args,
        ground -> {
          Leasehold member = Ground.member(MERGE).start();
          Table<Long> gold = member.table("gold", Codecs.int64());
          List<TableKey<Long>> keys = new ArrayList<>();
          for (int i = 0; i < 64; i++) {
            gold.withTimeout(Duration.ofSeconds(20)).put("p" + i, 100L);
            keys.add(gold.key("p" + i));
          }
          RequestId id = ground.control ? null : RequestId.of("merge-1", Instant.now());
          long before = member.stats().expiries();
          int refused = 0;
          for (int i = 0; i < 3; i++) {
            Ground.need(Ground.within(20, member::isReady), "a lease");
            String outcome =
                Ground.outcome(
                    () ->
                        member.withTimeout(Duration.ofSeconds(10)).transact(MERGE, keys, null, id));
            Rig.say("try " + (i + 1) + ": " + outcome.substring(0, Math.min(90, outcome.length())));
            if (outcome.startsWith("!RefusedException") || outcome.startsWith("!UpdateFailed"))
              refused++;
            Rig.sleep(1000);
          }
          long lost = member.stats().expiries() - before;
          Rig.say(
              refused
                  + " of 3 tries were answered, and the member lost its lease "
                  + lost
                  + " times");
          Ground.need(refused == 3 || lost > 0, "an answer");
          return refused < 3;
        });
  }
}
