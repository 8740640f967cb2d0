package dev.leasehold.internal.call;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.peer.CensusMessage;
import dev.leasehold.internal.peer.CensusMessage.DoYouLack;
import dev.leasehold.internal.peer.CensusMessage.LackIs;
import dev.leasehold.internal.schema.TableSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps this member's {@link Census} of each held field, and answers those of others. */
public final class Censuses {
  private final Router router;
  private final Map<DoYouLack, Census> byField = new HashMap<>();
  private final Map<DoYouLack, Census> onlyAsking = new HashMap<>();

  Censuses(Router router) {
    this.router = router;
  }

  Census of(TableSchema schema, String path) {
    return byField.computeIfAbsent(
        new DoYouLack(schema.key.name(), schema.inCensus(path)),
        question -> new Census(router, schema, question));
  }

  Census onlyAsking(DoYouLack question) {
    return onlyAsking.computeIfAbsent(question, unused -> new Census(router, null, question));
  }

  public void receive(Address from, CensusMessage message) {
    if (message instanceof DoYouLack question) {
      boolean lacks = router.host.keys.table(question.table()).standsInTheWayOf(question.path());
      router.context.env.send(from, new LackIs(question, lacks));
    } else if (message instanceof LackIs answer) {
      for (Map<DoYouLack, Census> all : List.of(byField, onlyAsking)) {
        Census census = all.get(answer.question());
        if (census != null) {
          census.heard(from, answer.lacks());
        }
      }
    }
  }
}
