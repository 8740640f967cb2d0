package dev.leasehold.internal.receipt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A key that is busier than any in the simulation's random runs, so that its cache drops receipts
 * and its filter forgets them. No retry may pass for a first try.
 */
class LedgerModelTest {
  private static final long DAY = TimeUnit.DAYS.toMillis(1);
  private static final Key KEY = new Key("accounts", "bank");
  private static final Value VALUE = Value.of(new byte[8]);
  private static final int CALLS = 4 * IdFilter.GENERATION_IDS;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<RequestId> applied = new ArrayList<>();
  private Ledger ledger = Ledger.decode(Ledger.blank(0), Value.ABSENT);
  private long nowMillis = 1_800_000_000_000L;
  private int found;
  private int lookedUp;

  @ParameterizedTest
  @CsvSource({"1, 5, 3000", "1, 300, 50000", "100, 30, 1000000", "100, 5000, 1000000"})
  void eachRetryIsFoundOrLookedUp(int callsInMillisecond, int callsInCommit, int callsToReload) {
    for (int call = 1; call <= CALLS; call++) {
      nowMillis += call % callsInMillisecond == 0 ? 1 : 0;
      run(call);
      if (random.nextInt(callsInCommit) == 0) {
        ledger.committed();
        var unused = ledger.seal(KEY, 1, 1, null, VALUE, nowMillis);
      }
      if (random.nextInt(callsToReload) == 0) {
        byte[] stored = ledger.seal(KEY, 1, 1, null, VALUE, nowMillis).row().ledger();
        ledger = Ledger.decode(stored, VALUE);
      }
      if (!applied.isEmpty()) {
        // Each order of magnitude of age is as likely.
        retry(applied.get(applied.size() - (int) Math.pow(applied.size(), random.nextDouble())));
      }
    }

    assertThat(found).isGreaterThan(CALLS / 20);
    assertThat(lookedUp).isGreaterThan(CALLS / 20);
  }

  /** Some calls are late, some were looked up first, and most of the library's ids are settled. */
  private void run(int call) {
    long issuedMillis = nowMillis - (random.nextInt(10) == 0 ? random.nextInt(3000) : 0);
    boolean named = random.nextBoolean();
    RequestId id =
        named
            ? new RequestId("order-" + call, 0, 0, issuedMillis)
            : new RequestId("", 1 + call % 3, call, issuedMillis);
    if (random.nextInt(20) == 0) {
      ledger.archive().noteAbsent(id, ledger.archive().mark());
    }
    boolean supplied = named || random.nextInt(50) == 0;
    ledger.add(new Receipt(id, 1, Receipt.Outcome.APPLIED, null), supplied, Value.ABSENT);
    if (supplied || random.nextInt(20) == 0) {
      applied.add(id);
    } else {
      ledger.settle(id);
    }
  }

  /** A caller's name may come again with another time. */
  private void retry(RequestId first) {
    boolean redated = !first.generated() && random.nextInt(5) == 0;
    RequestId id = redated ? new RequestId(first.name(), 0, 0, nowMillis + 1) : first;
    Receipt receipt = ledger.find(id, nowMillis, DAY);
    if (receipt != null) {
      assertThat(receipt.id()).isEqualTo(first);
      found++;
    } else {
      assertThat(ledger.needsLookup(new Stamp(id, !id.generated(), 1), nowMillis, DAY))
          .as("%s is looked up", id)
          .isTrue();
      lookedUp++;
    }
  }
}
