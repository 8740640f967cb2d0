package dev.leasehold.internal.receipt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Store;
import org.junit.jupiter.api.Test;

class FindingTest {
  private static final long RETENTION_MILLIS = 100_000;
  private static final Finding TOO_OLD = new Finding(null, true);
  private static final Finding NOT_RUN = new Finding(null, false);
  private static final Receipt FIRST = receipt(50_123);
  private static final Receipt SECOND = receipt(150_234);

  private static RequestId id(long millis) {
    return new RequestId("order", 0, 0, millis);
  }

  private static Receipt receipt(long millis) {
    return new Receipt(id(millis), 7, Receipt.Outcome.APPLIED, null);
  }

  private static Finding finding(RequestId id, Receipt found, long horizon, long wall) {
    return Finding.of(id, new Store.Lookup(found, horizon), wall, RETENTION_MILLIS);
  }

  @Test
  void aRequestsOwnReceiptCountsHoweverOldItIs() {
    assertThat(finding(id(51_000), FIRST, 50_100, 900_000).receipt()).isEqualTo(FIRST);
  }

  @Test
  void aNamesakeCountsWhileBothAreWithinTheRetention() {
    assertThat(finding(id(40_001), FIRST, 0, 60_000).receipt()).isEqualTo(FIRST);
    assertThat(finding(id(59_001), FIRST, 0, 60_000).receipt()).isEqualTo(FIRST);
  }

  @Test
  void aNamesakeSaysNothingOfAnIdThatARestoreHasPutBehindTheHorizon() {
    assertThat(finding(id(40_001), FIRST, 45_000, 60_000)).isEqualTo(TOO_OLD);
  }

  @Test
  void aLaterNamesakeThatHidesARoundedIdsReceiptDoesNotLetItRun() {
    assertThat(finding(id(51_000), SECOND, 0, 150_500)).isEqualTo(TOO_OLD);
  }

  @Test
  void aNameIsFreeAfterTheRetentionThoughTheHorizonLags() {
    assertThat(finding(SECOND.id(), FIRST, 0, 150_500)).isEqualTo(NOT_RUN);
  }

  @Test
  void aClockThatIsFarAheadFreesNoName() {
    assertThat(finding(id(59_001), FIRST, 0, 900_000)).isEqualTo(TOO_OLD);
  }

  @Test
  void theEarliestOfAllTimesIsTooOld() {
    assertThat(finding(id(Long.MIN_VALUE), null, 0, 60_000)).isEqualTo(TOO_OLD);
  }
}
