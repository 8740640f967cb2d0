package dev.leasehold.server.gateway;

import dev.leasehold.Security;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.CoordinatorMessages;
import dev.leasehold.internal.lease.MemoryClient;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.ShardMessages;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.replication.Figure;
import dev.leasehold.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One gateway, on its socket. It waits for its database and the coordinator for as long as it
 * takes.
 */
public final class Gateway implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);
  private static final long REOPEN_MILLIS = 500;

  private final ClusterFile cluster;
  private final Security security;
  private final Node node;
  private final GatewayRole role;
  private final MemoryClient memory;
  private final Thread opener;
  private final CompletableFuture<Store> store = new CompletableFuture<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  /**
   * Starts a gateway, and returns before it serves.
   *
   * @param bindHost the interface to listen on, if not the host in {@code self}
   */
  public Gateway(
      ClusterFile cluster, Address self, @Nullable String bindHost, Store.Provider provider) {
    this.cluster = cluster;
    security = cluster.protection().load();
    node =
        Node.bind(
            new NodeSettings(
                    "gateway",
                    Envelopes.reader(ShardMessages.READER.or(CoordinatorMessages.READER)))
                .security(security)
                .advertise(self)
                .listen(bindHost == null ? self : new Address(bindHost, self.port()))
                .clusterId(cluster.clusterId())
                .onFailure(failure::complete));
    Rpc rpc = Rpc.following(node.env(), cluster.coordinators());
    rpc.book().sightings().keep();
    memory = new MemoryClient(node.env(), rpc, cluster.layout());
    role = new GatewayRole(node.env(), rpc, Runtime.getRuntime().maxMemory() / 8);
    role.tellNewsTo(memory);
    node.start(role);
    opener = new Thread(() -> open(provider), "gateway-open");
    opener.setDaemon(true);
    opener.start();
  }

  private void open(Store.Provider provider) {
    try {
      Store opened = null;
      String trouble = "";
      boolean asked = false;
      while (opened == null) {
        try {
          if (!asked) {
            int generation = provider.servedGeneration(cluster.clusterId());
            node.env().execute(() -> role.storeHasServed(generation));
            asked = true;
          }
          opened =
              provider.open(cluster.clusterId(), cluster.receiptRetention(), node.env(), memory);
        } catch (UncheckedIOException outage) {
          if (!trouble.equals(outage.getMessage())) {
            trouble = String.valueOf(outage.getMessage());
            LOG.warn("{} Trying again.", trouble);
          }
          Thread.sleep(REOPEN_MILLIS);
        }
      }
      Store served = opened;
      node.env().execute(() -> role.serve(served));
      if (!store.complete(opened)) {
        opened.close();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IllegalStateException refusal) {
      failure.complete(new IOException(refusal.getMessage(), refusal));
    } catch (RuntimeException bug) {
      failure.complete(bug);
    }
  }

  /** Completes once it has opened its store. */
  public CompletableFuture<Void> ready() {
    return store.thenRun(() -> {});
  }

  /** Completes with the cause if its database is refused, or if it meets a bug. */
  public CompletableFuture<Throwable> failure() {
    return failure.copy();
  }

  public Security security() {
    return security;
  }

  public boolean isServing() {
    return ask(role::isServing, false);
  }

  /** Returns a sentence for each leader that it reaches only through a follower. */
  public List<String> detours() {
    return node.env().detours();
  }

  public List<Figure> figures() {
    return ask(role::figures, List.of());
  }

  private <T> T ask(Supplier<T> question, T otherwise) {
    return CompletableFuture.supplyAsync(question, node.env())
        .completeOnTimeout(otherwise, 1, TimeUnit.SECONDS)
        .join();
  }

  /** Sends its members to another gateway, and stops. */
  @Override
  public void close() {
    node.env().execute(role::leave);
    closeStore();
    node.close();
  }

  /** Stops without a word to anyone, as a crash would. */
  public void abort() {
    node.abort();
    memory.close();
    closeStore();
  }

  private void closeStore() {
    opener.interrupt();
    if (!store.cancel(false)) {
      store.join().close();
    }
  }
}
