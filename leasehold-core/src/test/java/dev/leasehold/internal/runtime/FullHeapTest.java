package dev.leasehold.internal.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.net.OwnJvm;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Store;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An engine fills the heap to its last byte, with what only that engine refers to, and fails. */
class FullHeapTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @ParameterizedTest
  @ValueSource(strings = {"-XX:+UseG1GC", "-XX:+UseSerialGC"})
  @Timeout(60)
  void theMemberLetsGoOfItAndServesAgain(String collector, @TempDir Path folder) throws Exception {
    OwnJvm.assertPasses(FullHeapTest.class, folder, "-Xmx96m", collector);
  }

  @Test
  @Timeout(60)
  void alsoWhileAnotherMemberOfItsProcessIsFailing(@TempDir Path folder) throws Exception {
    OwnJvm.assertPasses(FullHeapTest.class, folder, "-Xmx96m", "-XX:+UseG1GC", "-Dneighbour=true");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(60)
  void aMemberThatHasEndedKeepsNoReserve(boolean aborts) {
    Node servers = startServers();
    CompletableFuture<MemberProcess> started = new CompletableFuture<>();
    Hooks hooks =
        new Hooks() {
          @Override
          public void started(MemberProcess process) {
            started.complete(process);
          }
        };
    try {
      Leasehold member =
          Leasehold.builder().coordinators(servers.env().self().toString()).hooks(hooks).start();
      assertThat(started.join().reserve.isHeld()).isTrue();

      if (aborts) {
        started.join().abort();
      } else {
        member.close();
      }

      assertThat(started.join().reserve.isHeld()).isFalse();
    } finally {
      servers.abort();
    }
  }

  private static Node startServers() {
    Node servers =
        Node.bind(
            new NodeSettings("servers", Engine.READER)
                .listen(new Address("127.0.0.1", 0))
                .clusterId("test")
                .admitNewcomers());
    servers.start(new StubServers(servers.env(), "test", 0));
    return servers;
  }

  public static void main(String[] arguments) throws Exception {
    Node servers = startServers();
    Stores others = new Stores();
    Table<String> other = table(servers.env(), others);
    Stores own = new Stores();
    Table<String> table = table(servers.env(), own);
    other.prefer("silent");
    table.prefer("greedy");
    table.put("silent", "answered");

    // Its place in the order of writes must outlast the engine, without keeping that alive.
    CompletableFuture<?> forwarded = table.withTimeout(PATIENCE).async().put("silent", "lost");
    others.silent.await();
    CompletableFuture<?> last = table.withTimeout(PATIENCE).async().put("greedy", "lost");
    CountDownLatch ended = new CountDownLatch(1);
    CompletableFuture<?> unused = last.whenComplete((result, failure) -> ended.countDown());
    own.silent.await();
    if (Boolean.getBoolean("neighbour")) {
      startFailingMember(servers.env());
    }
    own.greedy = true;
    // Waiting in any other way would take memory.
    for (int i = 0; i < 2000 && ended.getCount() > 0; i++) {
      Thread.sleep(10);
    }

    assertThat(new byte[32 << 20]).isNotEmpty();
    for (CompletableFuture<?> write : new CompletableFuture<?>[] {last, forwarded}) {
      assertThat(write.handle((result, failure) -> failure).get(10, TimeUnit.SECONDS))
          .isInstanceOf(OutcomeUnknownException.class);
    }
    table.withTimeout(PATIENCE).put("next", "served");
    assertThat(table.withTimeout(Duration.ofMillis(200)).async().put("silent", "later"))
        .failsWithin(PATIENCE)
        .withThrowableThat()
        .withMessageContaining("an earlier write of its thread");
  }

  /** Starts a member whose engine fails, and which never gets as far as building the next. */
  private static void startFailingMember(Env servers) throws InterruptedException {
    AtomicBoolean thrown = new AtomicBoolean();
    CountDownLatch failed = new CountDownLatch(1);
    table(
        servers,
        new Hooks() {
          @Override
          public Store wrap(Store store) {
            thrown.set(true);
            throw new IllegalStateException("The store cannot be used");
          }

          @Override
          public Actor wrap(Actor actor) {
            return new Actor() {
              @Override
              public void receive(Address from, Message message) {
                actor.receive(from, message);
              }

              @Override
              public void disconnected(Address peer) {}

              @Override
              public long endTurn() {
                if (thrown.get() && actor instanceof Supervisor) {
                  failed.countDown();
                  Semaphore never = new Semaphore(0);
                  never.acquireUninterruptibly();
                }
                return actor.endTurn();
              }
            };
          }
        });
    failed.await();
  }

  private static Table<String> table(Env servers, Hooks hooks) {
    return Leasehold.builder()
        .coordinators(servers.self().toString())
        .hooks(hooks)
        .start()
        .table("t", Codecs.string());
  }

  /** Gives each engine a store that never answers for "lost", and can fill the heap. */
  private static final class Stores implements Hooks {
    final CountDownLatch silent = new CountDownLatch(1);
    volatile boolean greedy;

    @Override
    public Store wrap(Store store) {
      InvocationHandler handler =
          new InvocationHandler() {
            private Object @Nullable [] ballast;

            @Override
            public Object invoke(Object proxy, Method method, Object[] arguments) throws Exception {
              String value = method.getName().equals("commit") ? valueOf(arguments[0]) : "";
              if (value.equals("lost")) {
                silent.countDown();
                return (Call) () -> {};
              } else if (greedy) {
                greedy = false;
                fill(1 << 16);
              }
              return method.getName().equals("takesPatches")
                  ? false
                  : method.invoke(store, arguments);
            }

            private void fill(int slots) {
              try {
                while (true) {
                  Object[] more = new Object[slots];
                  more[0] = ballast;
                  ballast = more;
                }
              } catch (OutOfMemoryError e) {
                if (slots == 1) {
                  throw e;
                }
                fill(slots / 16);
              }
            }
          };
      return (Store)
          Proxy.newProxyInstance(
              Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
    }

    private static String valueOf(Object commit) {
      return Codecs.string().decode(((Commit) commit).writes().get(0).row().value());
    }
  }
}
