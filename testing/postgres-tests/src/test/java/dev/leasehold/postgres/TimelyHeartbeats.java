package dev.leasehold.postgres;

import dev.leasehold.internal.protocol.AnchorKeeper;
import dev.leasehold.store.ClusterMemory;
import dev.leasehold.store.Store;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Opens a store as if no other process's heartbeat were ever late, however busy the machine is. If
 * this one has waited a heartbeat's period before it moves the anchor, it waits on until that
 * heartbeat has come. If it has not, its move goes ahead.
 */
record TimelyHeartbeats(PostgresStore store) implements Store.Provider {
  @Override
  public Store open(String cluster, Duration retention, Executor engine) {
    return store.open(cluster, retention, engine);
  }

  @Override
  public Store open(String cluster, Duration retention, Executor engine, ClusterMemory memory) {
    AnchorKeeper keeper = (AnchorKeeper) memory;
    ThreadLocal<Long> viewedNanos = new ThreadLocal<>();
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (method.getName().equals("view")) {
            viewedNanos.set(System.nanoTime());
          } else if (method.getName().equals("move")
              && System.nanoTime() - viewedNanos.get() > Upkeep.PERIOD_NANOS) {
            AnchorKeeper.View expected = (AnchorKeeper.View) arguments[0];
            TestServer.await(() -> !keeper.view().anchor().equals(expected.anchor()));
          }
          try {
            return method.invoke(memory, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    Class<?>[] both = {ClusterMemory.class, AnchorKeeper.class};
    Object timely = Proxy.newProxyInstance(getClass().getClassLoader(), both, handler);
    return store.open(cluster, retention, engine, (ClusterMemory) timely);
  }
}
