package dev.leasehold.internal.key;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.cluster.Hints;
import dev.leasehold.internal.cluster.Peers;
import dev.leasehold.internal.inspect.Departure.Reason;
import dev.leasehold.internal.key.Transition.Phase;
import dev.leasehold.internal.lease.Directory;
import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.ByteBudget;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.Invariant;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.receipt.DoubtedKeys;
import dev.leasehold.internal.receipt.Ledger;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes keys, with a grant from the directory and then a claim at the store, and gives them up.
 *
 * <p>If the directory is away just as a key is handed over or fenced, nobody could take it. The
 * member then <i>stands in</i>: it claims the epoch that the key last had, which nobody serves any
 * more, and commits under it until its own grant comes. That is safe since each commit also names
 * the version that it follows. It shows no value meanwhile, for it has no lease on the key, and
 * lends none, for its grant would void the loan.
 */
public final class Ownership {
  public final Departures departures;
  public final UnownedWrites unowned;
  public final DoubtedKeys doubted = new DoubtedKeys();
  private final Context context;
  private final OwnedKeys keys;
  private final Agenda agenda;
  private final Jobs jobs;
  private final Hints hints;
  private final Budgets budgets;
  private final Alarms alarms;
  private final SilentOwners silentOwners;
  private final Releases releases;

  /** The keys that have just been handed over for a stuck store, and to whom. */
  private final Map<Key, Member> rescuers = new HashMap<>();

  private int takes;
  private int endings;

  public Ownership(
      Context context,
      OwnedKeys keys,
      Agenda agenda,
      Jobs jobs,
      Peers peers,
      Hints hints,
      Budgets budgets,
      Alarms alarms) {
    this.alarms = alarms;
    this.context = context;
    this.keys = keys;
    this.agenda = agenda;
    this.jobs = jobs;
    this.hints = hints;
    this.budgets = budgets;
    departures = new Departures(context);
    silentOwners = new SilentOwners(context, peers);
    unowned = new UnownedWrites(context, this, silentOwners, hints);
    releases = new Releases(context);
  }

  /** Returns how many keys are being acquired or claimed. */
  public int takes() {
    return takes;
  }

  /** Starts to take a key that has no entry. With a silent owner, it waits for that first. */
  public KeyState take(Key key, @Nullable Member silentOwner) {
    KeyState state = begin(key);
    state.entry.addCredit(1);
    if (silentOwner == null) {
      acquire(state, Directory.Terms.PLAIN);
    } else {
      taking(state).wantsGrant = false;
      unowned.await(state, silentOwner, hints.uses(key));
    }
    return state;
  }

  /** Asks for the grant of a key that was only being written, unless it is lent. */
  public void wantGrant(KeyState state) {
    if (!state.isOnlyWritten() || state.lent() != null) {
      return;
    }
    Member silent = taking(state).silentOwner;
    if (silent != null) {
      silentOwners.movedToDirectory();
    }
    acquire(state, silent == null ? Directory.Terms.PLAIN : new Directory.Terms(0, 0, silent.id()));
  }

  /** Ends a key that is not loaded, and sends its calls to a member that may have it, if any. */
  void sendTo(KeyState state, @Nullable Member owner) {
    drop(state.key, state.entry, owner, false);
  }

  /** Turns away the calls that are queued on a key, which stays. */
  void redirectCalls(KeyState state, Member owner) {
    state.queue.all().forEach(job -> jobs.answer(job, new Result.Redirect(owner, true, false)));
    state.queue.prune();
  }

  /** Hears that the {@link dev.leasehold.internal.lease.Roster} has news. */
  public void rosterChanged() {
    boolean someEnded = context.roster().endings() > endings;
    endings = context.roster().endings();
    hints.forgetOwners(context.roster()::hasEnded);
    unowned.rosterChanged(someEnded);
  }

