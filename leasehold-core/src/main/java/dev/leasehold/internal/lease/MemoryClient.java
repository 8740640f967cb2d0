package dev.leasehold.internal.lease;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.DirectoryMessages.CountKeys;
import dev.leasehold.internal.lease.DirectoryMessages.KeyCounts;
import dev.leasehold.internal.lease.GatewayMessages.Gateways;
import dev.leasehold.internal.lease.GatewayMessages.ListGateways;
import dev.leasehold.internal.lease.LeaseMessages.RetentionIs;
import dev.leasehold.internal.lease.MarkMessages.CoordinatorIs;
import dev.leasehold.internal.lease.MarkMessages.Mark;
import dev.leasehold.internal.lease.MarkMessages.SwapMark;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.protocol.ToldCoordinator;
import dev.leasehold.internal.protocol.ToldRetention;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.MapMessages.AskMap;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.rpc.NotLeader;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import dev.leasehold.store.ClusterMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Asks the coordinator, through an actor's calls, on behalf of threads that may block. */
public final class MemoryClient
    implements ClusterMemory, ToldRetention, ToldCoordinator, AutoCloseable {
  private static final long PATIENCE_SECONDS = 2;
  private static final byte[] EMPTY = {};

  private final Env env;
  private final Rpc rpc;
  private final Layout layout;

  /** Used on the actor's thread only. */
  private final FollowedCoordinator followed;

  /** The same. */
  private final Map<GroupId, ReplicaGroup> groups = new HashMap<>();

  private volatile @Nullable Duration retention;
  private volatile @Nullable Coordinator coordinator;
  private volatile boolean closed;

  /** Calls through {@code rpc}, which the actor of {@code env} drives. */
  public MemoryClient(Env env, Rpc rpc, Layout layout) {
    this(env, rpc, layout, new FollowedCoordinator(env, rpc));
  }

  MemoryClient(Env env, Rpc rpc, Layout layout, FollowedCoordinator followed) {
    this.followed = followed;
    this.env = env;
    this.rpc = rpc;
    this.layout = layout;
    rpc.book().noteCoordinators(layout.coordinators());
  }

  /** Takes what the coordinator has sent to the actor. */
  public void told(Address from, RetentionIs news) {
    followed.onceAccepted(from, () -> follow(news));
  }

  /** The same. */
  public void told(Address from, CoordinatorIs news) {
    if (followed.accepts(from, news)) {
      follow(news);
    }
  }

  /** The same. */
  public void told(NotLeader answer) {
    followed.referred(answer);
  }

  void follow(RetentionIs news) {
    retention = Duration.ofMillis(news.millis());
  }

  void follow(CoordinatorIs news) {
    List<String> servers = news.servers().stream().map(Address::toString).sorted().toList();
    coordinator = new Coordinator(news.generation(), news.history(), servers, news.hasMark());
  }

  @Override
  public @Nullable Coordinator coordinator() {
    return coordinator;
  }

  @Override
  public Duration retentionOr(Duration untold) {
    return Objects.requireNonNullElse(retention, untold);
  }

  @Override
  public byte[] mark() {
    return swap(EMPTY, EMPTY);
  }

  @Override
  public boolean replaceMark(byte[] expected, byte[] next) {
    if (next.length > MAX_MARK_BYTES) {
      throw new IllegalArgumentException("A mark holds " + MAX_MARK_BYTES + " bytes at most");
    }
    return Arrays.equals(swap(expected, next), next);
  }

  private byte[] swap(byte[] expected, byte[] next) {
    return ((Mark) askLeases(new SwapMark(expected, next))).bytes();
  }

  @Override
  public boolean hasOwnedKeys() {
    RangeMap map = ((MapIs) askLeases(new AskMap(Tier.PARTITIONS))).map();
    return map.owners().stream()
        .anyMatch(
            i ->
                ((KeyCounts) ask(GroupId.partition(i), map.replicas(i), new CountKeys())).keys()
                    > 0);
  }

  /**
   * Makes sure that a store gateway serves.
   *
   * @throws UncheckedIOException if none does yet
   * @throws IllegalStateException if the cluster has none
   */
  public void requireGateway() {
    Gateways gateways = (Gateways) askLeases(new ListGateways());
    if (!gateways.expected()) {
      throw new IllegalStateException(
          "This cluster has no bundled store and no gateway, so the builder needs store(...)");
    }
    if (gateways.serving().isEmpty()) {
      throw new UncheckedIOException(
          "None of the cluster's gateways runs and has its database.",
          new IOException("no gateway"));
    }
  }

  private Message askLeases(Message question) {
    return ask(GroupId.LEASES, layout.coordinators(), question);
  }

  private Message ask(GroupId group, List<Address> replicas, Message question) {
    if (closed) {
      throw new UncheckedIOException(new IOException("This process has stopped."));
    }
    CompletableFuture<Message> answer = new CompletableFuture<>();
    AtomicReference<Call> call = new AtomicReference<>(() -> {});
    env.execute(
        () ->
            call.set(
                groups
                    .computeIfAbsent(group, id -> groupAt(id, replicas))
                    .call(question, answer::complete)));
    try {
      return answer.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException | ExecutionException | TimeoutException e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      env.execute(() -> Objects.requireNonNull(call.get()).cancel());
      throw new UncheckedIOException(
          "The coordinator did not answer a question about the store.", new IOException(e));
    }
  }

  private ReplicaGroup groupAt(GroupId id, List<Address> replicas) {
    ReplicaGroup group = rpc.group(id, replicas);
    group.whenSilent(followed::ask);
    return group;
  }

  /** Makes every later question fail at once, since the actor has stopped. */
  @Override
  public void close() {
    closed = true;
  }
}
