package dev.leasehold.internal.receipt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RestedNamesTest {
  private static final long NOW = 1_800_000_000_505L;
  private static final Key KEY = new Key("accounts", "ada");

  private final RestedNames rested = new RestedNames();
  private Ledger ledger = Ledger.decode(Ledger.blank(0), Value.ABSENT);

  private static RequestId id(String name, long agoMillis) {
    return RequestId.of(name, Instant.ofEpochMilli(NOW - agoMillis));
  }

  /** Commits a write under the id, and puts the key away and wakes it. */
  private void write(RequestId id, boolean here) {
    ledger.add(new Receipt(id, 1, Receipt.Outcome.APPLIED, null), true, Value.ABSENT);
    var unused = ledger.seal(KEY, 1, 1, null, Value.ABSENT, NOW);
    ledger.committed();
    if (here) {
      rested.add(KEY, ledger);
    }
    ledger = Ledger.decode(ledger.encode(Value.ABSENT), Value.ABSENT);
  }

  private boolean isLikelyNew(RequestId id) {
    return ledger.isLikelyNew(KEY, id, rested, NOW, TimeUnit.DAYS.toMillis(1));
  }

  @Test
  void aLateIdIsLikelyNewUnlessTheKeyHasHadItsName() {
    write(id("first", 100), true);
    write(id("second", 0), true);

    assertThat(isLikelyNew(id("late", 200))).isTrue();
    assertThat(isLikelyNew(id("first", 100))).isFalse();
    assertThat(isLikelyNew(id("second", 0))).isFalse();
  }

  @Test
  void anIdThatMayHaveRunElsewhereIsLookedUp() {
    write(id("first", 300), true);
    write(id("elsewhere", 100), false);
    assertThat(isLikelyNew(id("elsewhere", 100))).isFalse();

    write(id("third", 0), true);
    assertThat(isLikelyNew(id("elsewhere", 100))).isFalse();
    assertThat(isLikelyNew(id("late", 50))).isTrue();
  }

  @Test
  void aNameThatHasBeenForgottenIsLookedUp() {
    write(id("first", 100), true);
    for (int i = 0; i < 3 * IdFilter.GENERATION_IDS; i++) {
      write(id("other-" + i, 0), true);
    }

    assertThat(isLikelyNew(id("first", 100))).isFalse();
  }
}
