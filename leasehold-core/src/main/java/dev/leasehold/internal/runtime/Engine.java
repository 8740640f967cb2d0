package dev.leasehold.internal.runtime;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.caller.Router;
import dev.leasehold.internal.inspect.InspectMessages;
import dev.leasehold.internal.lease.CoordinatorMessages;
import dev.leasehold.internal.lease.DirectoryClient;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.lease.Locator;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.MemberSettings;
import dev.leasehold.internal.owner.Entries;
import dev.leasehold.internal.owner.Host;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.ShardMessages;
import dev.leasehold.internal.shard.ShardedStore;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Store;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A member's state machine. It has two halves: the {@link Router} sends this process's calls to
 * their keys' owners, and the {@link Host} serves the keys that this process owns. A local call
 * passes between them as the same messages that a remote one would be, so there is one path to get
 * right.
 */
public final class Engine implements Actor {
  /** Reads every message that an engine or its lease keeper can get. */
  public static final Message.Reader READER =
      PeerMessage.READER.or(
          Envelopes.reader(
              ShardMessages.READER.or(CoordinatorMessages.READER).or(InspectMessages.READER)));

  private static final long IDLE_TURN_NANOS = 1000 * Timing.MILLISECOND_NANOS;
  private static final long HUNG_NANOS = 4000 * Timing.MILLISECOND_NANOS;
  private static final long TICK_GAP_PER_CALL_NANOS = 40_000;
  private static final long MAX_TICK_GAP_NANOS = 4 * Router.TICK_NANOS;
  private static final long STARVED_TICK_GAP_NANOS = 15 * Router.TICK_NANOS;

  /** Bounds a turn, so that local calls cannot keep the sockets waiting. */
  private static final int MAX_ROUNDS = 16;

  final Context context;
  final Entries entries;
  final Router router;

  private final Host host;

  /** The calls that do not end with an incarnation: the store's, and look-ups. */
  private final Rpc lastingRpc;

  private @Nullable DirectoryLink directory;
  private @Nullable Drain drain;
  private long tickNanos;
  private boolean awaitsTick;
  private long usualLatenessNanos;

  /** One incarnation's calls to the directory, which end with it. */
  private record DirectoryLink(Rpc rpc, DirectoryClient client) {}

  /** One step of closing: what it waits for, for how long at most, and what comes next. */
  private record Drain(BooleanSupplier drained, long limitNanos, Runnable then) {}

  Engine(Env env, MemberSettings settings) {
    context = new Context(env, settings);
    entries = new Entries(context);
    router = new Router(context, entries);
    host = router.host();
    lastingRpc = Rpc.yielding(env);
  }

  @Override
  public void receive(Address from, Message message) {
    long nowNanos = context.now();
    if (message instanceof PeerMessage peerMessage) {
      context.peers.heard(from, nowNanos);
      handle(from, peerMessage);
    } else if (message instanceof Request request) {
      host.inspector.receive(from, request);
    } else {
      // Each Rpc ignores the answers that are not its own, so both must see them all.
      lastingRpc.receive(from, message);
      if (directory != null && !directory.rpc.receive(from, message)) {
        directory.client.receive(from, message);
      }
    }
  }

  private void handle(Address from, PeerMessage message) {
    if (message instanceof PeerMessage.Forward forward) {
      host.receive(from, forward);
    } else if (message instanceof PeerMessage.Response response) {
      router.receive(response);
    } else if (message instanceof PeerMessage.Settled settled) {
      host.receive(settled);
    } else if (message instanceof PeerMessage.LoanEnd end) {
      host.receive(end);
    } else if (message instanceof PeerMessage.Offer offer) {
      host.receive(offer);
    } else if (message instanceof PeerMessage.Ping) {
      context.send(from, new PeerMessage.Pong(host.member()));
    } else if (message instanceof PeerMessage.Pong pong
        && context.peers.answered(from, pong.member())) {
      host.answered(pong.member());
    }
  }

  @Override
  public void disconnected(Address peer) {
    lastingRpc.disconnected(peer);
    if (directory != null) {
      directory.rpc.disconnected(peer);
    }
    router.disconnected(peer);
  }

