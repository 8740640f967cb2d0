package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.lease.DirectoryMessages.Acquire;
import dev.leasehold.internal.lease.DirectoryMessages.CountKeys;
import dev.leasehold.internal.lease.DirectoryMessages.Done;
import dev.leasehold.internal.lease.DirectoryMessages.Guess;
import dev.leasehold.internal.lease.DirectoryMessages.KeyCounts;
import dev.leasehold.internal.lease.DirectoryMessages.Locate;
import dev.leasehold.internal.lease.DirectoryMessages.Look;
import dev.leasehold.internal.lease.DirectoryMessages.Placed;
import dev.leasehold.internal.lease.DirectoryMessages.Release;
import dev.leasehold.internal.lease.DirectoryMessages.StopWaiting;
import dev.leasehold.internal.lease.DirectoryMessages.Vacant;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.AddressBook;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.coordinator.PendingChanges.Ask;
import dev.leasehold.server.coordinator.PendingChanges.Change;
import dev.leasehold.server.coordinator.RosterMessages.AskRoster;
import dev.leasehold.server.coordinator.RosterMessages.Roster;
import dev.leasehold.server.coordinator.Waiters.Waiter;
import dev.leasehold.server.fence.Generation;
import dev.leasehold.server.replication.Figure;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.reshape.MapMemory;
import dev.leasehold.server.reshape.Reshaping;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One term of leading a directory partition.
 *
 * <p>"Owned by" is a hint, and is answered from memory. Grants and releases go through the log. A
 * key has one change in the log at a time, and its other requests are looked at once that has been
 * applied; so a crowd that asks for a free key costs one grant, and a resend costs none.
 */
final class DirectoryLeader {
  /** The lease group pushes each roster. Asking only makes up for a push that was lost. */
  private static final long ROSTER_NANOS = 1000 * Timing.MILLISECOND_NANOS;

  private static final long ROSTER_WHILE_WAITING_NANOS = 100 * Timing.MILLISECOND_NANOS;

  private static final Done DONE = new Done();

  final PartitionMoves moves;
  private final Env env;
  private final ReplicatedLog<Runnable> log;
  private final AddressBook book;
  private final IntPredicate isOwnGeneration;
  private final DirectoryTable table;
  private final Waiters waiters;
  private final Shedder shedder;

  private final Recalls recaller = new Recalls();
  private final PendingChanges pending;

  private long[] appliedEpochs = {};
  private long proposedRosterVersion;

  /** That of the last roster that was proposed. */
  private Generation generation;

  /** Whether another server has a new generation's roster, which this one has yet to apply. */
  private boolean rosterIsComing;

  private long seenMapVersion;
  private long askedRosterNanos = -ROSTER_NANOS;
  private long nextRecallsNanos;
  private long grants;
  private long lookups;
  private long recalls;

  /** An entry as its leader made it, so that it need not be decoded there. */
  record OwnEntry(DirectoryEntry entry, Runnable then) implements Runnable {
    @Override
    public void run() {
      then.run();
    }
  }

  DirectoryLeader(
      Env env,
      ReplicatedLog<Runnable> log,
      Rpc rpc,
      Layout layout,
      IntPredicate isOwnGeneration,
      DirectoryTable table,
      DirectoryMemory memory,
      MapMemory maps) {
    this.env = env;
    this.log = log;
    this.book = rpc.book();
    this.isOwnGeneration = isOwnGeneration;
    this.table = table;
    this.moves = new PartitionMoves(env, log, rpc, layout, table, maps);
    int partitions = table.holdings().map().owners().size();
    long requestBytes = memory.requestBytes() / partitions;
    this.waiters = new Waiters(table, 2 * requestBytes);
    this.pending = new PendingChanges(env, requestBytes, waiters::has, this::appendBatch);
    this.shedder = new Shedder(env, book, table, memory.keyBytes());
    this.proposedRosterVersion = table.rosterVersion();
    this.generation = generationOf(table.roster());
  }

  private static Generation generationOf(Roster roster) {
    return new Generation(Generation.ofMember(roster.nextMember()));
  }

