package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.ExpiryMessages.SweepTurn;
import dev.leasehold.internal.lease.LeaseKeeper;
import dev.leasehold.internal.lease.LeaseMessages.ClusterLevelIs;
import dev.leasehold.internal.lease.LeaseMessages.Identity;
import dev.leasehold.internal.lease.LeaseMessages.Join;
import dev.leasehold.internal.lease.LeaseMessages.Joined;
import dev.leasehold.internal.lease.LeaseMessages.Known;
import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.lease.LeaseMessages.RetentionIs;
import dev.leasehold.internal.lease.LeaseMessages.Standing;
import dev.leasehold.internal.lease.MarkMessages.CoordinatorIs;
import dev.leasehold.internal.lease.MarkMessages.Mark;
import dev.leasehold.internal.lease.MarkMessages.SwapMark;
import dev.leasehold.internal.member.Invariant;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.StoreMarks;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.ServerMessages.Halted;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.coordinator.LeaseEntry.Admit;
import dev.leasehold.server.coordinator.LeaseEntry.Change;
import dev.leasehold.server.coordinator.LeaseEntry.End;
import dev.leasehold.server.coordinator.LeaseEntry.Silence;
import dev.leasehold.server.coordinator.LeaseEntry.StopRenewing;
import dev.leasehold.server.coordinator.LeaseTable.Holder;
import dev.leasehold.server.coordinator.RosterMessages.MemberAge;
import dev.leasehold.server.coordinator.RosterMessages.Members;
import dev.leasehold.server.fence.Generation;
import dev.leasehold.server.replication.GroupClock;
import dev.leasehold.server.replication.ReplicatedLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of leading the lease group: it admits, renews and expires members.
 *
 * <p>A punctual renewal costs no log entry. It is granted once a quorum has confirmed the leader,
 * so any later leader starts after it arrived, and may count that lease from its own start. Only
 * silence is logged, so that a dead member's lease goes on running out across elections. The price
 * is that a member with logged silence is renewed only by an entry that takes the silence back.
 */
final class LeaseLeader {
  private static final long FIRST_SILENCE_NANOS =
      LeaseKeeper.RENEWAL_NANOS + 250 * Timing.MILLISECOND_NANOS;
  private static final long SILENCE_STEP_NANOS = 200 * Timing.MILLISECOND_NANOS;

  /** Renewals share quorum rounds, so a large fleet costs no more of them than a small one. */
  private static final long ROUND_GAP_NANOS = 25 * Timing.MILLISECOND_NANOS;

  private static final int MAX_MEMBERS = 10_000;
  private static final int MAX_WAITING = 4 * MAX_MEMBERS;

  /** A fault in the directory's own links must not take the fleet down all at once. */
  private static final int MEMBERS_PER_REVOCATION = 10;

  private static final Logger LOG = LoggerFactory.getLogger(LeaseLeader.class);

  final LevelRise levelRise;
  private final Env env;
  private final ReplicatedLog<Runnable> log;
  private final Supplier<Layout> layout;
  private final Mandate mandate;
  private final LeaseTable table;
  private final Runnable countRenewal;
  private final ListeningClock clock;
  private final GroupClock groupClock;
  private final RosterNotices notices;
  private final MassSilence massSilence = new MassSilence();
  private final Map<Long, Count> counts = new HashMap<>();

  private List<Change> changes = new ArrayList<>();
  private List<Runnable> afterCommit = new ArrayList<>();
  private List<Runnable> afterConfirm = new ArrayList<>();
  private int uncommitted;
  private boolean confirming;
  private long nextRoundNanos;
  private long nextScanNanos;
  private final SweepTurns sweepTurns = new SweepTurns();
  private final Set<Halted> halts = new HashSet<>();
  private byte[] markBeforeRestore = {};
  private List<Long> membersBeforeRestore = List.of();

