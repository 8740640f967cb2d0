package dev.leasehold.internal.runtime;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.call.Callers;
import dev.leasehold.internal.call.LookUpForPeer;
import dev.leasehold.internal.call.Router;
import dev.leasehold.internal.cluster.Peer;
import dev.leasehold.internal.copy.Copies;
import dev.leasehold.internal.copy.CopyMessage;
import dev.leasehold.internal.due.DelegateMessage;
import dev.leasehold.internal.due.TimerRunner;
import dev.leasehold.internal.inspect.InspectMessages;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.lease.CoordinatorMessages;
import dev.leasehold.internal.lease.Directory;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.lease.Locator;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.owner.Host;
import dev.leasehold.internal.peer.AlarmMessages;
import dev.leasehold.internal.peer.Bundle;
import dev.leasehold.internal.peer.CensusMessage;
import dev.leasehold.internal.peer.HandOverMessages;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.peer.TrialMessage;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.rpc.AddressBook;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.rpc.ServerMessages.HaveSeen;
import dev.leasehold.internal.shard.RemoteStore;
import dev.leasehold.internal.shard.ShardMessages;
import dev.leasehold.internal.shard.ShardedStore;
import dev.leasehold.internal.watch.Watches;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * A member's state machine. It has two halves: the {@link Router} sends this process's calls to
 * their keys' owners, and the {@link Host} serves the keys that this process owns. A local call
 * passes between them as the same messages that a remote one would be, so there is one path to get
 * right.
 *
 * <p>An engine whose turn has thrown is never used again. The turn may have stopped between any two
 * steps, such as sending a commit and noting that, so its state may tell nobody that a write did
 * not run. {@link Assembly} builds another.
 */
public final class Engine implements Actor {
  /** Reads every message that an engine or its lease keeper can get. */
  public static final Message.Reader READER =
      PeerMessage.READER
          .or(Bundle.READER)
          .or(CopyMessage.READER)
          .or(AlarmMessages.READER)
          .or(HandOverMessages.READER)
          .or(CensusMessage.READER)
          .or(TrialMessage.READER)
          .or(DelegateMessage.READER)
          .or(
              Envelopes.reader(
                  ShardMessages.READER.or(CoordinatorMessages.READER).or(InspectMessages.READER)));

  /** Bounds a turn, so that local calls cannot keep the sockets waiting. */
  private static final int MAX_ROUNDS = 16;

  final Context context;
  final Router router;
  final Watches watches;
  final TimerRunner timers;
  private final Host host;
  private final Copies copies;

  /** The calls that do not end with an incarnation: the store's, and look-ups. */
  private final Rpc lastingRpc;

  private @Nullable DirectoryLink directory;

  /** As last known. A member that has lost its lease goes on reading the store. */
  private int lastFleetSize;

  /** One incarnation's calls to the directory, which end with it. */
  private record DirectoryLink(Rpc rpc, Directory client) {}

  Engine(Context context, OwnedKeys keys, Callers callers, AddressBook book) {
    this.context = context;
    router = new Router(context, keys, callers);
    host = router.host;
    watches = new Watches(context, router);
    timers = new TimerRunner(context, router);
    copies = new Copies(context, keys);
    lastingRpc = Rpc.yielding(context.env, book, this::fleetSize);
    context.timeRepliesWith(lastingRpc::queuedNanos, lastingRpc::spent);
  }