  void serve(Caller caller, Message body) {
    if (body instanceof Reshaping request) {
      moves.handovers.serve(caller.address(), caller.call(), request);
    } else if (moves.handovers.awaitsMap()) {
      caller.busy(env);
    } else if (body instanceof Acquire acquire) {
      acquire(caller, acquire);
    } else if (body instanceof Look look) {
      look(caller, look.acquire());
    } else if (body instanceof Release release) {
      release(caller, release);
    } else if (body instanceof Locate locate) {
      locate(caller, locate.key());
    } else if (body instanceof Guess guess) {
      locate(caller, guess.key());
    } else if (body instanceof StopWaiting stop) {
      waiters.withdraw(stop, env.clock().nanos());
      caller.reply(env, DONE);
    } else if (body instanceof CountKeys) {
      caller.reply(env, new KeyCounts(table.ownedKeys(), waiters.size(), grants, lookups, recalls));
    }
  }

  /** Returns whether the key is not served here, in which case the request has been dealt with. */
  private boolean redirected(Key key, Caller caller, Message body) {
    if (table.holdings().serves(key)) {
      return false;
    }
    moves.handovers.redirect(caller.address(), caller.call(), 0, () -> serve(caller, body));
    return true;
  }

  private void locate(Caller caller, Key key) {
    if (!table.holdings().serves(key) && redirected(key, caller, new Locate(key))) {
      return;
    }
    lookups++;
    caller.reply(env, new Placed(table.find(key)));
  }

  List<Figure> figures() {
    return List.of(
        new Figure("directory_keys", "Keys that have a live owner", table.ownedKeys()),
        new Figure(
            "directory_full_percent",
            "Memory that keys take, of their limit; shed from 80",
            Math.round(100 * shedder.fullness())),
        new Figure("directory_waiters", "Requests that wait for a silent owner", waiters.size()),
        new Figure("directory_grants_total", "Keys granted", grants),
        new Figure("directory_lookups_total", "Questions answered from memory", lookups),
        new Figure("directory_recalls_total", "Recalls sent to owners", recalls));
  }

  private void acquire(Caller caller, Acquire acquire) {
    if (mayProceed(caller, acquire)) {
      decide(caller, acquire, table.find(acquire.key()));
    }
  }

  /**
   * "Vacant" needs no quorum, since it stays true: the key's grants up to this epoch have all
   * ended, and its later ones are higher, here or in a partition that it moves to.
   */
  private void look(Caller caller, Acquire acquire) {
    if (!mayProceed(caller, acquire)) {
      return;
    }
    Placement placement = table.find(acquire.key());
    // Until its first grant, a partition has no epoch that is above an earlier coordinator's.
    if (placement == null && table.lastEpoch() >= generation.firstEpoch()) {
      lookups++;
      caller.reply(env, new Vacant(table.lastEpoch()));
    } else {
      decide(caller, acquire, placement);
    }
  }

  /** Returns whether the request can be decided now. If not, it has been dealt with. */
  private boolean mayProceed(Caller caller, Acquire acquire) {
    long member = acquire.member().id();
    // Only a roster of its own generation shows that a member is this coordinator's.
    if (proposedRosterVersion == 0 || Generation.ofMember(member) > generation.number()) {
      caller.busy(env);
      return false;
    }
    return !(redirected(acquire.key(), caller, acquire)
        || table.expired(member)
        || acquire.terms().above() >= Generation.EPOCH_LIMIT
        || pending.queuedBehindChange(acquire.key(), caller, acquire));
  }

  private void decide(Caller caller, Acquire acquire, @Nullable Placement placement) {
    if (placement == null && !shedder.hasRoomFor(acquire.member().id())) {
      caller.busy(env);
    } else if (placement == null || DirectoryTable.grantable(placement, acquire)) {
      pending.propose(acquire.key(), caller, acquire);
    } else if (placement.owner().id() != acquire.terms().silentMember()) {
      lookups++;
      caller.reply(env, new Placed(placement));
    } else if (!waiters.add(caller, acquire, placement, env.clock().nanos())) {
      caller.busy(env);
    }
  }

  private void release(Caller caller, Release release) {
    if (redirected(release.key(), caller, release)
        || pending.queuedBehindChange(release.key(), caller, release)) {
      return;
    }
    Placement placement = table.find(release.key());
    if (placement != null && placement.epoch() == release.epoch()) {
      recaller.released(
          waiters.released(placement.owner().id(), release.key()), env.clock().nanos());
      shedder.released(placement.owner().id());
      pending.propose(release.key(), caller, release);
    } else {
      caller.reply(env, DONE);
    }
  }

