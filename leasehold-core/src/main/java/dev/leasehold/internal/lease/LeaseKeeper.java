package dev.leasehold.internal.lease;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.LeaseMessages.ClusterLevelIs;
import dev.leasehold.internal.lease.LeaseMessages.HistoriesAre;
import dev.leasehold.internal.lease.LeaseMessages.Identity;
import dev.leasehold.internal.lease.LeaseMessages.Join;
import dev.leasehold.internal.lease.LeaseMessages.Joined;
import dev.leasehold.internal.lease.LeaseMessages.Leave;
import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.lease.LeaseMessages.RetentionIs;
import dev.leasehold.internal.lease.LeaseMessages.RosterNews;
import dev.leasehold.internal.lease.LeaseMessages.Standing;
import dev.leasehold.internal.lease.LeaseMessages.TimeBetween;
import dev.leasehold.internal.lease.LeaseMessages.TimeIs;
import dev.leasehold.internal.lease.MarkMessages.CoordinatorIs;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.AddressBook;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.NotLeader;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.rpc.ServerMessages.HaveSeen;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Keeps a process a member: it joins, renews, and joins again under a new id once it has expired.
 *
 * <p>One request is out at a time. The lease counts from when that request was first sent, since a
 * reply may answer any of its copies.
 */
public final class LeaseKeeper implements Actor {
  /** How often a member renews. */
  public static final long RENEWAL_NANOS = 500 * Timing.MILLISECOND_NANOS;

  /** After a pause of the whole process, the engine only seems hung until its next turn. */
  private static final long RECHECK_NANOS = 50 * Timing.MILLISECOND_NANOS;

  /** Bounds the renewals of a member whose wall clock is stepped again and again. */
  private static final long EARLIEST_RENEWAL_NANOS = 100 * Timing.MILLISECOND_NANOS;

  /** The question about the servers goes with a renewal, so that it costs no packet of its own. */
  private static final int REQUESTS_PER_ASK_FOR_SERVERS = 4;

  private static final Logger LOG = Logs.of(LeaseKeeper.class);

  private final Env env;
  private final Rpc rpc;
  private final Address memberAddress;
  private final Membership membership;
  private final ClusterLevel clusterLevel;
  private final List<Address> givenCoordinators;
  private final FollowedCoordinator followed;
  private ReplicaGroup coordinators;
  private String clusterId = "";
  private boolean hasShards;
  private long lastMember;
  private int fleetSize;
  private @Nullable Held held;
  private @Nullable Call waiting;
  private Call givingBack = () -> {};
  private long dueNanos;
  private long askedNanos;
  private boolean leaving;
  private boolean midStep;
  private int requests;
  private @Nullable Runnable left;

  private boolean timersInUse;

  /** The shards that an admission names as repaired, until the list of histories has followed. */
  private final Set<GroupId> trusted = new HashSet<>();

  private boolean heardOfRepair;
  private int toldInGeneration;

  /** The last time that each coordinator has told since the present question was asked. */
  private final Map<Address, TimeBetween> times = new HashMap<>();

  /** That of the coordinator whose message is being handled. */
  private @Nullable TimeBetween sendersTime;

  private record Held(Lease lease, Identity identity) {}

  public LeaseKeeper(
      Env env, List<Address> coordinators, Address memberAddress, Membership membership) {
    this.env = env;
    this.rpc = Rpc.renewing(env, () -> fleetSize);
    this.memberAddress = memberAddress;
    this.membership = membership;
    this.clusterLevel = membership.clusterLevel();
    this.givenCoordinators = coordinators;
    this.followed = new FollowedCoordinator(env, rpc);
    this.coordinators = groupAt(coordinators);
    rpc.book().sightings().keep();
    rpc.book().histories().watch(() -> env.execute(this::endIfRepaired));
  }

  private ReplicaGroup groupAt(List<Address> replicas) {
    ReplicaGroup group = rpc.group(GroupId.LEASES, replicas);
    group.tellSightingsWhileSearching();
    group.whenSilent(followed::ask);
    return group;
  }

  /**
   * Ends the lease and frees all of the member's keys. Any thread may call it.
   *
   * @param done runs on the keeper's thread once the coordinator knows, or else once the lease
   *     would have run out anyway
   */
  public void leave(Runnable done) {
    env.execute(() -> startLeaving(done));
  }

  /** Returns where the cluster's servers are, which this keeper follows while it has a lease. */
  public AddressBook book() {
    return rpc.book();
  }

  /** Returns a way for other threads to ask the coordinator what it remembers of the store. */
  public MemoryClient memory(Layout layout) {
    return new MemoryClient(env, rpc, layout, followed);
  }

