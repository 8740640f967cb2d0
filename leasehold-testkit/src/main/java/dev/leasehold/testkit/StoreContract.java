package dev.leasehold.testkit;

import dev.leasehold.store.Store;
import java.time.Duration;
import org.junit.jupiter.api.Timeout;

/**
 * What every {@link Store} must do. Extend it in a JUnit test. Each test uses keys of its own, so
 * tests with the same retention may share a store.
 */
@Timeout(120)
public abstract class StoreContract extends TimerContract {
  /**
   * Connects one more member to a store that keeps receipts for this long. Within a test the
   * retention is the same, and so must the store be. The subclass closes what it opened.
   */
  @Override
  protected abstract StoreClient connect(Duration retention) throws Exception;
}