  @Override
  public void receive(Address from, Message message) {
    long nowNanos = context.now();
    if (message instanceof PeerMessage peerMessage) {
      receive(router.peers.heard(from, nowNanos), peerMessage, nowNanos);
    } else if (message instanceof Bundle bundle) {
      Peer peer = router.peers.heard(from, nowNanos);
      for (int i = 0; i < bundle.messages().size(); i++) {
        receive(peer, bundle.messages().get(i), nowNanos);
      }
    } else if (message instanceof CopyMessage copyMessage) {
      handle(from, copyMessage);
    } else if (message instanceof AlarmMessages.Ring ring) {
      watches.rang(from, ring);
    } else if (message instanceof AlarmMessages.Check check) {
      host.alarms.check(from, check);
    } else if (message instanceof HandOverMessages.CanYouRun question) {
      router.handOver.receive(from, question);
    } else if (message instanceof HandOverMessages.AbilityIs answer) {
      router.handOver.receive(from, answer);
    } else if (message instanceof CensusMessage census) {
      router.censuses.receive(from, census);
    } else if (message instanceof TrialMessage trial) {
      router.trials.receive(from, trial);
    } else if (message instanceof DelegateMessage delegated) {
      timers.receive(from, delegated);
    } else if (message instanceof Request request) {
      host.inspector.receive(from, request);
    } else if (message instanceof HaveSeen seen) {
      lastingRpc.book().sightings().take(seen);
    } else {
      // Each Rpc ignores the answers that are not its own, so both must see them all.
      lastingRpc.receive(from, message);
      if (directory != null) {
        directory.rpc.receive(from, message);
        directory.client.receive(from, message);
      }
    }
  }

  private void receive(Peer peer, PeerMessage message, long nowNanos) {
    Address from = peer.address;
    peer.noteQueue(message, nowNanos);
    if (message instanceof PeerMessage.Forward forward) {
      host.receive(peer, forward, nowNanos);
    } else if (message instanceof PeerMessage.UsedTogether used) {
      host.mover.usedTogether(from, used, nowNanos);
    } else if (message instanceof PeerMessage.WhoIsListed who) {
      LookUpForPeer.start(context, from, who.key());
    } else if (message instanceof PeerMessage.Listed listed) {
      host.ownership.listed(from, listed);
    } else if (message instanceof PeerMessage.Ping) {
      context.send(from, new PeerMessage.Pong(host.member()));
    } else if (message instanceof PeerMessage.Pong pong) {
      if (router.peers.ponged(peer, pong.member())) {
        host.ownership.answered(new Member(pong.member(), from));
      }
    } else if (message instanceof PeerMessage.Response response
        && response.result() instanceof Result.Reserved) {
      // It makes lambdas run, which TurnGuard allows only at the end of a turn.
      context.send(context.env.self(), response);
    } else if (message instanceof PeerMessage.WantedBack
        || message instanceof PeerMessage.TurnOver) {
      // It must not pass the calls that it speaks of, which are taken at the end of the turn.
      context.send(context.env.self(), message);
    } else {
      handle(message, nowNanos);
    }
  }

  private void handle(Address from, CopyMessage message) {
    if (message instanceof CopyMessage.Renew renew) {
      host.inspector.renewed(renew);
      host.copyGrants.renew(from, renew, host.member() != 0);
    } else if (message instanceof CopyMessage.Renewed renewed) {
      copies.renewed(from, renewed);
    } else if (message instanceof CopyMessage.Invite invite) {
      copies.invited(from, invite);
    } else if (message instanceof CopyMessage.Revoke revoke) {
      copies.revoke(from, revoke);
    } else if (message instanceof CopyMessage.Revoked revoked) {
      host.copyGrants.revoked(from, revoked);
    }
  }

