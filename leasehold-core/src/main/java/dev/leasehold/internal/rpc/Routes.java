package dev.leasehold.internal.rpc;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.MapMessages.AskMap;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends each call to the shard or partition that has its key, and follows the key when it moves.
 *
 * <p>The map here is only a hint, since a group serves no key that is not its own: it answers with
 * its own map instead. A group that has been removed cannot answer, so on silence the coordinator
 * is asked.
 */
public final class Routes {
  /** The gap doubles while a group stays silent. The first answer may be about to be outdated. */
  private static final long FIRST_ASK_GAP_NANOS = 50 * Timing.MILLISECOND_NANOS;

  private static final long LONGEST_ASK_GAP_NANOS = Timing.SECOND_NANOS;

  /** A shard that is slow is so for the whole fleet at once, and the answer is a whole map. */
  private static final int FLEET_GAPS_PER_ASK = 16;

  /** A call to a group that has been removed must still find its successor before it times out. */
  private static final long LONGEST_FLEET_ASK_GAP_NANOS = 1500 * Timing.MILLISECOND_NANOS;

  private final Rpc rpc;
  private final Tier tier;
  private final List<Address> coordinators;
  private RangeMap map;
  private @Nullable ReplicaGroup[] groups = {};
  private @Nullable ReplicaGroup coordinator;
  private @Nullable Call asking;
  private boolean askingLeader;
  private long nextAskNanos;
  private long askGapNanos = FIRST_ASK_GAP_NANOS;

  /** One of the ways to call a {@link ReplicaGroup}. */
  @FunctionalInterface
  public interface Way {
    Call send(ReplicaGroup group, Message body, Consumer<Message> reply);
  }

  public Routes(Rpc rpc, Layout layout, Tier tier) {
    this.rpc = rpc;
    this.tier = tier;
    this.coordinators = layout.coordinators();
    this.map = layout.map(tier);
    adopt(map);
  }

  public RangeMap map() {
    return map;
  }

  /** Calls the leader of the key's group. */
  public Call call(Key key, Message body, Consumer<Message> reply) {
    return call(key, ReplicaGroup::call, body, reply);
  }

  public Call call(Key key, Way way, Message body, Consumer<Message> reply) {
    RoutedCall call = new RoutedCall(key, way, body, reply);
    call.send();
    return call;
  }

  /**
   * Asks every group that has keys, and gives their answers together. If one of them has another
   * map, all are asked again, so the answers are about each key exactly once.
   */
  public Call callAll(Function<RangeMap, Message> body, Consumer<List<Message>> reply) {
    return callAll(0, RangeMap.SPACE, body, reply);
  }

  /** Does the same for the groups that have a position from {@code from} and below {@code to}. */
  public Call callAll(
      long from, long to, Function<RangeMap, Message> body, Consumer<List<Message>> reply) {
    Broadcast call = new Broadcast(from, to, body, reply);
    call.send();
    return call;
  }

  /** Returns the group that is believed to have a key, if its address is known. */
  private @Nullable ReplicaGroup groupOf(Key key) {
    return groups[map.groupOf(key)];
  }

  /** Whether no replica is known to lead a key's group, so that no call to it can be sent. */
  public boolean lacksLeader(Key key) {
    ReplicaGroup group = groupOf(key);
    return group == null || group.lacksLeader();
  }

  /** Whether a key's group has reported a queue of a second or more, and no shorter one since. */
  public boolean isOverrun(Key key) {
    ReplicaGroup group = groupOf(key);
    return group != null && group.isOverrun();
  }

  /** Returns how long a request for a key may be held back; see {@link Convoy}. */
  public long gapNanos(Key key) {
    ReplicaGroup group = groupOf(key);
    return group == null ? 0 : group.gapNanos();
  }

  /** Hears that a replica has just acted as the leader for a key. */
  public void heardFromLeader(Key key, Address replica) {
    ReplicaGroup group = groupOf(key);
    if (group != null) {
      group.heardFromLeader(replica);
    }
  }

  /**
   * Takes the map that came with a new lease, whatever its version: a coordinator that was rebuilt
   * has new partitions, and counts their maps from zero.
   */
  public void startOver(Layout layout) {
    adopt(layout.map(tier));
  }

  private void adopt(RangeMap other) {
    @Nullable ReplicaGroup[] next = new ReplicaGroup[other.groups().size()];
    for (int i = 0; i < Math.max(groups.length, next.length); i++) {
      ReplicaGroup old = i < groups.length ? groups[i] : null;
      List<Address> replicas = other.share(i) == 0 ? List.of() : other.replicas(i);
      if (old != null && !Collections.disjoint(replicas, map.replicas(i))) {
        old.alsoTry(replicas);
        next[i] = old;
        continue;
      }
      if (old != null) {
        old.retire(new MapIs(tier, other));
      }
      if (!replicas.isEmpty()) {
        ReplicaGroup group = rpc.group(GroupId.of(tier, i), replicas);
        group.whenSilent(this::askCoordinator);
        next[i] = group;
      }
    }
    map = other;
    groups = next;
  }

