package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.TableKey;
import dev.leasehold.Transfer;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BillingTrapsTest {
  @Test
  void theGuidesTransferCreditsAStoresReceiptToOneAccountOnce() {
    Transfer<String, Long, Long, Boolean> credit =
        new Transfer<>(
            "credit",
            1,
            Codecs.int64(),
            Codecs.bool(),
            (receipt, purse, gems) -> {
              if (receipt.get() == null) {
                receipt.set(purse.key());
                purse.set(purse.get() == null ? gems : purse.get() + gems);
              }
              return receipt.get().equals(purse.key());
            });
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      Leasehold member = cluster.member(each -> each.timeout(Duration.ofSeconds(30)));
      TableKey<String> receipt = member.table("receipts", Codecs.string()).key("1000042");
      Table<Long> purses = member.table("purses", Codecs.int64());

      assertThat(
              Stream.of("ada", "bo", "ada")
                  .map(name -> member.transact(credit, receipt, purses.key(name), 500L)))
          .containsExactly(true, false, true);
      assertThat(purses.getAll(List.of("ada", "bo"))).isEqualTo(Map.of("ada", 500L));
    }
  }

  @Test
  void aRequestThatIsTooOldSaysSoAndAPassingTimeoutDoesNot() {
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      Leasehold member = cluster.member(each -> each.timeout(Duration.ofSeconds(30)));
      Table<Long> gold = member.table("gold", Codecs.int64());
      RequestId old = RequestId.of("order", Instant.now().minus(Duration.ofDays(3)));

      assertThatExceptionOfType(OutcomeUnknownException.class)
          .isThrownBy(() -> gold.put("ada", 1L, old))
          .returns(true, OutcomeUnknownException::isTooOld);

      // A retry under the library's id is in doubt whenever it times out.
      RequestId retried = new RequestId("", 1, 1, System.currentTimeMillis());
      var unused = cluster.loseRepliesTo(member);
      assertThatExceptionOfType(OutcomeUnknownException.class)
          .isThrownBy(() -> gold.withTimeout(Duration.ofMillis(100)).put("ada", 1L, retried))
          .returns(false, OutcomeUnknownException::isTooOld);
    }
  }

  @Test
  void aCodeReachesTheCallerAndEveryRetry() {
    Command<Long, String, Void> buy =
        new Command<>(
            "buy",
            1,
            Codecs.string(),
            Codecs.none(),
            (cell, reason) -> {
              throw cell.get() == null
                  ? new RefusedException("NO_GOLD", reason)
                  : new RefusedException(reason);
            });
    String reason = "too dear\0\u00ffFREE";
    RequestId order = RequestId.of("order", Instant.now());
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      Table<Long> first = cluster.member(each -> each.register(buy)).table("gold", Codecs.int64());
      Table<Long> second = cluster.member().table("gold", Codecs.int64());

      for (Table<Long> gold : List.of(first, second)) {
        assertThatExceptionOfType(RefusedException.class)
            .isThrownBy(() -> gold.apply("ada", buy, reason, order))
            .withMessage(reason)
            .returns("NO_GOLD", RefusedException::code);
        gold.put("ada", 1L);
      }
      assertThatExceptionOfType(RefusedException.class)
          .isThrownBy(() -> second.apply("ada", buy, reason))
          .withMessage(reason)
          .returns("", RefusedException::code);
    }
  }
}
