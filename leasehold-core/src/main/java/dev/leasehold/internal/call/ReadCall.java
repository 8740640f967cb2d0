package dev.leasehold.internal.call;

import dev.leasehold.NotAppliedException;
import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.cluster.Peer;
import dev.leasehold.internal.key.Entry;
import dev.leasehold.internal.key.KeyState;
import dev.leasehold.internal.key.OwnedTable;
import dev.leasehold.internal.lease.Locator;
import dev.leasehold.internal.member.TimerWheel;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import org.jspecify.annotations.Nullable;

/**
 * A read that this process's heap could not answer. It goes to the key's owner if one is known, and
 * else to the store, which answers in one round trip with no sync. If either is slow, or the
 * store's value may not be shown yet, the other is asked as well, and the first answer wins.
 */
public final class ReadCall extends PendingCall {
  /** About the heap that a read takes, besides its value. */
  private static final int CALL_BYTES = 512;

  private final OwnedTable table;

  /** Null once the caller has been answered, since it would keep the value in memory. */
  private @Nullable Completion<Value> completion;

  /** When to ask whichever of the owner and the store has not been asked. */
  private long askOtherNanos = Long.MAX_VALUE;

  private Ask ask = Ask.Plain.READ;
  private boolean foundByOwner;
  private boolean askedOwner;
  private boolean askedStore;

  /**
   * Whether its owner has so long a queue that only the store is asked, unless that is slow too.
   */
  private boolean sparesOwner;

  private @Nullable Call lookup;

  /** Whether a forward's alarm rang before its answer came. */
  boolean hasRung;

  private boolean tookLateAnswer;

  /** The store's value, and when no owner can still be showing the one before it. */
  private @Nullable Value stored;

  private long showsNanos = Long.MAX_VALUE;

  public ReadCall(Router router, Key key, OwnedTable table, Completion<Value> completion) {
    super(router, key);
    this.table = table;
    this.completion = completion;
  }

  /** Makes a read that always goes to the owner, and leaves an alarm there. */
  public static ReadCall watching(
      Router router, Key key, OwnedTable table, Completion<Value> completion) {
    ReadCall call = new ReadCall(router, key, table, completion);
    call.ask = Ask.Plain.WATCH;
    return call;
  }

  /** Returns the owner that answered, or null if the store did. */
  public @Nullable Address alarmOwner() {
    Member owner = callee();
    return foundByOwner && owner != null ? owner.address() : null;
  }

  /** Returns the name of the alarm that the owner's answer came with. */
  public long alarm() {
    return tookLateAnswer ? slowNumber : lastNumber();
  }

  /** Whether that alarm has rung already. */
  public boolean hasRung() {
    return foundByOwner && hasRung;
  }

  boolean isForWatch() {
    return ask == Ask.Plain.WATCH;
  }

  @Override
  long bytes() {
    return table.likelyBytes();
  }

  @Override
  void attempt() {
    if (!askedOwner && !askedStore) {
      // The store's answer sets no alarm, so a watch that took it would soon have to read again.
      boolean patient = ask == Ask.Plain.WATCH && router.context.hearsCoordinator(admittedNanos);
      askOtherNanos =
          admittedNanos
              + (patient ? Tuning.RESEND_NANOS : Tuning.DIRECT_READ_NANOS)
              + router.peers.slownessNanos(admittedNanos);
      Entry entry = table.entries.get(key.name());
      Member hinted = entry == null ? router.hints.use(key) : null;
      boolean cold = entry == null ? hinted == null : !entry.loaded() || entry.standsIn();
      long ownersQueueNanos =
          hinted == null ? 0 : router.peers.queuedNanos(hinted.address(), admittedNanos);
      sparesOwner = ask == Ask.Plain.READ && storeIsQuickerThan(ownersQueueNanos) && askStore();
      if (sparesOwner) {
        askOtherNanos += ownersQueueNanos;
      } else if (!(cold && ask == Ask.Plain.READ && askStore())) {
        askedOwner = true;
        // A second question would only lengthen the store's queue, which every write must pass.
        askOtherNanos +=
            Math.min(3 * router.flow.outageOf(key).readQueuedNanos(), Tuning.RESEND_NANOS);
        router.route(this, entry, hinted, false);
      } else if (router.flow.outageOf(key).isDown()
          && !router.directReads.areOfOrphans(admittedNanos)) {
        askOtherNanos = Long.MAX_VALUE;
        lookForOwner();
      }
    } else {
      askedOwner = true;
      router.route(this);
    }
  }