  @Override
  public void receive(Address from, Message message) {
    endIfRepaired();
    beginStep();
    if (message instanceof TimeIs time) {
      times.put(from, new TimeBetween(time.millis(), time.millis()));
    } else if (message instanceof ClusterLevelIs told) {
      clusterLevel.raiseTo(told.level());
    } else if (message instanceof TimerMessages.TimersInUse) {
      timersInUse = true;
      if (held != null && !held.lease.allowsTimers()) {
        held.lease.allowTimers();
        membership.allowedTimers();
      }
    } else if (message instanceof RosterNews news) {
      told(news);
    } else if (message instanceof RetentionIs retention) {
      followed.onceAccepted(from, () -> told(retention));
    } else if (message instanceof CoordinatorIs coordinator) {
      followed.accepts(from, coordinator);
      if (followed.isRebuilt() && clusterLevel.get() != Level.OLDEST) {
        env.send(from, new ClusterLevelIs(clusterLevel.get()));
      }
    } else if (message instanceof HaveSeen histories) {
      rpc.book().sightings().take(histories);
      histories.marks().forEach(each -> trusted.add(each.group()));
      heardOfRepair = true;
    } else if (message instanceof HistoriesAre told) {
      told(told);
    } else if (message instanceof TimeBetween disputed) {
      times.put(from, disputed);
    } else {
      if (message instanceof NotLeader answer) {
        followed.referred(answer);
      }
      sendersTime = times.get(from);
      // A new member would have only its own clock. The question is sent again, as after a loss.
      if (sendersTime != null || !isAdmission(message)) {
        rpc.receive(from, message);
      }
    }
    midStep = false;
  }

  private static boolean isAdmission(Message message) {
    return message instanceof Reply reply && reply.body() instanceof Joined;
  }

  private void told(RosterNews news) {
    if (held != null
        && held.identity.nonce() == news.nonce()
        && held.lease.roster().take(news, askedNanos)) {
      membership.rosterChanged();
    }
  }

  private void told(RetentionIs retention) {
    if (held != null) {
      held.lease.retainFor(retention.millis());
    }
  }

  /** A rebuilt coordinator does not know which shards had been repaired before it. */
  private void told(HistoriesAre used) {
    boolean rebuilt = followed.generation() > toldInGeneration;
    rpc.book().histories().told(used.shards(), shard -> rebuilt || trusted.contains(shard));
    toldInGeneration = followed.generation();
    trusted.clear();
  }

  /** A time names no call, so it counts only with the answer that its sender gives next. */
  private void takeTime(long tookNanos) {
    TimeBetween time = sendersTime;
    if (time != null) {
      membership.toldTime(time.earliestMillis(), time.latestMillis(), tookNanos);
    }
  }

  @Override
  public void disconnected(Address peer) {
    beginStep();
    rpc.disconnected(peer);
    midStep = false;
  }

  @Override
  public long endTurn() {
    endIfRepaired();
    beginStep();
    long now = env.clock().nanos();
    if (now >= dueNanos) {
      dueNanos = now + RENEWAL_NANOS;
      if (leaving) {
        finishLeaving();
      } else if (!membership.working()) {
        // Resends would go on renewing the lease.
        cancel();
        dueNanos = now + RECHECK_NANOS;
      } else if (held != null && held.lease.ended()) {
        // The member gave the lease up. The coordinator will let it run out.
        cancel();
        expired(held.lease);
      } else if (waiting == null) {
        ask(now, env.clock().wallMillis());
      }
    }
    long nextNanos = Math.min(Math.min(dueNanos, rpc.endTurn()), membership.watchEngine());
    midStep = false;
    return nextNanos;
  }

  /**
   * Starts afresh if the last step threw. It may have left a request with no timer, or a lease that
   * the engine has not heard of.
   */
  private void beginStep() {
    if (midStep) {
      cancel();
      dueNanos = 0;
      if (held != null) {
        held.lease.end();
      }
    }
    midStep = true;
  }

