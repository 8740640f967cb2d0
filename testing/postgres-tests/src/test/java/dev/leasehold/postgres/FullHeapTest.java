package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestMember.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.Store;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.ds.PGSimpleDataSource;

/** No thread of the store ends, and no request is dropped, because the heap was full for a time. */
@Timeout(120)
class FullHeapTest {
  @RegisterExtension static final TestServer SERVER = new TestServer(1);

  private final AtomicInteger failures = new AtomicInteger();

  @Test
  void connectionsOutliveIt() throws Exception {
    @SuppressWarnings("serial")
    PGSimpleDataSource source =
        new PGSimpleDataSource() {
          @Override
          public Connection getConnection() throws SQLException {
            return failing(super.getConnection());
          }
        };
    source.setUrl(SERVER.postgres.url());

    commitsLandThroughFailures(PostgresStore.from(source));
  }

  @Test
  void answersOutliveIt() throws Exception {
    commitsLandThroughFailures(
        (cluster, retention, engine) ->
            PostgresStore.at(SERVER.postgres.url())
                .open(
                    cluster,
                    retention,
                    reply -> {
                      allocate();
                      engine.execute(reply);
                    }));
  }

  @Test
  void theUpkeepOutlivesIt() throws Exception {
    TestMemory memory = new TestMemory();
    SERVER.connect(memory.of(PostgresStore.at(SERVER.postgres.url())));
    failures.set(1);
    memory.beforeView.set(this::allocate);
    TestServer.await(() -> failures.get() == 0);
    long before = memory.view().anchor().databaseMillis();

    TestServer.await(() -> memory.view().anchor().databaseMillis() != before);

    assertThat(memory.view().anchor().databaseMillis()).isGreaterThan(before);
  }

  private void commitsLandThroughFailures(Store.Provider store) throws Exception {
    TestMember member = new TestMember(SERVER.connect(store));
    member.create("ada", "1");
    for (long version = 2; version <= 4; version++) {
      failures.set(5);
      assertThat(member.commit(write("ada", 1, version, "more")).get()).isTrue();
    }
  }

  private Connection failing(Connection real) {
    return (Connection)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Connection.class},
            (proxy, method, arguments) -> {
              allocate();
              try {
                return method.invoke(real, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  private void allocate() {
    if (failures.getAndUpdate(left -> Math.max(0, left - 1)) > 0) {
      throw new OutOfMemoryError("The game has filled the heap");
    }
  }
}
