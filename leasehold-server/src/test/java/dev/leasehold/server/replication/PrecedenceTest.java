package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;
import org.junit.jupiter.api.Test;

class PrecedenceTest {
  private static final long MS = Timing.MILLISECOND_NANOS;
  private static final Address A = new Address("a", 1);
  private static final Address B = new Address("b", 1);
  private static final LogPosition LOG = new LogPosition(1, 5);

  private final Precedence a = new Precedence(A);
  private final Precedence b = new Precedence(B);

  @Test
  void ofTwoWhoseRequestsCrossOnlyOneStands() {
    a.asks(LOG, 0);
    b.asks(LOG, 0);

    assertThat(a.mayGrant(B, LOG, MS)).isTrue();
    assertThat(b.mayGrant(A, LOG, MS)).isTrue();

    assertThat(a.mayStand(2 * MS)).isTrue();
    assertThat(b.mayStand(2 * MS)).isFalse();
  }

  @Test
  void aLongerLogComesBeforeALowerAddress() {
    a.asks(LOG, 0);

    assertThat(a.mayGrant(B, new LogPosition(1, 6), MS)).isTrue();

    assertThat(a.mayStand(2 * MS)).isFalse();
  }

  @Test
  void oneThatIsAboutToStandGrantsNoRival() {
    assertThat(b.mayStand(0)).isTrue();

    assertThat(b.mayGrant(A, LOG, MS)).isFalse();
  }

  @Test
  void oneThatKeepsTryingAndNeverWinsBlocksNobody() {
    for (long now = 0; now <= 200 * MS; now += 50 * MS) {
      assertThat(b.mayGrant(A, LOG, now)).isTrue();
      assertThat(a.mayStand(now)).isTrue();
    }

    assertThat(a.mayGrant(B, LOG, 201 * MS)).isTrue();
    assertThat(b.mayStand(202 * MS)).isTrue();
  }
}
