package dev.leasehold.internal.shard;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.GatewayMessages.Gateways;
import dev.leasehold.internal.lease.GatewayMessages.ListGateways;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.Probe;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.ScanMessages.KeysScanned;
import dev.leasehold.internal.shard.ScanMessages.ScanKeys;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import dev.leasehold.store.Scan;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Another store, as a member sees it through gateways. Any gateway serves any key.
 *
 * <p>They are called as a replica group in which every replica claims to lead, so a silent one is
 * left after 100 ms. That scatters the fleet, and batches are larger when it is together. So every
 * few seconds the coordinator is asked which one to use, and calls go back there if it answers.
 */
final class GatewayStore extends RemoteStore {
  private static final long ASK_GAP_NANOS = 5 * Timing.SECOND_NANOS;
  private static final long URGENT_ASK_GAP_NANOS = 250 * Timing.MILLISECOND_NANOS;

  /** Ends the calls of a group that has been replaced. No server replies with an envelope. */
  private static final Message REPLACED = new Probe(0);

  private final Rpc rpc;
  private final ReplicaGroup coordinator;
  private final Layout layout;

  private List<Address> gateways = List.of();
  private @Nullable ReplicaGroup group;
  private @Nullable ReplicaGroup onTrial;
  private @Nullable Call asking;
  private long askedNanos;

  GatewayStore(Rpc rpc, Layout layout) {
    this.rpc = rpc;
    this.layout = layout;
    coordinator = rpc.group(GroupId.LEASES, layout.coordinators());
    askAfter(0);
  }

  @Override
  public Call scan(Scan scan, Consumer<Scan.Page> reply) {
    return call(new ScanKeys(scan, layout.shardMap()), m -> reply.accept(((KeysScanned) m).page()));
  }

  @Override
  public boolean keepsFeeds() {
    return true;
  }

  @Override
  public boolean keepsTimers() {
    return true;
  }

  @Override
  public Call expectTimers(Runnable reply) {
    return call(new TimerMessages.ExpectTimers(), answer -> reply.run());
  }

  @Override
  Call call(Key key, Message request, Consumer<Message> reply) {
    return call(request, reply);
  }

  @Override
  Call callAll(
      long from, long to, Function<RangeMap, Message> request, Consumer<List<Message>> reply) {
    return call(request.apply(layout.shardMap()), answer -> reply.accept(List.of(answer)));
  }

  private Call call(Message body, Consumer<Message> reply) {
    askAfter(ASK_GAP_NANOS);
    RoutedCall call = new RoutedCall(body, reply);
    call.send();
    return call;
  }

  private void askAfter(long gapNanos) {
    long now = rpc.now();
    if (asking == null && (gapNanos == 0 || now - askedNanos >= gapNanos)) {
      askedNanos = now;
      asking = coordinator.call(new ListGateways(), answer -> learn(((Gateways) answer).serving()));
    }
  }

  /** Takes the gateways that serve, the preferred one first. */
  private void learn(List<Address> listed) {
    asking = null;
    if (onTrial != null) {
      onTrial.retire(REPLACED);
      onTrial = null;
    }
    if (listed.isEmpty()) {
      return;
    }
    // One that is missing from the list may be back before the next question, so it is kept.
    if (group == null || !gateways.containsAll(listed)) {
      if (group != null) {
        group.retire(REPLACED);
      }
      gateways = listed;
      group = rpc.group(GroupId.GATEWAYS, listed);
      group.holdsNoElections();
      group.whenSilent(() -> askAfter(URGENT_ASK_GAP_NANOS));
      return;
    }
    ReplicaGroup all = group;
    Address preferred = listed.get(0);
    onTrial = rpc.group(GroupId.GATEWAYS, List.of(preferred));
    onTrial.call(
        new ShardMessages.ReadKey(PROBE_KEY),
        answer -> {
          if (!REPLACED.equals(answer)) {
            all.heardFromLeader(preferred);
          }
        });
  }

  private final class RoutedCall implements Call, Consumer<Message> {
    private final Message body;
    private final Consumer<Message> reply;
    private @Nullable Call sent;
    private boolean cancelled;

    RoutedCall(Message body, Consumer<Message> reply) {
      this.body = body;
      this.reply = reply;
    }

    void send() {
      if (cancelled) {
        return;
      }
      if (group == null) {
        askAfter(URGENT_ASK_GAP_NANOS);
        rpc.afterPause(this::send);
      } else {
        sent = group.call(body, this);
      }
    }

    @Override
    public void accept(Message answer) {
      if (answer instanceof Probe) {
        send();

      } else {
        reply.accept(answer);
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
      if (sent != null) {
        sent.cancel();
      }
    }
  }
}
