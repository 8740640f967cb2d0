package dev.leasehold.server.gateway;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.GatewayMessages.Announce;
import dev.leasehold.internal.lease.GatewayMessages.AskFollowed;
import dev.leasehold.internal.lease.GatewayMessages.Followed;
import dev.leasehold.internal.lease.GatewayMessages.Gateways;
import dev.leasehold.internal.lease.GatewayMessages.ListGateways;
import dev.leasehold.internal.lease.MarkMessages.CoordinatorIs;
import dev.leasehold.internal.lease.MemoryClient;
import dev.leasehold.internal.protocol.QueueTime;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.Busy;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.Leading;
import dev.leasehold.internal.rpc.NotLeader;
import dev.leasehold.internal.rpc.Probe;
import dev.leasehold.internal.rpc.Question;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.IndexMessages.ReadIndex;
import dev.leasehold.internal.shard.ScanMessages.KeysScanned;
import dev.leasehold.internal.shard.ScanMessages.ScanKeys;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.Claimed;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.shard.ShardMessages.FindReceipt;
import dev.leasehold.internal.shard.ShardMessages.KeyRead;
import dev.leasehold.internal.shard.ShardMessages.ReadKey;
import dev.leasehold.internal.shard.ShardMessages.ReceiptFound;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.Figure;
import dev.leasehold.store.Call;
import dev.leasehold.store.Store;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes members' requests to the store, and tells the coordinator while that store answers. */
public final class GatewayRole implements Actor {
  private static final long ANNOUNCE_NANOS = 500 * Timing.MILLISECOND_NANOS;

  /** A store that has nothing to do still asks its database each second. */
  private static final long SILENT_NANOS = 2500 * Timing.MILLISECOND_NANOS;

  /** After this long without a reply, members look for another gateway. This one draws none in. */
  private static final long STUCK_NANOS = 100 * Timing.MILLISECOND_NANOS;

  /** A request is handed back by then, since its caller may have given up on it. */
  private static final long KEEP_NANOS = 15 * Timing.SECOND_NANOS;

  private static final long LATE_NANOS = 250 * Timing.MILLISECOND_NANOS;
  private static final int SHORT_QUEUE = 4096;
  private static final int REQUEST_BYTES = 1024;

  private final Env env;
  private final Rpc rpc;

  private final long maxBytes;

  /** The oldest first. */
  private final Map<Caller, Waiting> waiting = new LinkedHashMap<>();

  private @Nullable MemoryClient memory;
  private @Nullable Store store;
  private OptionalInt storedGeneration = OptionalInt.empty();
  private boolean leaving;
  private long bytes;
  private int reads;
  private long progressNanos;
  private long announceNanos;
  private long answered;
  private long refused;

  private record Caller(Address address, long call) {}

  private static final class Waiting {
    final long sinceNanos;
    final long bytes;
    final boolean isRead;
    @Nullable Call first;
    @Nullable Call second;

    Waiting(long sinceNanos, long bytes, boolean isRead) {
      this.isRead = isRead;
      this.sinceNanos = sinceNanos;
      this.bytes = bytes;
    }
  }

  /**
   * It drives {@code rpc} for whoever else calls through it on this thread, and its book names the
   * coordinators.
   */
  public GatewayRole(Env env, Rpc rpc, long maxBytes) {
    this.env = env;
    this.rpc = rpc;

    this.maxBytes = maxBytes;
    announceNanos = env.clock().nanos();
  }

  /** Passes on what the coordinator says of itself. Call it before the role starts. */
  public void tellNewsTo(MemoryClient client) {
    memory = client;
  }

  /** Takes the store's {@link Store.Provider#servedGeneration}. */
  void storeHasServed(int generation) {
    storedGeneration = OptionalInt.of(generation);
  }

  public void serve(Store opened) {
    store = opened;
    announceNanos = env.clock().nanos();
  }

  /** Sends members elsewhere from now on. */
  void leave() {
    leaving = true;
  }

  @Override
  public void receive(Address from, Message message) {
    if (Question.refuseStray(env, from, message, GroupId.GATEWAYS)) {
      return;
    }
    if (message instanceof Request request) {
      if (request.body() instanceof ListGateways) {
        env.send(from, new Reply(request.call(), new Gateways(List.of(), true)));
      } else if (request.body() instanceof AskFollowed) {
        tellFollowed(from, request.call());
      } else if (store == null || leaving) {
        env.send(from, new NotLeader(request.call(), null));

      } else {
        admit(store, new Caller(from, request.call()), request.body());
      }
    } else if (message instanceof Probe probe) {
      if (isServing() && (waiting.isEmpty() || env.clock().nanos() - progressNanos < STUCK_NANOS)) {
        env.send(from, new Leading(probe.call()));
      }
    } else if (message instanceof CoordinatorIs news && memory != null) {
      memory.told(from, news);
    } else {
      if (message instanceof NotLeader answer && memory != null) {
        memory.told(answer);
      }
      rpc.receive(from, message);
    }
  }

  /** It has no disk, so only its store can show that the cluster has never run. */
  private void tellFollowed(Address to, long call) {
    int followed = memory == null ? 0 : memory.followedGeneration();
    if (followed > 0 || storedGeneration.isPresent()) {
      env.send(to, new Reply(call, new Followed(Math.max(followed, storedGeneration.orElse(0)))));
    }
  }

