package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Index;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.Table;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Store;
import dev.leasehold.testkit.EmbeddedCluster;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two builds each have a definition of one index, and a drop gets only as far as the first. */
@Timeout(120)
class RetriedDropTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  public static class Old {
    public long lives = 10;
  }

  public static class New {
    public long lives = 3;
  }

  private final CompletableFuture<HistorySetting> unanswered = new CompletableFuture<>();
  private volatile boolean losesAnswer;

  @Test
  void theRetryDropsWhatAMemberHasBuiltAgainMeanwhile() throws Exception {
    Store.Provider store = losing(Store.Provider.class, PostgresStore.at(SERVER.postgres.url()));
    try (EmbeddedCluster cluster = EmbeddedCluster.start(store)) {
      Index<Old> old = table(cluster, Codecs.json(Old.class)).index("lives").create();
      Table<New> heroes = table(cluster, Codecs.json(New.class));
      Index<New> next = heroes.index("lives").create();
      losesAnswer = true;
      OutcomeUnknownException unknown =
          catchThrowableOfType(
              OutcomeUnknownException.class,
              () -> heroes.withTimeout(Duration.ofSeconds(5)).index("lives").drop());
      unanswered.get();
      String rebuilt = "select 1 from leasehold.index_settings() where era = 3";
      TestServer.await(() -> old.isReady() && next.isReady() && !SERVER.sql(rebuilt).isEmpty());

      unknown.retry();

      assertThat(heroes.indexes()).isEmpty();
    }
  }

  private static <V> Table<V> table(EmbeddedCluster cluster, Codec<V> codec) {
    return cluster.member(builder -> builder.timeout(Duration.ofSeconds(30))).table("hero", codec);
  }

  private <T> T losing(Class<T> type, T inner) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              if (method.getName().equals("setHistory") && losesAnswer) {
                losesAnswer = false;
                arguments[1] = (Consumer<HistorySetting>) unanswered::complete;
              }
              Object result = method.invoke(inner, arguments);
              return result instanceof Store opened ? losing(Store.class, opened) : result;
            }));
  }
}
