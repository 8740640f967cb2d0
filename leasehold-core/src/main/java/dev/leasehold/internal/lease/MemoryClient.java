package dev.leasehold.internal.lease;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.AnchorMessages.AnchorIs;
import dev.leasehold.internal.lease.AnchorMessages.AskAnchor;
import dev.leasehold.internal.lease.AnchorMessages.CallRecorded;
import dev.leasehold.internal.lease.AnchorMessages.MoveAnchor;
import dev.leasehold.internal.lease.AnchorMessages.RecordCall;
import dev.leasehold.internal.lease.DirectoryMessages.CountKeys;
import dev.leasehold.internal.lease.DirectoryMessages.KeyCounts;
import dev.leasehold.internal.lease.GatewayMessages.Gateways;
import dev.leasehold.internal.lease.GatewayMessages.ListGateways;
import dev.leasehold.internal.lease.MarkMessages.CoordinatorIs;
import dev.leasehold.internal.lease.MarkMessages.Mark;
import dev.leasehold.internal.lease.MarkMessages.SwapMark;
import dev.leasehold.internal.protocol.Anchor;
import dev.leasehold.internal.protocol.AnchorKeeper;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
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
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** Asks the coordinator, through an actor's calls, on behalf of threads that may block. */
public final class MemoryClient implements ClusterMemory, AnchorKeeper, AutoCloseable {
  private static final long PATIENCE_SECONDS = 2;
  private static final byte[] EMPTY = {};

  private final Env env;
  private final Rpc rpc;
  private final Layout layout;

  /** Used on the actor's thread only. */
  private final FollowedCoordinator followed;

  /** The same. */
  private final Map<GroupId, ReplicaGroup> groups = new HashMap<>();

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
  public void told(Address from, CoordinatorIs news) {
    followed.accepts(from, news);
  }

  /** The same. */
  public void told(NotLeader answer) {
    followed.referred(answer);
  }

  /** Returns the generation of the coordinator that it follows, or 0. For the actor's thread. */
  public int followedGeneration() {
    return followed.generation();
  }

  @Override
  public View view() {
    return ((AnchorIs) askLeases(new AskAnchor())).view();
  }

  @Override
  public Anchor move(View expected, Anchor next) {
    MoveAnchor move = new MoveAnchor(expected.coordinator(), expected.anchor(), next);
    return ((AnchorIs) askLeases(move)).view().anchor();
  }

  @Override
  public CompletableFuture<Boolean> record(Anchor.Report report, Stamp before) {
    return send(
        GroupId.LEASES,
        layout.coordinators(),
        new RecordCall(report, before),
        answer -> ((CallRecorded) answer).accepted());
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

  /** Goes on asking until the future is complete or cancelled. */
  private <T> CompletableFuture<T> send(
      GroupId group, List<Address> replicas, Message question, Function<Message, T> read) {
    if (closed) {
      throw new UncheckedIOException(new IOException("This process has stopped."));
    }
    CompletableFuture<T> answer = new CompletableFuture<>();
    env.execute(
        () -> {
          Call call =
              groups
                  .computeIfAbsent(group, id -> groupAt(id, replicas))
                  .call(question, reply -> answer.complete(read.apply(reply)));
          var unused =
              answer.whenComplete(
                  (reply, cancellation) -> {
                    if (cancellation != null) {
                      env.execute(call::cancel);
                    }
                  });
        });
    return answer;
  }

  private Message ask(GroupId group, List<Address> replicas, Message question) {
    CompletableFuture<Message> answer = send(group, replicas, question, reply -> reply);
    try {
      return answer.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException | ExecutionException | TimeoutException e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      answer.cancel(false);
      throw new UncheckedIOException(
          "The coordinator did not answer a question about the store. It needs a quorum.",
          new IOException(e));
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