  /** This leader's count of one lease, with what it has proposed and not yet applied. */
  private static final class Count {
    /** No other leader, whose cluster file may differ, can have answered its join. */
    boolean knowsRetention;

    long heardNanos;
    long proposedSilenceNanos;
    int silencesBeingTakenBack;
    boolean revoked;
    boolean ending;
  }

  LeaseLeader(
      Env env,
      ReplicatedLog<Runnable> log,
      Supplier<Layout> layout,
      Mandate mandate,
      LeaseTable table,
      GroupClock groupClock,
      Runnable countRenewal) {
    this.env = env;
    this.log = log;
    this.layout = layout;
    this.mandate = mandate;
    this.table = table;
    this.countRenewal = countRenewal;
    this.clock = new ListeningClock(env.clock());
    this.groupClock = groupClock;
    this.notices = new RosterNotices(env, table);
    this.levelRise = new LevelRise(env, log, layout, table, this::raiseLevel);
    table.holders().forEach(this::count);
  }

  private void raiseLevel() {
    propose(
        new LeaseEntry.RaiseLevel(Level.CURRENT),
        () ->
            LOG.info(
                "The cluster is at level {}, and now refuses earlier releases", Level.CURRENT));
  }

  private Count count(Holder holder) {
    Count count = counts.get(holder.member.id());
    if (count == null) {
      count = new Count();
      count.heardNanos = clock.nanos() - holder.silentNanos;
      count.proposedSilenceNanos = holder.silentNanos;
      count.revoked = holder.revoked;
      counts.put(holder.member.id(), count);
    }
    return count;
  }

  boolean full() {
    return uncommitted + afterConfirm.size() >= MAX_WAITING;
  }

  /** Runs {@code welcome} just before the member is given its lease, and the other just after. */
  void join(Caller caller, Join join, Runnable welcome, Runnable remind) {
    if (table.holders().size() >= MAX_MEMBERS
        || awaitsSecondClock()
        || !levelRise.admit(caller.address())) {
      caller.busy(env);
      return;
    }
    long lowestId = new Generation(mandate.generation()).firstMember();
    boolean isFirstTry = table.joinedWith(join.nonce()) == null;
    propose(
        new Admit(lowestId, join.nonce(), join.address()),
        () -> {
          Holder holder = table.joinedWith(join.nonce());
          // The leader may have heard of a successor while this entry was on its way.
          if (holder != null && mandate.state().stage() != Mandate.Stage.SUPERSEDED) {
            Invariant.check(mandate.isHeld(), "nobody is admitted before the store is fenced");
            count(holder).knowsRetention |= isFirstTry;
            tellNews(caller);
            tellCoordinator(caller);
            welcome.run();
            caller.reply(env, new Joined(holder.member.id(), layout.get(), table.level()));
            remind.run();
            notices.heard(holder, caller.address());
            notices.tell(holder, caller.address(), Known.NOTHING);
          }
        });
  }

  /** A new member has only its own clock until it is told the time. */
  private boolean awaitsSecondClock() {
    return groupClock.time(log.replicas()) == null;
  }

  /** Runs {@code remind} just before the lease is renewed, and not if it has ended. */
  void renew(Caller caller, Renew renew, Runnable remind) {
    Identity identity = renew.identity();
    Holder holder = table.find(identity);
    if (holder == null) {
      // A deposed leader might only have missed the join.
      afterConfirm.add(
          () -> {
            // The member may be a later coordinator's, and must then keep its lease.
            tellCoordinator(caller);
            caller.reply(env, new Standing(false));
          });
      return;
    }
    Count count = count(holder);
    if (count.ending || count.revoked) {
      caller.busy(env);
      return;
    }
    count.heardNanos = clock.nanos();
    massSilence.heard(identity.member(), count.heardNanos);
    notices.heard(holder, caller.address());
    levelRise.renewed();
    Runnable tell =
        () -> {
          if (table.predatesLevel(holder)) {
            env.send(caller.address(), new ClusterLevelIs(table.level()));
          }
          remind.run();
          notices.tell(holder, caller.address(), renew.known());
        };
    if (count.proposedSilenceNanos == 0 && count.silencesBeingTakenBack == 0) {
      afterConfirm.add(() -> grant(caller, count, tell));
      return;
    }
    count.proposedSilenceNanos = 0;
    count.silencesBeingTakenBack++;
    propose(
        new Silence(identity.member(), 0),
        () -> {
          count.silencesBeingTakenBack--;
          grant(caller, count, tell);
        });
  }