  /** A forward that the store's answer would pass only adds to the owner's queue. */
  private boolean storeIsQuickerThan(long ownersQueueNanos) {
    return ownersQueueNanos > Tuning.DIRECT_READ_NANOS
        && router.flow.outageOf(key).queuesLessThan(ownersQueueNanos - Tuning.DIRECT_READ_NANOS);
  }

  private boolean askStore() {
    askedStore = askedStore || router.directReads.read(this);
    return askedStore;
  }

  @Override
  Ask ask(Member owner) {
    return ask;
  }

  /** Each copy was sent during the call, so what any of them found will do. */
  @Override
  boolean takesLateAnswer(Result result) {
    tookLateAnswer = result instanceof Result.Found;
    return tookLateAnswer;
  }

  @Override
  void answered(Result result) {
    if (result instanceof Result.Found found) {
      table.saw(found.value());
      foundByOwner = completion != null;
      succeed(found.value());
    } else if (result == Result.Plain.NO_LEASE) {
      // An owner that has lost touch with a coordinator that is up is about to lose the key.
      if (peer() != null && router.context.hearsCoordinator(router.context.now())) {
        router.hints.put(key, null);
      }
      askOtherNanos = 0;
      router.pause(this, Tuning.DIRECT_READ_NANOS);
    } else {
      throw unexpected(result);
    }
  }

  @Override
  void ownerIsSilent() {
    // It leaves time for the directory to say that the owner has left already.
    askOtherNanos = Math.min(askOtherNanos, admittedNanos + Tuning.FIRST_PAUSE_NANOS);
  }

  /** Any wait after this is for the owner to stop showing the value before its last commit. */
  void explainStoresRead(Spent told, long nowNanos) {
    if (watch != null && step() == Step.ACTIVE) {
      watch.explain(told, Phase.STORE, nowNanos);
      watch.rename(Phase.EARLIER_COMMIT);
    }
  }

  /** Takes the store's value, which may be shown from {@code fromNanos} on. */
  void stored(Value value, long fromNanos, long nowNanos) {
    if (hasEnded()) {
      return;
    }
    table.saw(value);
    if (!askedOwner && fromNanos <= nowNanos) {
      if (!sparesOwner && !table.entries.containsKey(key.name())) {
        router.host.coldKeys.used(key, table, value.bytes() != null);
      }
      succeed(value);
      return;
    }
    stored = value;
    showsNanos = fromNanos;
    look(nowNanos);
    router.setTimer(this);
  }

  @Override
  long lookNanos() {
    return Math.min(askOtherNanos, showsNanos);
  }