  private void ask(long sentNanos, long sentWallMillis) {
    askedNanos = sentNanos;
    times.clear();
    Held renewing = held;
    int request = ++requests;
    if (renewing != null && request % REQUESTS_PER_ASK_FOR_SERVERS == 0) {
      coordinators.askForServers();
    }
    coordinators.tellSightings();
    long nonce = renewing == null ? env.random().nextLong() : renewing.identity.nonce();
    waiting =
        coordinators.call(
            renewing == null
                ? new Join(clusterId, nonce, memberAddress)
                : new Renew(renewing.identity, renewing.lease.roster().known()),
            reply -> {
              if (request != requests) {
                // Its sending threw, so it could not be cancelled.
                return;
              }
              waiting = null;
              dueNanos = sentNanos + RENEWAL_NANOS;
              long tookNanos = env.clock().nanos() - sentNanos;
              takeTime(tookNanos);
              if (renewing == null && reply instanceof Joined joined) {
                joined(joined, nonce, sentNanos, sentWallMillis);
              } else if (renewing != null && reply instanceof Standing standing) {
                if (standing.renewed()) {
                  renewing.lease.renewed(sentNanos, sentWallMillis);
                  fleetSize = renewing.lease.roster().size();
                  renewing.lease.renewalTimes().add(tookNanos);
                  membership.renewed(renewing.lease);
                } else {
                  expired(renewing.lease);
                }
              }
            });
  }

  private void joined(Joined joined, long nonce, long sentNanos, long sentWallMillis) {
    Layout layout = joined.layout();
    if (clusterId.isEmpty()) {
      clusterId = layout.clusterId();
      hasShards = !layout.shards().isEmpty();
      rpc.book().noteCoordinators(layout.coordinators());
      // The given list may name only one replica, which must not become the only way in.
      if (!givenCoordinators.containsAll(layout.coordinators())) {
        coordinators = groupAt(layout.coordinators());
      }
    } else if (!clusterId.equals(layout.clusterId())) {
      LOG.error(
          "Refusing to join cluster {}: this process belongs to {}", layout.clusterId(), clusterId);
      return;
    } else if (hasShards == layout.shards().isEmpty()) {
      LOG.error(
          "Refusing to join: the coordinator's cluster file names another store than the one that holds this cluster's keys");
      giveBack(joined, nonce);
      return;
    } else if (joined.member() < lastMember) {
      // Ids rise with the generation, so this coordinator is retired, though it has not said so.
      giveBack(joined, nonce);
      return;
    }
    lastMember = joined.member();
    clusterLevel.raiseTo(joined.level());
    Lease lease =
        new Lease(
            new Member(joined.member(), memberAddress),
            clusterLevel,
            () -> env.execute(this::renewEarly));
    lease.renewed(sentNanos, sentWallMillis);

    if (timersInUse) {
      lease.allowTimers();
    }

    if (heardOfRepair || followed.isRebuilt()) {
      lease.noteRepair();
    }
    Clock clock = env.clock();
    rpc.book().histories().admitted(() -> lease.holds(clock.nanos(), clock.wallMillis()));
    held = new Held(lease, new Identity(clusterId, joined.member(), nonce));
    // A rebuilt coordinator's partitions may be elsewhere than the book says.
    coordinators.askForServers();
    membership.joined(lease, layout);
  }

  /** Each try would otherwise count towards the limit of members until its lease ran out. */
  private void giveBack(Joined declined, long nonce) {
    givingBack.cancel();
    givingBack =
        coordinators.call(
            new Leave(new Identity(clusterId, declined.member(), nonce)), reply -> {});
  }

  private void renewEarly() {
    if (!leaving) {
      dueNanos = Math.min(dueNanos, askedNanos + EARLIEST_RENEWAL_NANOS);
    }
  }

  private void expired(Lease lease) {
    lease.end();
    held = null;
    dueNanos = 0;

    timersInUse = false;

    membership.expired(lease);
  }

  private void endIfRepaired() {
    GroupId shard = rpc.book().histories().repaired();
    if (shard != null && !leaving) {
      startLeaving(() -> {});
      membership.ended(
          "trust-disk has or may have accepted a loss at "
              + shard
              + " while this process was paused or cut off. Restart it");
    }
  }

  private void startLeaving(Runnable done) {
    beginStep();
    Runnable earlier = left;
    left =
        earlier == null
            ? done
            : () -> {
              earlier.run();
              done.run();
            };
    leaving = true;
    if (held != null) {
      cancel();
      held.lease.end();
      dueNanos = env.clock().nanos() + Timing.LEASE_NANOS;
      waiting = coordinators.call(new Leave(held.identity), reply -> finishLeaving());
      held = null;
    } else if (earlier == null) {
      finishLeaving();
    }
    midStep = false;
  }

  private void finishLeaving() {
    cancel();
    dueNanos = Long.MAX_VALUE;
    Runnable done = left;
    left = null;
    if (done != null) {
      done.run();
    }
  }

  private void cancel() {
    requests++;
    if (waiting != null) {
      waiting.cancel();
      waiting = null;
    }
  }
}