  /**
   * Forgets a key that was only being written, once nothing is under way. Returns whether it was.
   */
  public boolean forgetIfOnlyWritten(KeyState state) {
    boolean done = state.isOnlyWritten() && state.isQuiet();
    if (done) {
      drop(state.key, state.entry, null, false);
    }
    return done;
  }

  public void offered(PeerMessage.Offer offer) {
    Entry entry = keys.get(offer.key());
    if (entry != null && entry.epoch != 0) {
      return;
    }
    KeyState state = entry == null ? begin(offer.key()) : Objects.requireNonNull(entry.state);
    state.acquire();
    silentOwners.remove(state);
    taking(state).formerEpoch = offer.epoch();
    state.entry.traffic = new Traffic(offer.recentCalls(), context.now());
    acquire(state, new Directory.Terms(offer.epoch(), 0, 0));
  }

  /** Reloads a key under a fresh epoch, which shuts out any commit that is still on its way. */
  public void fence(KeyState state) {
    Entry entry = state.entry;
    departures.note(state.key, entry.epoch, Reason.FENCED, 0);
    drop(state.key, entry, context.self(), false);
    KeyState next = begin(state.key);
    next.entry.traffic = entry.traffic;
    taking(next).formerEpoch = entry.epoch;
    acquire(next, Directory.Terms.PLAIN);
  }

  KeyState begin(Key key) {
    OwnedTable table = keys.table(key.table());
    Entry entry = new Entry(context.incarnation().lease());
    table.entries.put(key.name(), entry);
    takes++;
    return agenda.begin(key, table, entry, new Taking());
  }

  private void acquire(KeyState state, Directory.Terms terms) {
    Taking taking = taking(state);
    taking.cancelQuestion();
    stopOnlyWriting(taking);
    asked(
        state,
        context.incarnation().directory().acquire(state.key, terms, found -> placed(state, found)));
  }

  private static void stopOnlyWriting(Taking taking) {
    cancel(taking.read);
    taking.read = null;
    taking.reading = null;
    taking.wantsGrant = true;
  }

  /** Notes a question to the directory. */
  void asked(KeyState state, Call question) {
    context.count(Counters.Counter.LOOKUPS);
    taking(state).acquire = question;
    long nowNanos = context.now();
    awaits(
        state,
        context.hearsCoordinator(nowNanos)
            ? context.reach.patienceNanos(state.shard, nowNanos)
            : 0);
  }

  /** Notes that a key begins to wait, for an answer or for the roster. */
  void awaits(KeyState state, long patienceNanos) {
    long nowNanos = context.now();
    taking(state).acquiredNanos = nowNanos;
    agenda.lookBy(state, nowNanos + patienceNanos);
  }

  void placed(KeyState state, Directory.Placement placement) {
    taking(state).acquire = null;
    silentOwners.remove(state);
    stopOnlyWriting(taking(state));
    state.table.vacant.tried(placement.granted());
    if (!placement.granted()) {
      drop(state.key, state.entry, placement.owner(), true);
      return;
    }
    KeyState granted = state;
    if (state.entry.standsIn()) {
      drop(state.key, state.entry, context.self(), false);
      granted = begin(state.key);
    }
    granted.granted(placement.epoch());
    claimWithinBudget(granted);
  }

  private void claimWithinBudget(KeyState state) {
    int bytes = state.table.likelyBytes();
    ByteBudget budget = budgets.of(state.shard, bytes);
    if (!budget.hasRoom()) {
      agenda.wakeWithin(state, budget, this::claimWithinBudget);
      return;
    }
    Taking taking = taking(state);
    taking.claimedNanos = context.now();
    context.count(Counters.Counter.CLAIMS);
    Store store = context.store();
    long epoch = state.entry.epoch;
    taking.claim =
        state.entry.standsIn()
            ? store.claim(state.key, epoch, row -> claimed(state, row))
            : store.claimFor(context.self().id(), state.key, epoch, row -> claimed(state, row));
    taking.claimBytes = bytes;
    budget.take(bytes);
    agenda.lookBy(
        state, taking.claimedNanos + context.reach.patienceNanos(state.shard, taking.claimedNanos));
  }

