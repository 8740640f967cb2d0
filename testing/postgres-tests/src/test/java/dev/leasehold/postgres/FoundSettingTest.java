package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.History;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Store;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Only a store's answer to a setting says that it is safe. A read may show it earlier. */
@Timeout(180)
class FoundSettingTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private final List<HistorySetting> given = new CopyOnWriteArrayList<>();

  @Test
  void aCallerThatFindsItsTimeSetHasTheStoreAcknowledgeIt(@TempDir Path folder) throws Exception {
    try (TestGateways servers = new TestGateways(folder, TestServer.RETENTION)) {
      Store.Provider store = watched(Store.Provider.class, PostgresStore.at(SERVER.postgres.url()));
      History<Long> history =
          servers.start(servers.builder().store(store)).table("gold", Codecs.int64()).history();
      Duration day = Duration.ofDays(1);
      history.keepFor(day);

      for (Runnable again :
          List.<Runnable>of(() -> history.keepFor(day), () -> history.shortenTo(day))) {
        given.clear();
        again.run();

        assertThat(given).anyMatch(setting -> setting.keepMillis() == day.toMillis());
      }
    }
  }

  private <T> T watched(Class<T> type, T inner) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              if (method.getName().equals("setHistory")) {
                given.add((HistorySetting) arguments[0]);
              }
              Object result = method.invoke(inner, arguments);
              return result instanceof Store opened ? watched(Store.class, opened) : result;
            }));
  }
}
