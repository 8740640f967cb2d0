package dev.leasehold.internal.call;

import dev.leasehold.internal.peer.CensusMessage.DoYouLack;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.store.Key;
import java.util.Optional;

/** Finds out why a held field cannot be set yet, if there is a reason. The hold stays. */
public final class CensusCall extends Inquiry<Optional<String>> {
  private final DoYouLack question;

  public CensusCall(
      Router router, String table, String path, Completion<Optional<String>> completion) {
    super(router, new Key(SchemaEntry.TABLE, table), "the other members", completion);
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
          if (!hasEnded()) {
            succeed(
                verdict == Census.Verdict.ALLOWED
                    ? Optional.empty()
                    : Optional.of(census.obstacle()));
          }
        });
  }
}
