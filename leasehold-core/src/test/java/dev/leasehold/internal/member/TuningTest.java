package dev.leasehold.internal.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.lease.LeaseKeeper;
import dev.leasehold.internal.protocol.Timing;
import org.junit.jupiter.api.Test;

class TuningTest {
  @Test
  void timesThatDependOnEachOtherAreInOrder() {
    ascending(
        Tuning.WATCH_GAP_NANOS, Tuning.ALARM_CHECK_NANOS + Tuning.RESEND_NANOS, Tuning.ALARM_NANOS);
    ascending(
        Tuning.COPY_RENEWAL_NANOS,
        Timing.COPY_LEASE_NANOS,
        Tuning.COPY_WRITE_GAP_NANOS,
        Tuning.COPY_IDLE_NANOS);
    ascending(
        Tuning.PING_NANOS,
        Tuning.QUIET_BORROWER_NANOS,
        Tuning.SILENT_NANOS,
        Tuning.RESEND_NANOS,
        Timing.LEASE_NANOS);
    ascending(
        Timing.SHOW_OLD_VALUE_MILLIS * Timing.MILLISECOND_NANOS,
        Tuning.DIRECT_READ_NANOS,
        Tuning.SILENT_NANOS);
    ascending(
        Tuning.HOLDERS_TURN_NANOS,
        Tuning.SHORTEST_RESERVATION_NANOS,
        Tuning.LONGEST_RESERVATION_NANOS);
    ascending(
        Tuning.SHARED_LOAN_NANOS,
        Tuning.UNWANTED_LOAN_NANOS,
        Tuning.OLD_LOAN_NANOS,
        Tuning.LONGEST_LOAN_NANOS);
    ascending(
        Tuning.NEXT_KEY_NANOS,
        Tuning.ALL_KEYS_NANOS,
        Tuning.LONGEST_LOAN_NANOS,
        Tuning.STUCK_STORE_NANOS);
    ascending(
        Tuning.SLOW_SERVER_NANOS,
        Tuning.STUCK_STORE_NANOS,
        Tuning.UNHEALTHY_NANOS,
        Tuning.ABANDON_NANOS);
    ascending(
        2 * LeaseKeeper.RENEWAL_NANOS,
        Tuning.STALE_LEASE_NANOS,
        Timing.LEASE_NANOS,
        Timing.REBUILD_GAP_NANOS,
        Tuning.HUNG_NANOS);
    ascending(
        Tuning.FIRST_PAUSE_NANOS,
        Tuning.QUEUE_NANOS,
        Tuning.LONGEST_PAUSE_NANOS,
        Tuning.STANDING_NANOS,
        Tuning.SHEDDING_NANOS);
  }

  private static void ascending(long... nanos) {
    assertThat(nanos).isSorted().doesNotHaveDuplicates();
  }
}
