package dev.leasehold.postgres;

import dev.leasehold.testkit.StoreClient;
import dev.leasehold.testkit.StoreContract;
import java.time.Duration;
import org.junit.jupiter.api.extension.RegisterExtension;

class PostgresContractTest extends StoreContract {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  @Override
  protected StoreClient connect(Duration retention) {
    return SERVER.connect(PostgresStore.at(SERVER.postgres.url()), retention);
  }
}