  @Override
  public long endTurn() {
    router.startHeld();
    boolean quiet = settle();
    long nowNanos = context.now();
    if (nowNanos >= tickNanos) {
      tick(nowNanos);
      quiet = settle();
    }
    host.endTurn();
    if (drain != null && (nowNanos >= drain.limitNanos || drain.drained.getAsBoolean())) {
      Runnable then = drain.then;
      drain = null;
      then.run();
      quiet = false;
    }
    if (context.hasStore()) {
      context.store().flush();
    }
    awaitsTick = router.waiting() > 0 || host.busy() || drain != null;
    long nextNanos = !quiet ? nowNanos : awaitsTick ? tickNanos : nowNanos + IDLE_TURN_NANOS;
    nextNanos = Math.min(nextNanos, host.inspector.endTurn(nowNanos));
    return Math.min(
        Math.min(nextNanos, lastingRpc.endTurn()),
        directory == null ? Long.MAX_VALUE : directory.rpc.endTurn());
  }

  /** Passes messages between the two halves, and returns whether they have come to rest. */
  private boolean settle() {
    for (int round = 0; round < MAX_ROUNDS; round++) {
      for (PeerMessage message = context.nextToSelf();
          message != null;
          message = context.nextToSelf()) {
        handle(context.env.self(), message);
      }
      if (!host.advance()) {
        return true;
      }
    }
    return false;
  }

  private void tick(long nowNanos) {
    if (awaitsTick) {
      usualLatenessNanos +=
          (Math.min(nowNanos - tickNanos, STARVED_TICK_GAP_NANOS) - usualLatenessNanos) / 16;
    }
    // A tick looks at all that waits. Under overload that must not take the time that would end it.
    long crowdedNanos = Math.min(MAX_TICK_GAP_NANOS, router.waiting() * TICK_GAP_PER_CALL_NANOS);
    // Late ticks mean a machine short of CPU, and waking for them is much of what keeps it so.
    long starvedNanos = Math.min(STARVED_TICK_GAP_NANOS, 4 * usualLatenessNanos);
    long gapNanos =
        Math.max(
            Router.TICK_NANOS,
            Math.min(context.settings.timeoutNanos() / 20, Math.max(crowdedNanos, starvedNanos)));
    tickNanos = nowNanos + gapNanos;
    host.tick(nowNanos);
    router.tick(nowNanos, gapNanos);
    context.peers.tick(nowNanos);
  }

  /**
   * Whether the engine has got anything done of late, and no user code hangs. Any thread may ask.
   */
  boolean working() {
    return context.env.clock().nanos()
            - Math.min(context.lastStepNanos(), context.sideline.busySinceNanos())
        < HUNG_NANOS;
  }

  Store bundledStore(Layout layout) {
    return new ShardedStore(lastingRpc, layout.shards());
  }

  void joined(Lease lease, Layout layout) {
    left();
    context.retainFor(layout.receiptRetention().toMillis());
    if (context.locator() == null) {
      context.locateWith(new Locator(lastingRpc, layout));
    }
    Rpc rpc = Rpc.yielding(context.env);
    directory =
        new DirectoryLink(rpc, new DirectoryClient(rpc, layout, lease.member(), host::recalled));
    lastingRpc.findLeaders();
    rpc.findLeaders();
    context.become(new Context.Incarnation(lease, directory.client));
  }

  /**
   * Drops all state after a turn has thrown. The turn may have stopped between any two steps, such
   * as sending a commit and noting that, so that state may tell nobody that a write did not run.
   */
  void failed() {
    context.afterFailure(
        () -> {
          router.failAll();
          left();
          host.dropJobs();
        });
  }

  /** Drops everything that was held under the last lease. */
  void left() {
    if (directory != null) {
      directory.client.close();
      directory = null;
    }
    context.become(null);
    host.dropAll();
  }

  /**
   * Finishes this process's calls while still serving others, then the others' calls while taking
   * no more, and then drops every key.
   */
  void close(BooleanSupplier callsEnded, Runnable done) {
    drain(
        callsEnded,
        context.settings.timeoutNanos(),
        () -> {
          host.leave();
          drain(
              () -> !host.hasJobs(),
              IDLE_TURN_NANOS,
              () -> {
                left();
                settle();
                router.giveUpAll();
                done.run();
              });
        });
  }

  private void drain(BooleanSupplier drained, long limitNanos, Runnable then) {
    drain = new Drain(drained, context.now() + limitNanos, then);
  }
}