  private void admit(Store open, Caller caller, Message body) {
    Waiting earlier = waiting.get(caller);
    if (earlier != null) {
      // The first copy may be on a connection that has gone silent. More than two would only pile
      // up.
      if (earlier.second == null) {
        earlier.second = pass(open, caller, body);
      }
      return;
    }
    boolean isRead = body instanceof ReadKey || body instanceof ReadIndex;
    long size = REQUEST_BYTES + (body instanceof CommitWrites commit ? commit.commit().bytes() : 0);
    if (!waiting.isEmpty() && (bytes + size > maxBytes || isBehind(isRead))) {
      refuse(caller);
      return;
    }
    Waiting request = new Waiting(env.clock().nanos(), size, isRead);
    if (waiting.isEmpty()) {
      progressNanos = request.sinceNanos;
    }
    request.first = pass(open, caller, body);
    if (request.first != null) {
      waiting.put(caller, request);
      bytes += size;
      reads += isRead ? 1 : 0;
    }
  }

  /**
   * A queue here cannot hear that a caller has given up, so a long one would be spent on requests
   * that nobody wants. Refused ones wait at their members, which can. Reads have a queue of their
   * own in the store, so they count only against reads.
   */
  private boolean isBehind(boolean forRead) {
    return waiting.size() - (forRead ? 0 : reads) >= SHORT_QUEUE
        && env.clock().nanos() - waiting.values().iterator().next().sinceNanos > LATE_NANOS;
  }

  /** Returns null if it has answered the request itself. */
  private @Nullable Call pass(Store open, Caller caller, Message body) {
    if (body instanceof CommitWrites commit) {
      if ((commit.commit().erases() && !open.canErase())
          || (!open.checksNames()
              && commit.commit().writes().stream().anyMatch(write -> write.newNames() != null))) {
        env.send(caller.address, new Reply(caller.call, new Verdict(false)));
        return null;
      }
      return open.commit(commit.commit(), landed -> reply(caller, new Verdict(landed)));
    } else if (body instanceof ReadKey read) {
      return open.read(read.key(), reading -> reply(caller, new KeyRead(reading)));
    } else if (body instanceof ClaimKey claim) {
      if (claim.isRelease() && !open.namesOwners()) {
        env.send(caller.address, new Reply(caller.call, Claimed.RELEASED));
        return null;
      }
      Consumer<Store.Claim> reply = row -> reply(caller, new Claimed(row));
      return claim.owner() == Store.Reading.UNKNOWN
          ? open.claim(claim.key(), claim.epoch(), reply)
          : open.claimFor(claim.owner(), claim.key(), claim.epoch(), reply);
    } else if (body instanceof FindReceipt find) {
      return open.findReceipt(
          find.key(), find.id(), found -> reply(caller, new ReceiptFound(found)));
    } else if (body instanceof ScanKeys scan) {
      return open.scan(scan.scan(), page -> reply(caller, new KeysScanned(page)));
    }
    Consumer<Message> reply = answer -> reply(caller, answer);
    Call call = FeedAndTimerRelay.pass(open, body, reply);
    if (call == null && open.keepsHistory()) {
      call = HistoryRelay.pass(open, body, reply);
    }
    if (call == null) {
      Message none = FeedAndTimerRelay.withoutThem(body);
      none = none != null ? none : HistoryRelay.withoutHistory(body);
      env.send(
          caller.address,
          none != null ? new Reply(caller.call, none) : new NotLeader(caller.call, null));
    }
    return call;
  }

  private void reply(Caller caller, Message answer) {
    progressNanos = env.clock().nanos();
    answered++;
    forget(caller);
    long queuedNanos = env.queuedNanos() + (store == null ? 0 : store.queuedNanos());
    env.send(caller.address, new Reply(caller.call, answer, null, QueueTime.toMillis(queuedNanos)));
  }

  private void refuse(Caller caller) {
    refused++;
    env.send(caller.address, new Busy(caller.call));
  }

  private void forget(Caller caller) {
    Waiting request = waiting.remove(caller);
    if (request != null) {
      bytes -= request.bytes;
      reads -= request.isRead ? 1 : 0;
      cancel(request.first);
      cancel(request.second);
    }
  }

  private static void cancel(@Nullable Call call) {
    if (call != null) {
      call.cancel();
    }
  }

  @Override
  public void disconnected(Address peer) {
    rpc.disconnected(peer);
  }

  @Override
  public long endTurn() {
    if (store != null) {
      store.flush();
    }
    long now = env.clock().nanos();
    if (now - announceNanos >= 0) {
      announceNanos = now + ANNOUNCE_NANOS;
      if (isServing()) {
        rpc.book().coordinators().forEach(coordinator -> env.send(coordinator, new Announce()));
      }
      handBackOld(now);
    }
    return Math.min(announceNanos, rpc.endTurn());
  }

  private void handBackOld(long now) {
    List<Caller> old =
        waiting.entrySet().stream()
            .takeWhile(each -> now - each.getValue().sinceNanos > KEEP_NANOS)
            .map(Map.Entry::getKey)
            .toList();
    for (Caller caller : old) {
      forget(caller);
      refuse(caller);
    }
  }

  boolean isServing() {
    return store != null && !leaving && store.silentNanos() < SILENT_NANOS;
  }

  List<Figure> figures() {
    return List.of(
        new Figure("gateway_ready", "1 if the gateway's database answers", isServing() ? 1 : 0),
        new Figure("gateway_waiting", "Requests that wait for the database", waiting.size()),
        new Figure("gateway_answers_total", "Requests that the database has answered", answered),
        new Figure("gateway_refusals_total", "Requests handed back, to be sent again", refused));
  }
}