  private void claimed(KeyState state, Store.Claim claim) {
    if (context.isAbandoned()) {
      return;
    }
    Taking taking = taking(state);
    endClaim(state, taking);
    context.reach.wrote(state.shard, taking.claimedNanos);
    Row row = claim.row();
    if (row == null) {
      boolean awaitsGrant = state.entry.standsIn();
      state.outbid();
      taking.formerEpoch = 0;
      if (awaitsGrant) {
        agenda.lookBy(state, 0);
      } else {
        acquire(state, new Directory.Terms(0, claim.epoch(), 0));
      }
      return;
    }
    load(state, row, claim.horizonMillis());
  }

  void load(KeyState state, Row row, long horizonMillis) {
    keys.load(state, Ledger.underHorizon(row, horizonMillis));
    takes--;
    state.loaded();
    agenda.wake(state);
  }

  private void endClaim(KeyState state, Taking taking) {
    budgets.of(state.shard, taking.claimBytes).giveBack(taking.claimBytes);
    taking.claimBytes = 0;
    taking.claim = null;
  }

  /** Looks at a key that has been on its way here for long. */
  public void timeOut(KeyState state, long nowNanos) {
    Taking taking = state.taking();
    if (taking == null || state.phase() == Phase.SERVING) {
      return;
    }
    if (taking.awaitsOnlyRow() && context.reach.isLost(state.shard, nowNanos)) {
      // Only an owner can serve the write. The directory names one, or the next caller becomes it.
      wantGrant(state);
    } else if (taking.awaitsOnlyRow() && !taking.looked && !taking.waitsHere()) {
      unowned.rowIsLate(state);
    }
    boolean acquiring = state.phase() == Phase.ACQUIRING;
    boolean cutOff = !context.hearsCoordinator(nowNanos);
    boolean late = acquiring && nowNanos - taking.acquiredNanos >= Tuning.SLOW_SERVER_NANOS;
    boolean unanswered = late || (acquiring && cutOff);
    if (late && handOverReleased(state)) {
      return;
    }
    if (unanswered) {
      unowned.giveUpLapsedEpoch(state);
    }
    if (unanswered
        && taking.formerEpoch == 0
        && taking.silentOwner == null
        && state.queue.all().stream()
            .anyMatch(job -> context.isSelf(job.from) && job.ask().writes())) {
      unowned.read(state);
    }
    if (unanswered && taking.wantsGrant && taking.formerEpoch != 0) {
      state.standIn(taking.formerEpoch);
      claimWithinBudget(state);
      return;
    }
    if (acquiring && cutOff) {
      // The others may well reach the directory, and get the key once this member has expired.
      sendOthersToDirectory(state);
      if (returnToKnownOwner(state)) {
        return;
      }
    } else if (late && taking.silentOwner == null) {
      Job caller = firstThatWants(state);
      if (caller != null) {
        context.send(caller.from, new PeerMessage.WhoIsListed(state.key));
      }
    }
    if (nowNanos - taking.acquiredNanos > Tuning.ABANDON_NANOS && state.queue.isEmpty()) {
      release(state.key, state.entry, Reason.ABANDONED);
    } else {
      agenda.lookAgainAfter(state, nowNanos + Tuning.SLOW_SERVER_NANOS);
    }
  }

  /**
   * Stops asking a directory that is away about a key whose owner is known, and returns whether it
   * did. As long as the key has an entry, this member's calls would not try that owner.
   */
  private boolean returnToKnownOwner(KeyState state) {
    Taking taking = taking(state);
    Member owner =
        taking.silentOwner == null && taking.formerEpoch == 0 ? hints.use(state.key) : null;
    if (owner == null || context.isSelf(owner.address())) {
      return false;
    }
    drop(state.key, state.entry, owner, false);
    return true;
  }