  @Override
  void look(long nowNanos) {
    if (stored != null && nowNanos >= showsNanos) {
      showsNanos = Long.MAX_VALUE;
      // It goes on while the owner says nothing, or keys that are only read would never be taken.
      Peer peer = peer();
      if (step() != Step.ACTIVE && isPutOff(stored)) {
        stored = null;
        askedStore = false;
      } else if (step() == Step.SENT && peer != null && !peer.heardSince(sentNanos())) {
        answerAndGoOn(stored);
      } else {
        succeed(stored);
      }
    } else if (!askedOwner
        && stored == null
        && (router.flow.outageOf(key).isCrowded() || router.directReads.areOfOrphans(nowNanos))) {
      // Every read waits as long, and to ask about each would overrun the directory as well.
      askOtherNanos = TimerWheel.looselyAfter(nowNanos + Tuning.RESEND_NANOS);
    } else if (!askedOwner && stored == null && isOnlyWrittenHere()) {
      // This member could answer only after a grant and a claim, which the store is slower at.
      askOtherNanos = TimerWheel.looselyAfter(nowNanos + Tuning.LATE_LOOK_NANOS);
    } else if (!askedOwner) {
      askOtherNanos = Long.MAX_VALUE;
      if (stored == null) {
        lookForOwner();
      } else if (!sparesOwner) {
        attempt();
      }
    } else if (nowNanos >= askOtherNanos && isInLineAtOwner(nowNanos)) {
      askOtherNanos = nowNanos + Tuning.BACKED_UP_LINK_NANOS;
    } else if (nowNanos >= askOtherNanos) {
      askOtherNanos = askStore() ? Long.MAX_VALUE : nowNanos + Tuning.DIRECT_READ_NANOS / 4;
    }
  }

  private boolean isOnlyWrittenHere() {
    Entry entry = table.entries.get(key.name());
    KeyState state = entry == null ? null : entry.state();
    return state != null && state.isOnlyWritten();
  }

  /** Whether it is a watch's, and its owner is only busy sending the value to all who watch. */
  private boolean isInLineAtOwner(long nowNanos) {
    Peer owner = peer();
    long ageNanos = nowNanos - admittedNanos;
    return isForWatch()
        && owner != null
        && ageNanos < Tuning.WATCH_READ_NANOS / 2
        && (refusal == Result.Plain.OVERLOADED || router.context.env.isBackedUp(owner.address));
  }

  /** A store that is slow to read would be slower to claim, so only an owner can help. */
  private void lookForOwner() {
    Locator locator = router.context.locator();
    if (locator == null || sparesOwner || table.entries.containsKey(key.name())) {
      attempt();
      return;
    }
    lookup =
        locator.guess(
            key,
            placement -> {
              lookup = null;
              if (placement != null && !askedOwner && !router.context.isAbandoned()) {
                router.hints.put(key, placement.owner());
                attempt();
              }
            });
  }

  @Override
  void ended() {
    if (lookup != null) {
      lookup.cancel();
    }
  }

  private void succeed(Value value) {
    if (step() == Step.ACTIVE && isPutOff(value)) {
      beginAgainLater();
    } else {
      router.end(this);
      answerCaller(value);
    }
  }

  private boolean isPutOff(Value value) {
    return completion != null && !isForWatch() && router.flow.putsOff(this, value);
  }

  private void beginAgainLater() {
    ended();
    lookup = null;
    askedStore = false;
    stored = null;
    showsNanos = Long.MAX_VALUE;
    askOtherNanos = Long.MAX_VALUE;
    router.backOff(this);
  }

  /**
   * The call may now last as long as its owner's lease, so it lets go of the value and its room.
   */
  private void answerAndGoOn(Value value) {
    stored = null;
    if (ticket != null) {
      ticket.holdsAnswer(Math.min(ticket.bytes(), CALL_BYTES));
    }
    answerCaller(value);
  }

  private void answerCaller(Value value) {
    Completion<Value> caller = completion;
    if (caller == null) {
      return;
    }
    completion = null;
    Clock clock = router.context.env.clock();
    if (value.isDue(clock)) {
      // The removal rings the alarm before a watch knows of it.
      foundByOwner = false;
      long byMillis = Math.max(value.expiresMillis(), clock.expiryMillis());
      ExpireCall.start(this, key, byMillis, caller, caller::succeed);
    } else {
      caller.succeed(value);
    }
  }

  @Override
  String awaited() {
    return askedOwner ? super.awaited() : Waits.STORE;
  }

  @Override
  void giveUp(String reason) {
    if (completion != null) {
      completion.fail(new NotAppliedException(reason));
    }
  }
}