  private void grant(Caller caller, Count count, Runnable remind) {
    if (!mandate.mayRenew()) {
      caller.busy(env);
    } else if (!count.ending) {
      countRenewal.run();
      tellNews(caller);
      if (!count.knowsRetention) {
        tellRetention(caller);
      }
      remind.run();
      caller.reply(env, new Standing(true));
    }
  }

  private void tellNews(Caller caller) {
    Message time = groupClock.time(log.replicas());
    if (time != null) {
      env.send(caller.address(), time);
    }
  }

  private void tellRetention(Caller caller) {
    env.send(caller.address(), new RetentionIs(layout.get().receiptRetention().toMillis()));
  }

  private void tellCoordinator(Caller caller) {
    boolean hasMark = table.storeMark().length > 0;
    env.send(
        caller.address(),
        new CoordinatorIs(mandate.generation(), log.history(), log.replicas(), hasMark));
  }

  void leave(Caller caller, Identity identity) {
    Holder holder = table.find(identity);
    Runnable answer = () -> caller.reply(env, new Standing(false));
    if (holder == null) {
      afterConfirm.add(answer);
    } else {
      end(holder, true, answer);
    }
  }

  private void end(Holder holder, boolean left, Runnable then) {
    count(holder).ending = true;
    propose(
        new End(holder.member.id(), left),
        () -> {
          counts.remove(holder.member.id());
          then.run();
        });
  }

  /** Stops renewing a member, unless too many others are being stopped. Returns whether it did. */
  boolean revoke(long member) {
    Holder holder = table.find(member);
    if (holder == null || count(holder).revoked) {
      return false;
    }
    long revoked = counts.values().stream().filter(count -> count.revoked).count();
    if (revoked > counts.size() / MEMBERS_PER_REVOCATION) {
      return false;
    }
    count(holder).revoked = true;
    propose(new StopRenewing(member), () -> {});
    return true;
  }

  void swapMark(Caller caller, SwapMark swap) {
    Runnable answer =
        () -> {
          tellRetention(caller);
          tellCoordinator(caller);
          caller.reply(env, new Mark(table.storeMark()));
        };
    if (Arrays.equals(swap.expected(), swap.next())
        || !Arrays.equals(swap.expected(), table.storeMark())
        || (StoreMarks.isRestore(swap.expected(), swap.next()) && !endLeasesOf(swap.expected()))) {
      afterConfirm.add(answer);
    } else {
      propose(new LeaseEntry.ReplaceMark(swap.expected(), swap.next()), answer);
    }
  }

  /**
   * Stops renewing the members that may show what a restore has lost, and returns whether all of
   * their leases are over. One that joins later can load nothing while the mark stays as it is.
   */
  private boolean endLeasesOf(byte[] mark) {
    if (!Arrays.equals(mark, markBeforeRestore)) {
      markBeforeRestore = mark;
      membersBeforeRestore = revokeAll();
      LOG.info("The database has been restored. Ending {} leases", membersBeforeRestore.size());
    }
    return membersBeforeRestore.stream().allMatch(member -> table.find(member) == null);
  }

  /**
   * A group that served for a while after a loss has given members older values, or keys that have
   * other owners. They would go on showing those from their heaps.
   */
  void heard(Halted halted) {
    if (halts.add(halted)) {
      LOG.error("{} has lost data. Ending {} leases", halted.group(), table.holders().size());
      revokeAll();
    }
  }