  void learn(Roster roster) {
    if (roster.version() <= proposedRosterVersion) {
      return;
    }
    boolean known = proposedRosterVersion > 0 && generationOf(roster).equals(generation);
    if (!known && !isOwnGeneration.test(generationOf(roster).number())) {
      rosterIsComing = true;
    } else {
      rosterIsComing = false;
      proposedRosterVersion = roster.version();
      generation = generationOf(roster);
      append(List.of(roster), waiters::findOrphans);
    }
  }

  private void appendBatch(List<Change> changes) {
    append(
        changes.stream().map(change -> change.ask.body()).toList(),
        () -> {
          for (int i = 0; i < changes.size(); i++) {
            answer(changes.get(i), appliedEpochs[i]);
          }
        });
  }

  private void append(List<Message> changes, Runnable then) {
    DirectoryEntry entry =
        new DirectoryEntry(env.clock().wallMillis(), generation.firstEpoch(), changes);
    log.append(entry.toBytes(), new OwnEntry(entry, then));
  }

  /** One of this leader's entries has been applied, and its changes were granted these epochs. */
  void applied(long[] epochs, Runnable attachment) {
    appliedEpochs = epochs;
    attachment.run();
  }

  private void answer(Change change, long epoch) {
    pending.applied(change);
    Caller caller = change.ask.caller();
    if (epoch != 0 && change.ask.body() instanceof Acquire acquire) {
      grants++;
      caller.reply(env, new Placed(new Placement(acquire.member(), epoch, true)));
    } else {
      serve(caller, change.ask.body());
    }
    // Waiters go first, or an owner could take a recalled key straight back.
    wake(change.key, caller);
    for (Ask ask : change.behind) {
      serve(ask.caller(), ask.body());
    }
  }

  private void wake(Key key, @Nullable Caller answered) {
    for (Waiter waiter : waiters.wake(key)) {
      if (!waiter.caller().equals(answered)) {
        acquire(waiter.caller(), waiter.acquire());
      }
    }
  }

  /** See {@link Actor#endTurn}. */
  long endTurn() {
    long now = env.clock().nanos();
    long movesNanos = moves.handovers.run(now);
    if (seenMapVersion != table.holdings().map().version()) {
      seenMapVersion = table.holdings().map().version();
      waiters.keys().stream()
          .filter(key -> !table.holdings().has(key))
          .forEach(key -> wake(key, null));
      waiters.findOrphans();
    }
    // A share at a time, to leave room for all other keys. Each applied entry brings another turn.
    while (waiters.hasOrphans() && pending.backlog() < 0.25) {
      for (Waiter waiter : waiters.wakeOrphan()) {
        // Any change to the key would have ended its wait, so it is free without a look.
        if (mayProceed(waiter.caller(), waiter.acquire())) {
          decide(waiter.caller(), waiter.acquire(), null);
        }
      }
    }
    if (!log.wouldHold()) {
      pending.flush();
    }
    boolean waiting = !waiters.isEmpty();
    if (waiting && now >= nextRecallsNanos) {
      nextRecallsNanos = now + Recalls.ROUND_NANOS;
      // A round would hold up the keys that can be granted now.
      if (!waiters.hasOrphans()) {
        recall(now);
      }
    }
    long rosterPauseNanos = waiting || rosterIsComing ? ROSTER_WHILE_WAITING_NANOS : ROSTER_NANOS;
    if (now >= askedRosterNanos + rosterPauseNanos) {
      askedRosterNanos = now;
      book.coordinators()
          .forEach(replica -> env.send(replica, new AskRoster(proposedRosterVersion)));
    }
    return Math.min(
        Math.min(askedRosterNanos + rosterPauseNanos, shedder.run(now)),
        Math.min(
            waiting ? nextRecallsNanos : Long.MAX_VALUE,
            Math.min(movesNanos, moves.rpc.endTurn())));
  }

  private void recall(long now) {
    waiters.prune(now, (caller, placement) -> caller.reply(env, new Placed(placement)));
    recalls +=
        recaller.send(env, book.coordinators(), waiters.byOwner(), pending::has, table.owners());
  }
}