  private void askCoordinator() {
    long now = rpc.now();
    if (now < nextAskNanos || coordinators.isEmpty()) {
      return;
    }
    askGapNanos =
        now - nextAskNanos > LONGEST_ASK_GAP_NANOS
            ? FIRST_ASK_GAP_NANOS
            : Math.min(LONGEST_ASK_GAP_NANOS, 2 * askGapNanos);
    long fleetsNanos =
        Math.min(FLEET_GAPS_PER_ASK * rpc.fleetGapNanos(), LONGEST_FLEET_ASK_GAP_NANOS);
    nextAskNanos = now + Math.max(askGapNanos, fleetsNanos);
    if (coordinator == null) {
      coordinator = rpc.group(GroupId.LEASES, coordinators);
    }
    if (asking != null) {
      asking.cancel();
    }
    // Any one replica's map may lag for as long as it is cut off, and there may be no leader.
    coordinator.turnToNextReplica();
    asking = coordinator.callAny(new AskMap(tier), this::answered);
    if (!askingLeader) {
      askingLeader = true;
      // A follower answers this question too, and so would pass for the leader for good.
      coordinator.findLeader();
      coordinator.call(
          new AskMap(tier),
          answer -> {
            askingLeader = false;
            answeredByLeader(answer);
          });
    }
  }

  /**
   * The partitions' versions count for one coordinator only. A higher one may have come late from
   * its predecessor, or from a start on that one's folders, and nothing else would displace it.
   */
  private void answeredByLeader(Message answer) {
    if (tier == Tier.PARTITIONS && answer instanceof MapIs own && !own.map().equals(map)) {
      adopt(own.map());
    } else {
      answered(answer);
    }
  }

  private void answered(Message answer) {
    // The stand-in servers of a warm-up answer anything with a mere acknowledgement.
    if (answer instanceof MapIs newest) {
      learn(newest.map());
    }
  }

  /** Never takes an older map. One of the same version may name other addresses. */
  private void learn(RangeMap other) {
    if (other.version() >= map.version() && !other.equals(map)) {
      adopt(other);
    }
  }

  private final class RoutedCall implements Call, Consumer<Message> {
    private final Key key;
    private final Way way;
    private final Message body;
    private final Consumer<Message> reply;
    private @Nullable Call sent;
    private long sentVersion;
    private boolean cancelled;

    RoutedCall(Key key, Way way, Message body, Consumer<Message> reply) {
      this.key = key;
      this.way = way;
      this.body = body;
      this.reply = reply;
    }

    void send() {
      if (cancelled) {
        return;
      }
      ReplicaGroup group = groupOf(key);
      if (group == null) {
        askCoordinator();
        rpc.afterPause(this::send);
      } else {
        sentVersion = map.version();
        sent = way.send(group, body, this);
      }
    }

    @Override
    public void accept(Message answer) {
      if (!(answer instanceof MapIs redirect)) {
        reply.accept(answer);
      } else if (redirect.map().version() > sentVersion) {
        if (redirect.map().version() > map.version()) {
          adopt(redirect.map());
        }
        send();
      } else {
        // The replica is behind, or the map here is an earlier coordinator's. Do not spin.
        learn(redirect.map());
        askCoordinator();
        rpc.afterPause(this::send);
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

  private final class Broadcast implements Call {
    private final long from;
    private final long to;
    private final Function<RangeMap, Message> body;
    private final Consumer<List<Message>> reply;
    private final List<Call> sent = new ArrayList<>();
    private boolean cancelled;

    Broadcast(long from, long to, Function<RangeMap, Message> body, Consumer<List<Message>> reply) {
      this.from = from;
      this.to = to;
      this.body = body;
      this.reply = reply;
    }

    void send() {
      if (cancelled) {
        return;
      }
      List<Integer> owners = map.owners(from, to);
      Message request = body.apply(map);
      List<Message> answers = new ArrayList<>();
      for (int owner : owners) {
        ReplicaGroup group = groups[owner];
        if (group == null) {
          askCoordinator();
          startAgain();
          return;
        }
        sent.add(
            group.call(
                request,
                answer -> {
                  if (answer instanceof MapIs redirect) {
                    learn(redirect.map());
                    startAgain();
                  } else if (answers.add(answer) && answers.size() == owners.size()) {
                    reply.accept(answers);
                  }
                }));
      }
    }

    private void startAgain() {
      sent.forEach(Call::cancel);
      sent.clear();
      rpc.afterPause(this::send);
    }

    @Override
    public void cancel() {
      cancelled = true;
      sent.forEach(Call::cancel);
    }
  }
}