  /**
   * Passes a key whose release has not reached the directory to a member that calls for it, and
   * returns whether it did. The directory would go on naming this member, which may be the only one
   * that cannot reach it.
   */
  private boolean handOverReleased(KeyState state) {
    long epoch = context.incarnation().directory().releasingEpoch(state.key);
    Job heir = epoch == 0 ? null : firstThatWants(state);
    if (heir != null) {
      handOver(state, epoch, heir.caller(), Reason.RELEASED);
    }
    return heir != null;
  }

  private static @Nullable Job firstThatWants(KeyState state) {
    for (Job job : state.queue.all()) {
      if (job.forward.wantsKey() && !job.isAnswered()) {
        return job;
      }
    }
    return null;
  }

  private void sendOthersToDirectory(KeyState state) {
    for (Job job : state.queue.all()) {
      if (!context.isSelf(job.from)) {
        jobs.answer(job, new Result.Redirect(null, false, false));
      }
    }
    state.queue.prune();
  }

  /**
   * Hears what the directory has told a caller of a key that this member cannot get an answer for.
   * If it names this member, the grant was lost. That epoch may be offered however old the news is:
   * a key that is being acquired is served under none, and each later grant has a fresh one.
   */
  public void listed(Address from, PeerMessage.Listed listed) {
    Entry entry = keys.get(listed.key());
    KeyState state = entry == null ? null : entry.state;
    if (state == null || state.phase() != Phase.ACQUIRING || !context.joined()) {
      return;
    }
    if (listed.owner() == context.self().id()) {
      handOver(state, listed.epoch(), new Member(listed.sender(), from), Reason.RELEASED);
    } else {
      sendOthersToDirectory(state);
    }
  }

  /** Stops serving a key, and lets another member acquire it in place of this epoch. */
  public void handOver(KeyState state, Member heir, Reason reason) {
    handOver(state, state.entry.epoch, heir, reason);
  }

  private void handOver(KeyState state, long epoch, Member heir, Reason reason) {
    Entry entry = state.entry;
    departures.note(state.key, epoch, reason, heir.id());
    keys.remove(state.key, entry);
    // The offer goes first, so that the heir is taking the key by the time its calls come back.
    context.send(
        heir.address(),
        new PeerMessage.Offer(
            state.key, epoch, entry.traffic == null ? 0 : entry.traffic.recentCalls()));
    turnAway(state.key, entry, heir, false);
    context.count(Counters.Counter.MOVES);
    if (reason == Reason.STUCK_STORE) {
      Key key = state.key;
      rescuers.put(key, heir);
      context.timers.set(
          Timer.of(unused -> rescuers.remove(key, heir)), context.now() + Tuning.RESEND_NANOS);
    }
  }

  /**
   * Returns the member that is taking a key which was stuck here. The directory names this member
   * until it has, and to acquire the key meanwhile would void the offer.
   */
  public @Nullable Member rescuerOf(Key key) {
    return rescuers.isEmpty() ? null : rescuers.get(key);
  }

  /** Stops serving a key, and frees it. */
  public void release(Key key, Entry entry, Reason reason) {
    departures.note(key, entry.epoch, reason, 0);
    drop(key, entry, null, false);
    if (entry.epoch != 0) {
      releases.release(key, entry.epoch, entry.loaded());
    }
  }

  /**
   * Gives up an idle key to save memory. One that is watched is only {@linkplain Alarms parked}.
   */
  public void evict(Key key, Entry entry, Reason reason) {
    if (alarms.isWatched(key)) {
      keys.unload(key, entry);
      hints.put(key, null);
      alarms.park(key, entry.epoch);
    } else {
      release(key, entry, reason);
    }
  }

  /** Hands a key that has no entry to a member if it is parked, and returns whether it was. */
  public boolean handOverParked(Key key, Member heir) {
    long epoch = alarms.parkedEpoch(key);
    if (epoch != 0) {
      departures.note(key, epoch, Reason.IDLE, heir.id());
      context.send(heir.address(), new PeerMessage.Offer(key, epoch, 0));
      hints.put(key, heir);
      alarms.ring(key);
    }
    return epoch != 0;
  }