  /** Handles a message that this member may also send itself. */
  private void handle(PeerMessage message, long nowNanos) {
    if (message instanceof PeerMessage.Forward forward) {
      host.receive(forward, nowNanos);
    } else if (message instanceof PeerMessage.Response response) {
      router.receive(response, nowNanos);
    } else if (message instanceof PeerMessage.Responses responses) {
      for (PeerMessage.Response response : responses.all()) {
        router.receive(response, nowNanos);
      }
    } else if (message instanceof PeerMessage.Settled settled) {
      host.receive(settled);
    } else if (message instanceof PeerMessage.WantedBack wanted) {
      host.receive(wanted);
    } else if (message instanceof PeerMessage.LoanEnd end) {
      host.lender.ended(end);
    } else if (message instanceof PeerMessage.ExtendLoan extension) {
      host.lender.extend(extension);
    } else if (message instanceof PeerMessage.KeepReserved keep) {
      host.receive(keep, nowNanos);
    } else if (message instanceof PeerMessage.TurnOver over) {
      host.receive(over);
    } else if (message instanceof PeerMessage.Invitation invitation) {
      host.meetings.receive(invitation, nowNanos);
    } else if (message instanceof PeerMessage.MarketIsHere notice) {
      host.markets.receive(notice, nowNanos);
    } else if (message instanceof PeerMessage.Offer offer) {
      host.receive(offer);
    }
  }

  @Override
  public void disconnected(Address peer) {
    lastingRpc.disconnected(peer);
    if (directory != null) {
      directory.rpc.disconnected(peer);
    }
    router.disconnected(peer);
    watches.lost(peer);
    timers.disconnected(peer);
  }

  @Override
  public long endTurn() {
    boolean quiet = runWhatIsDue();
    long nowNanos = context.now();
    if (!context.env.inline() && context.timers.run(nowNanos)) {
      quiet = runWhatIsDue();
    }
    host.endTurn(nowNanos);
    context.sendAll();
    if (context.hasStore()) {
      context.store().flush();
    }
    // A batch that cannot be sent has just turned its callers away.
    long nextNanos = quiet && !context.hasMessageToSelf() ? context.timers.nextNanos() : nowNanos;
    nextNanos = Math.min(nextNanos, lastingRpc.endTurn());
    if (directory != null) {
      nextNanos = Math.min(nextNanos, directory.rpc.endTurn());
    }
    context.restUntil(Math.max(nowNanos, nextNanos));
    return nextNanos;
  }

  /** Passes messages between the two halves, and returns whether they have come to rest. */
  private boolean runWhatIsDue() {
    for (int round = 0; round < MAX_ROUNDS; round++) {
      context.now();
      host.takeArrivals();
      for (PeerMessage message = context.nextToSelf();
          message != null;
          message = context.nextToSelf()) {
        handle(message, context.lap());
      }
      boolean started = context.lines.startWaiting();
      if (!host.advance() && !started) {
        return true;
      }
    }
    return false;
  }

  Store bundledStore(Layout layout) {
    Store store = RemoteStore.of(lastingRpc, layout);
    if (store instanceof ShardedStore sharded) {
      context.shards.follow(sharded::map);
    }
    return store;
  }

  void joined(Lease lease, Layout layout) {
    left();
    long retentionMillis = layout.receiptRetention().toMillis();
    context.retainFor(() -> lease.retentionMillisOr(retentionMillis));
    Locator locator = context.locator();
    if (locator == null) {
      context.locateWith(new Locator(lastingRpc, layout));
    } else {
      locator.startOver(layout);
    }
    Rpc rpc = Rpc.yielding(context.env, lastingRpc.book(), this::fleetSize);
    directory = new DirectoryLink(rpc, new Directory(rpc, layout, lease.member(), host));
    lastingRpc.findLeaders();
    rpc.findLeaders();
    context.become(new Context.Incarnation(lease, directory.client));
    router.expiry.joined(lastingRpc, layout);
    router.fleet.joined(lastingRpc, layout);
    timers.joined();
  }

  private int fleetSize() {
    lastFleetSize = context.joined() ? context.roster().size() : lastFleetSize;
    return lastFleetSize;
  }

  void rosterChanged() {
    if (context.joined()) {
      host.ownership.rosterChanged();
      router.rosterChanged();
    }
  }

  /** Drops everything that was held under the last lease. */
  void left() {
    if (directory != null) {
      directory.rpc.close();
      directory = null;
    }
    context.become(null);
    host.ownership.dropAll();
    host.copyGrants.droppedAll();
    copies.dropAll();
    timers.left();
  }
}