  /** Stops renewing every present member, and returns their ids. */
  List<Long> revokeAll() {
    for (Holder holder : table.holders()) {
      count(holder).revoked = true;
      propose(new StopRenewing(holder.member.id()), () -> {});
    }
    return table.holders().stream().map(each -> each.member.id()).toList();
  }

  void offerToSweep(Caller caller, String tableName) {
    boolean sweeps = sweepTurns.offer(tableName, caller.address(), env.clock().nanos());
    caller.reply(env, new SweepTurn(sweeps, env.clock().expiryMillis()));
  }

  Members members(long renewals) {
    List<MemberAge> ages = new ArrayList<>();
    for (Holder holder : table.holders()) {
      long heardNanos = count(holder).heardNanos;
      ages.add(
          new MemberAge(holder.member, (clock.nanos() - heardNanos) / Timing.MILLISECOND_NANOS));
    }
    return new Members(ages, renewals, table.expiries());
  }

  private void propose(Change change, Runnable then) {
    changes.add(change);
    afterCommit.add(then);
    uncommitted++;
  }

  /** See {@link Actor#endTurn}. */
  long endTurn() {
    long now = env.clock().nanos();
    if (now >= nextScanNanos) {
      nextScanNanos = now + scan();
    }
    if (!changes.isEmpty()) {
      append();
    }
    if (!confirming && !afterConfirm.isEmpty() && now >= nextRoundNanos) {
      nextRoundNanos = now + ROUND_GAP_NANOS;
      confirm();
    }
    long next =
        Math.min(notices.endTurn(now), table.holders().isEmpty() ? Long.MAX_VALUE : nextScanNanos);
    return confirming || afterConfirm.isEmpty() ? next : Math.min(next, nextRoundNanos);
  }

  /** Expires the leases that have run out, logs silence, and returns how soon to look again. */
  private long scan() {
    long now = clock.nanos();
    long pauseNanos = ListeningClock.TICK_NANOS;
    List<Long> overdue =
        table.holders().stream()
            .filter(holder -> !count(holder).revoked)
            .filter(holder -> now - count(holder).heardNanos >= FIRST_SILENCE_NANOS)
            .map(holder -> holder.member.id())
            .toList();
    if (massSilence.excuses(overdue, table.holders().size(), now)) {
      return pauseNanos;
    }
    for (Holder holder : table.holders()) {
      Count count = count(holder);
      if (count.ending) {
        continue;
      }
      long silentNanos = now - count.heardNanos;
      if (silentNanos >= Timing.LEASE_NANOS) {
        end(holder, false, () -> {});
        continue;
      }
      pauseNanos = Math.min(pauseNanos, Timing.LEASE_NANOS - silentNanos);
      if (silentNanos
          >= Math.max(FIRST_SILENCE_NANOS, count.proposedSilenceNanos + SILENCE_STEP_NANOS)) {
        count.proposedSilenceNanos = silentNanos;
        propose(new Silence(holder.member.id(), silentNanos), () -> {});
      }
    }
    // The clock may be standing still just short of an expiry.
    return Math.max(pauseNanos, Timing.MILLISECOND_NANOS);
  }

  private void append() {
    List<Runnable> actions = afterCommit;
    log.append(
        new LeaseEntry(env.clock().wallMillis(), changes).toBytes(),
        clock.awaitQuorum(
            () -> {
              uncommitted -= actions.size();
              actions.forEach(Runnable::run);
            }));
    changes = new ArrayList<>();
    afterCommit = new ArrayList<>();
  }

  private void confirm() {
    List<Runnable> actions = afterConfirm;
    afterConfirm = new ArrayList<>();
    confirming = true;
    log.confirm(
        clock.awaitQuorum(
            () -> {
              confirming = false;
              actions.forEach(Runnable::run);
            }));
  }
}