  /** The epoch may be one whose grant never arrived, so an older one and any acquire go first. */
  public void recalled(Key key, long epoch, Reason reason) {
    Entry entry = keys.get(key);
    if ((entry == null ? alarms.parkedEpoch(key) : entry.epoch) > epoch) {
      return;
    }
    if (entry != null) {
      drop(key, entry, null, false);
    }
    alarms.ring(key);
    departures.note(key, epoch, reason, 0);
    context.incarnation().directory().release(key, epoch);
  }

  /** Stops waiting out the lease of a member that answers again. */
  public void answered(Member member) {
    for (KeyState state : silentOwners.waitingFor(member)) {
      drop(state.key, state.entry, member, false);
    }
  }

  public void dropAll() {
    for (Iterator<Key> all = keys.iterator(); all.hasNext(); ) {
      Key key = all.next();
      Entry entry = keys.get(key);
      if (entry != null) {
        drop(key, entry, null, false);
      }
    }
    alarms.ringAll();
    endings = 0;
  }

  /** Ends an entry for good, and sends whoever waits for it to {@code next}. */
  private void drop(Key key, Entry entry, @Nullable Member next, boolean confirmed) {
    keys.remove(key, entry);
    turnAway(key, entry, next, confirmed);
  }

  private void turnAway(Key key, Entry entry, @Nullable Member next, boolean confirmed) {
    hints.put(key, next);
    KeyState state = entry.state;
    if (state == null) {
      return;
    }
    Invariant.check(state.sharing() == null || !context.joined(), "copies end before a tenure");
    Invariant.check(
        state.lent() == null || context.now() >= state.promisedNanos() || !context.joined(),
        "a loan's promise ends before a tenure");
    takes -= entry.loaded() ? 0 : 1;
    agenda.drop(state);
    Taking taking = state.taking();
    if (taking != null) {
      silentOwners.remove(state);
      cancel(taking.acquire);
      cancel(taking.read);
      cancel(taking.claim);
      endClaim(state, taking);
    }
    Batch batch = state.newest();
    if (batch != null) {
      abandon(Chain.of(batch), state, next);
    }
    Result redirect = new Result.Redirect(next, confirmed, false);
    for (Job job : state.queue.all()) {
      if (job.key().equals(key)) {
        jobs.answer(job, redirect);
      } else {
        // It runs at another key, and can borrow this one.
        jobs.resume(job);
      }
    }
  }

  /** Gives up a chain of which one key has gone, and reloads the others. */
  private void abandon(Chain chain, KeyState gone, @Nullable Member next) {
    Member self = context.joined() ? context.self() : null;
    for (Batch batch : chain.batches()) {
      batch.abandon(jobs, key -> key.equals(gone.key) ? next : self);
    }
    for (KeyState state : chain.owned()) {
      state.draft().open = null;
      state.draft().sent = null;
      state.entry.hide();
    }
    for (KeyState state : chain.owned()) {
      if (state != gone && self != null) {
        fence(state);
      } else if (state != gone) {
        drop(state.key, state.entry, null, false);
      }
    }
  }

  /** Gives up a batch that the store has rejected, or must not be sent, with all of its chain. */
  void abandon(Batch batch) {
    for (int i = 0; i < batch.keyCount(); i++) {
      if (batch.draft(i).ledger.hasSentUnchecked()) {
        doubted.add(batch.draft(i).key, context.now());
      }
    }
    if (batch.owned.isEmpty()) {
      // Transactions that borrow all of their keys share those with no others.
      Chain.of(batch).batches().forEach(each -> each.abandon(jobs, key -> null));
    } else {
      fence(batch.owned.get(0));
    }
  }

  static Taking taking(KeyState state) {
    return Objects.requireNonNull(state.taking());
  }

  private static void cancel(@Nullable Call call) {
    if (call != null) {
      call.cancel();
    }
  }
}
