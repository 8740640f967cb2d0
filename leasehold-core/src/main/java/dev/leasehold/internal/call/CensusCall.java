package dev.leasehold.internal.call;

import dev.leasehold.internal.peer.CensusMessage.DoYouLack;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.store.Key;
import java.util.Optional;

/**
 * Finds out why a held field cannot be set yet, if there is a reason. The hold stays. It waits for
 * a silent member to answer or to lose its lease.
 */
public final class CensusCall extends Inquiry<Optional<String>> {
  private final DoYouLack question;

  public CensusCall(
      Router router, String table, String path, Completion<Optional<String>> completion) {
    super(
        router,
        new Key(SchemaEntry.TABLE, table),
        "every member to say whether it has a held field",
        completion);
    question = new DoYouLack(table, path);
  }

  @Override
  void attempt() {
    if (!router.context.joined()) {
      router.backOff(this);
      return;
    }
    Census census = router.censuses.onlyAsking(question);
    census.await(
        verdict -> {
          if (hasEnded()) {
            return;
          } else if (verdict == Census.Verdict.ALLOWED) {
            succeed(Optional.empty());
          } else if (census.isLacked()) {
            succeed(Optional.of(census.obstacle()));
          } else {
            router.backOff(this);
          }
        });
  }
}
