package dev.leasehold.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.key.Entry;
import dev.leasehold.internal.lease.ClusterLevel;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Value;
import java.util.function.Consumer;
import org.jetbrains.lincheck.Lincheck;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * The only state that callers' threads share with the engine's. Lincheck runs a reader against the
 * engine in every order of their memory accesses, up to a bound.
 */
class ReadPathTest {
  private static final int ORDERS = 500;
  private static final String OLD = "old";
  private static final String NEW = "new";
  private static final Codec<String> CODEC = Codecs.string();

  /** The codec studies a class once, and Lincheck cannot follow that work. */
  @BeforeAll
  static void useTheCodecOnce() {
    assertThat(new OwnedKey().read()).isEqualTo(OLD);
  }

  @Test
  void theWindowOfANewValueNeverLetsTheOldOneThrough() {
    race(
        key -> {
          key.entry.showBriefly(key);
          key.nanos = Timing.SHOW_OLD_VALUE_MILLIS * Timing.MILLISECOND_NANOS;
          key.oldIsStale = true;
          key.entry.publish(Value.encode(CODEC, NEW));
        });
  }

  @Test
  void aKeyThatComesBackFromALoanNeverShowsItsOldValue() {
    race(
        key -> {
          key.entry.hide();
          key.oldIsStale = true;
          key.entry.publish(Value.encode(CODEC, NEW));
        });
  }

  @Test
  void aKeyShowsNothingOnceItsLeaseHasRunOut() {
    race(
        key -> {
          key.nanos = Timing.LEASE_NANOS;
          key.oldIsStale = true;
          key.lease.end();
        });
  }

  @Test
  void aLateRenewalDoesNotReviveALeaseThatHasEnded() {
    race(
        key -> {
          key.lease.end();
          key.oldIsStale = true;
          key.lease.renewed(1, 0);
        });
  }

  /** A read that begins once others may have seen a newer value must not return the old one. */
  private static void race(Consumer<OwnedKey> engine) {
    Lincheck.runConcurrentTest(
        ORDERS,
        () -> {
          OwnedKey key = new OwnedKey();
          Thread thread = new Thread(() -> engine.accept(key));
          thread.start();
          for (int read = 0; read < 2; read++) {
            boolean stale = key.oldIsStale;
            Object value = key.read();
            if (stale && OLD.equals(value)) {
              throw new AssertionError("A stale value was read");
            }
            if (NEW.equals(value)) {
              key.oldIsStale = true;
            }
          }
          try {
            thread.join();
          } catch (InterruptedException e) {
            throw new AssertionError(e);
          }
        });
    assertThat(new OwnedKey().read()).isEqualTo(OLD);
  }

  private static final class OwnedKey implements Clock {
    final Lease lease = new Lease(new Member(1, new Address("a", 1)), new ClusterLevel(), () -> {});
    final Entry entry = new Entry(lease);
    volatile long nanos;
    volatile boolean oldIsStale;

    OwnedKey() {
      lease.renewed(0, 0);
      entry.publish(Value.encode(CODEC, OLD));
    }

    Object read() {
      return entry.read("t", "k", this, CODEC);
    }

    @Override
    public long nanos() {
      return nanos;
    }

    @Override
    public long wallMillis() {
      return nanos / Timing.MILLISECOND_NANOS;
    }
  }
}
