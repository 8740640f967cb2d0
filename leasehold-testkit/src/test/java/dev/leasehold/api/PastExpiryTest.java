package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.History;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.Transfer;
import dev.leasehold.internal.runtime.Hooks;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** History shows a value as expired exactly if it was. */
class PastExpiryTest {
  private static final Duration HOUR = Duration.ofHours(1);

  private static final Command<Long, Long, Long> RENEW =
      new Command<>(
          "renew",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (session, untilMillis) -> {
            session.set(slowlyRenewed(session.get(), untilMillis));
            return session.get();
          });

  private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final Table<Long> owned = sessions(cluster.member(builder -> builder.register(RENEW)));
  private final History<Long> history = owned.history();

  private static Table<Long> sessions(Leasehold member) {
    return member.withTimeout(Duration.ofSeconds(30)).table("session", Codecs.int64());
  }

  private static long slowlyRenewed(Long seen, long untilMillis) {
    while (seen != null && System.currentTimeMillis() < untilMillis) {
      LockSupport.parkNanos(1_000_000);
    }
    return seen == null ? -1 : seen + 1;
  }

  @BeforeEach
  void keepHistory() {
    history.keepFor(Duration.ofDays(30));
    owned.prefer("ada");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private Instant putFor(Duration life) {
    owned.expiringAfter(life).put("ada", 100L);
    return history.list("ada", null, 1).entries().get(0).after().expiresAt().orElseThrow();
  }

  @Test
  void aMemberWhoseClockIsBehindShowsNoValueThatHadExpired() {
    // Without the test kit's hooks, its clock does not move with the cluster's.
    try (Leasehold behind = cluster.builder().hooks(new Hooks() {}).start()) {
      Instant ends = putFor(HOUR);
      cluster.advanceTime(HOUR.multipliedBy(3));
      assertThat(owned.get("ada")).isNull();

      History<Long> seen = sessions(behind).history();
      assertThat(seen.at("ada", ends.minusSeconds(1)).value()).isEqualTo(100);
      assertThat(seen.at("ada", ends.plusSeconds(1)).value()).isNull();
    }
  }

  /** A function that takes long is moved to another thread after the value's time has run out. */
  @ParameterizedTest
  @CsvSource({"lambda, 50", "command, 50", "lambda, 1500", "command, 1500"})
  void aKeyThatWasRenewedInItsLastMomentWasNeverAbsent(String call, long overrunMillis) {
    Table<Long> renewing =
        sessions(cluster.member(builder -> builder.register(RENEW))).expiringAfter(HOUR);
    Instant ends;
    long result;
    do {
      ends = putFor(Duration.ofMillis(200));
      long untilMillis = ends.toEpochMilli() + overrunMillis;
      result =
          call.equals("lambda")
              ? renewing.update("ada", seen -> slowlyRenewed(seen, untilMillis))
              : renewing.apply("ada", RENEW, untilMillis);
    } while (result != 101); // On a busy machine it can come too late.

    assertThat(history.at("ada", ends.minusMillis(1)).value()).isEqualTo(100);
    assertThat(history.at("ada", ends.plusMillis(1)).value()).isEqualTo(101);
  }

  @Test
  void anOfferThatEndsDuringATransactionDoesNotDateItsOtherKeysRecord() {
    Transfer<Long, Long, Long, Long> buy =
        new Transfer<>(
            "buy",
            1,
            Codecs.int64(),
            Codecs.int64(),
            (purse, offer, untilMillis) -> {
              purse.set(slowlyRenewed(offer.get(), untilMillis));
              return purse.get();
            });
    Leasehold shop = cluster.member(builder -> builder.register(buy));
    Table<Long> keys = sessions(shop);
    Instant ends;
    do {
      keys.put("purse", 5L);
      ends = putFor(Duration.ofMillis(500));
    } while (shop.withTimeout(Duration.ofSeconds(30))
            .transact(buy, keys.key("purse"), keys.key("ada"), ends.toEpochMilli() + 50)
        != 101);

    assertThat(history.at("purse", ends.plusMillis(10)).value()).isEqualTo(5);
  }

  @Test
  void aKeyThatWasWrittenAfterItsEndWasAbsentInBetween() {
    Table<Long> other = sessions(cluster.member());
    Instant ends = putFor(HOUR);
    cluster.advanceTime(HOUR.multipliedBy(3));

    assertThat(other.update("ada", seen -> slowlyRenewed(seen, 0))).isEqualTo(-1);

    assertThat(history.at("ada", ends.plus(HOUR)).value()).isNull();
  }
}
