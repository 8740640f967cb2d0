package dev.leasehold.internal.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Procedure;
import dev.leasehold.internal.call.EarlierReceipt.Verdict;
import dev.leasehold.store.Key;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A receipt of release 0.12.0 does not say how its result was written. */
class EarlierResultTest {
  private static final Arguments OF_RELEASE_012 = forging(null);

  private static Arguments forging(Procedure<?, ?> procedure) {
    List<Key> keys = List.of(new Key("player", "ada"));
    return new Arguments("forge", keys, Codecs.none(), List.of(), List.of(), procedure);
  }

  private static <R> Arguments forging(int version, Codec<R> result) {
    return forging(
        new Command<Long, Void, R>("forge", version, Codecs.none(), result, (cell, none) -> null));
  }

  @Test
  void itsRetryGetsTheFirstResult() {
    assertThat(ArgumentsTest.verdict(OF_RELEASE_012, forging(1, Codecs.string())))
        .isEqualTo(Verdict.RETRY);
  }

  /** This is a known issue, and is expected to fail. */
  @Test
  void itsRetryThroughAVersionWithAnotherCodec() {
    Arguments changed = forging(2, Codecs.int64());
    assertThat(ArgumentsTest.verdict(forging(1, Codecs.string()), changed))
        .isEqualTo(Verdict.RETRY_WITH_OTHER_RESULT);

    assertThat(ArgumentsTest.verdict(OF_RELEASE_012, changed))
        .as("This now holds, so take it off the known issues: the result is withheld")
        .isEqualTo(Verdict.RETRY);
  }
}
