package dev.leasehold.internal.key;

import dev.leasehold.Limits;
import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.cluster.Peers;
import dev.leasehold.internal.key.Transition.Hold;
import dev.leasehold.internal.member.ByteBudget;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Quota;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that have no answer yet. Each is answered once, and gives back its loans by then.
 *
 * <p>A write may name earlier ones that its caller still has under way. It runs only after those
 * have, in the same chain of commits, and is turned away if one of them is.
 */
public final class Jobs {

  /** About the heap that a job takes, besides what it carries. */
  static final int JOB_BYTES = 512;

  public final Loans loans;
  public final Partners partners;
  public final Followers followers;

  /** The keys that large transactions keep in memory, whatever the cap says. */
  private final Quota roomForKeys;

  private final Context context;
  private final OwnedKeys keys;
  private final Agenda agenda;
  private final Peers peers;

  private final KnownWrites writes = new KnownWrites();
  private final Queue<Job> resumed = new ArrayDeque<>();
  private final Quota bytes;
  private final Quota ownWriteBytes;
  private Consumer<Job> onMiss = job -> {};
  private Consumer<Job> onAnswer = job -> {};

  public Jobs(Context context, OwnedKeys keys, Agenda agenda, Peers peers) {
    this.context = context;
    this.keys = keys;
    this.agenda = agenda;
    this.peers = peers;
    loans = new Loans(context);
    partners = new Partners(keys, agenda);
    bytes = new Quota(context.shards, context.settings.bytesHeld());
    followers = new Followers(context, bytes);
    ownWriteBytes = new Quota(context.shards, 2 * context.settings.bytesHeld());
    roomForKeys = new Quota(context.shards, context.settings.bytesHeld() / 2);
  }

  /** Sets what hears of each job whose time is up before it has run, or that followed a failure. */
  public void onMiss(Consumer<Job> action) {
    onMiss = action;
  }

  public void onAnswer(Consumer<Job> action) {
    onAnswer = action;
  }

  /** A wait may end in a task that has not looked at the clock. All other steps follow a look. */
  long nanosOfStepTo(Stage next) {
    return next == Stage.RESUMED ? context.lap() : context.recentNanos();
  }

  /** Returns where the time of a write that has no answer yet has gone. */
  public Spent spentOn(long call) {
    Job job = jobOf(call);
    return job == null ? Spent.NONE : spentOn(job);
  }

  private Spent spentOn(Job job) {
    return job.watch.tell(job.valueBytes(), context.recentNanos());
  }

  /** Whether there is no room for another member's call on a key. */
  public boolean isFull(Key key) {
    return bytes.isFull(shardOf(key));
  }

  /** Whether there is room for a call on any key, from any member. */
  public boolean hasRoomOnEveryShard() {
    return bytes.isUnderLimit();
  }

  /**
   * Whether there is none for this member's own write. Those that are in flight have a lower limit,
   * but one that has run stays here until its commit ends, long after its caller has left.
   */
  public boolean isFullOfOwnWrites(Key key) {
    return ownWriteBytes.isFull(shardOf(key));
  }

  private void count(Job job, long addedBytes) {
    bytes.add(job.shard, addedBytes);
    if (job.ask() instanceof Ask.Write && context.isSelf(job.from)) {
      ownWriteBytes.add(job.shard, addedBytes);
    }
  }

  int shardOf(Key key) {
    return context.shards.of(key);
  }

  public boolean isEmpty() {
    return bytes.total() == 0;
  }

  /** Takes a call. Unless it is answered at once, {@link #expireIfWaiting} must follow. */
  public Job admit(Arrival call, OwnedTable table) {
    PeerMessage.Forward forward = call.forward;
    Job job = call.job;
    if (job != null) {
      job.enter(Stage.ACTIVE);
    } else {
      job = begin(call, table);
      if (call.ran != null) {
        job.ran(call.ran);
      }
      job.watch.enter(Phase.OWNER_BUSY, context.recentNanos());
    }
    if (forward.after() != 0) {
      follow(job, forward.after());
    }
    for (int i = 0; i < forward.alsoAfter().size(); i++) {
      follow(job, forward.alsoAfter().get(i));
    }
    if (job.ask() instanceof Ask.Run run && !run.loans().isEmpty()) {
      for (int i = 0; i < run.loans().size(); i++) {
        Borrowed borrowed =
            call.loans.isEmpty()
                ? loans.receive(call.from, run.loans().get(i), job)
                : loans.keep(call.loans.get(i));
        addLoan(job, borrowed);
        loans.release(borrowed);
      }
    }
    return job;
  }

  private Job begin(Arrival call, OwnedTable table) {
    Job job = new Job(this, call, table);
    count(job, JOB_BYTES + job.carriedBytes);
    if (job.ask() instanceof Ask.Write) {
      writes.add(job);
    }
    return job;
  }

  /** Returns the job of a write that has no answer yet. A follower gets one for the purpose. */
  private @Nullable Job jobOf(long call) {
    Arrival follower = followers.get(call);
    if (follower == null) {
      return writes.get(call);
    } else if (follower.job == null) {
      follower.job = begin(follower, keys.table(follower.forward.key().table()));
      follower.job.enter(Stage.FOLLOWS);
    }
    return follower.job;
  }

  private void follow(Job job, long call) {
    Job earlier = jobOf(call);
    if (earlier == null) {
      job.lacksEarlier |= !writes.hasEnded(call);
    } else {
      job.earlier = job.earlier.isEmpty() ? new ArrayList<>(2) : job.earlier;
      job.earlier.add(earlier);
    }
  }

  /** Most writes have run by now, and so never need a timer. */
  public void expireIfWaiting(Job job) {
    if (job.stage().isBeforeRun()) {
      context.timers.setBy(job, job.expiresNanos());
    }
  }

  /** Starts a job once there is room for its keys. It must neither load nor ask for any before. */
  public void startWithRoom(Job job, ToLongFunction<Job> keysBytes, Consumer<Job> start) {
    // One that leaves a long line with little time left would load its keys only to expire.
    long lastStartNanos =
        Math.max(
            context.now() + Tuning.FIRST_PAUSE_NANOS,
            job.expiresNanos() - Tuning.LONGEST_LOAN_NANOS);
    ByteBudget room = roomForKeys.budgetOf(job.shard);
    job.enter(Stage.AWAITS_ROOM);
    room.await(
        context.lines,
        () -> {
          if (context.now() > lastStartNanos) {
            answer(job, Result.Plain.OVERLOADED);
          }
          if (job.isAnswered()) {
            return;
          }
          job.enter(Stage.ACTIVE);
          if (job.waitsForEarlier() || isInOrder(job)) {
            // Its tables' sizes may have been learned while it waited.
            job.gathering().keysBytes = keysBytes.applyAsLong(job);
            room.take(job.gathering().keysBytes);
            start.accept(job);
          }
        });
  }

  /**
   * Returns whether a job may run as far as its caller's earlier writes go. If not, it has been
   * turned away, or is resumed once the one that it waits for has run.
   */
  public boolean isInOrder(Job job) {
    boolean broken = job.lacksEarlier;
    Job awaited = null;
    for (int i = 0; i < job.earlier.size(); i++) {
      Job earlier = job.earlier.get(i);
      broken |= earlier.stage() == Stage.TURNED_AWAY || !earlier.leavesReceipt();
      awaited = awaited == null && earlier.stage().isBeforeRun() ? earlier : awaited;
    }
    if (broken) {
      answer(job, Result.Plain.OUT_OF_ORDER);
    } else if (awaited != null) {
      await(job, awaited);
    }
    return !broken && awaited == null;
  }

  /**
   * Returns whether a job that is in order would fail with each earlier write that has yet to land.
   * It would not if their common key has been loaded or lent anew, and then waits for the outcome.
   */
  public boolean isChainedToEarlier(Job job) {
    for (int i = 0; i < job.earlier.size(); i++) {
      Job earlier = job.earlier.get(i);
      if (earlier.stage() == Stage.COMMITTING && !sharesAKey(job, earlier.batch)) {
        await(job, earlier);
        return false;
      }
    }
    return true;
  }

  /**
   * Whether a call with no job passes both of those tests, and so may run now.
   *
   * @param entries those of its keys that are owned here
   */
  public boolean mayRunAtOnce(PeerMessage.Forward call, List<Entry> entries) {
    for (int i = 0; i < call.alsoAfter().size(); i++) {
      if (!mayFollow(call.alsoAfter().get(i), entries)) {
        return false;
      }
    }
    return call.after() == 0 || mayFollow(call.after(), entries);
  }

  private boolean mayFollow(long call, List<Entry> entries) {
    Job earlier = writes.get(call);
    if (earlier == null) {
      return writes.hasEnded(call);
    } else if (earlier.batch == null || !earlier.leavesReceipt()) {
      return false;
    }
    for (int i = 0; i < entries.size(); i++) {
      KeyState state = entries.get(i).state;
      if (state != null && (state.open() == earlier.batch || state.sent() == earlier.batch)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the newest job that has yet to run, and that a call could not pass; or null. */
  public @Nullable Job awaitedBy(PeerMessage.Forward call) {
    Job newest = awaitedFor(call.after());
    for (int i = 0; i < call.alsoAfter().size(); i++) {
      Job other = awaitedFor(call.alsoAfter().get(i));
      if (newest == null || (other != null && other.forward.call() > newest.forward.call())) {
        newest = other;
      }
    }
    return newest;
  }

  private @Nullable Job awaitedFor(long earlier) {
    Arrival follower = followers.get(earlier);
    Job job = follower != null ? follower.behind : writes.get(earlier);
    return job != null && job.stage().isBeforeRun() ? job : null;
  }

  private static boolean sharesAKey(Job job, @Nullable Batch batch) {
    for (int i = 0; i < job.drafts().size() && batch != null; i++) {
      if (job.drafts().get(i).open == batch || job.drafts().get(i).sent == batch) {
        return true;
      }
    }
    return false;
  }

  private void await(Job job, Job earlier) {
    if (earlier.later.isEmpty()) {
      earlier.later = new ArrayList<>(2);
    }
    earlier.later.add(job);
    // The earlier one may have to queue behind a borrower, which would wait for this hold.
    unhold(job);
    loans.keepUntilWanted(job);
    waitOutside(job, Stage.AWAITS_EARLIER);
  }

  /** Turns a write away unless it has run, and returns whether it did. */
  public boolean withdraw(long call) {
    Job job = jobOf(call);
    boolean waiting = job != null && job.stage().isBeforeRun();
    if (job != null && waiting) {
      answer(job, Result.Plain.EXPIRED);
    }
    return waiting;
  }

  /** Has a job that was away looked at again in this turn. */
  public void resume(Job job) {
    stopWaitingOutside(job);
    if (!job.isAnswered()) {
      job.enter(Stage.RESUMED);
    }
    resumed.add(job);
  }

  /** Has a job wait outside its key's queue, until it is {@linkplain #resume resumed}. */
  public void waitOutside(Job job, Stage stage) {
    job.enter(stage);
    keepLoaded(job);
  }

  /**
   * Keeps the key of a job that is not in its queue. Unless the job holds the key, that may be lent
   * meanwhile, but not evicted: two keys that do not fit in memory would push each other out for
   * ever.
   */
  public void keepLoaded(Job job) {
    Entry entry = job.entry();
    if (job.held == null && job.outside == null && entry != null && entry.loaded()) {
      job.outside = entry.state != null ? entry.state : agenda.open(job.key(), job.table, entry);
      job.outside.queue.outside++;
    }
  }

  private void stopWaitingOutside(Job job) {
    if (job.outside != null) {
      job.outside.queue.outside--;
      agenda.wakeIfUnused(job.outside);
      job.outside = null;
    }
  }

  public boolean hasResumed() {
    return !resumed.isEmpty();
  }

  public @Nullable Job nextResumed() {
    return resumed.poll();
  }

  /** Gives a job its result once a batch is durable. */
  public void answerAfter(Batch batch, Job job, Result result) {
    leaveWaiting(job, Stage.COMMITTING);
    job.result = result;
    if (!job.isTransaction()) {
      // A repeat of a transaction is answered with a batch that may have none of its other keys.
      job.batch = batch;
    }
    batch.add(job);
  }

  /** Has a job stand for a call that has just run into its batch. */
  void addToSeries(Job job, PeerMessage.Forward call, Effect effect, int valueBytes) {
    job.series = job.series != null ? job.series : new Series(job);
    job.series.add(call, effect, valueBytes);
    writes.addToSeries(job, job.series, call.call());
    int addedBytes = JOB_BYTES + ((Ask.Run) call.ask()).argument().size();
    job.series.countedBytes += addedBytes;
    count(job, addedBytes);
  }

  /** Turns away a job whose batch is given up, and each call of its series. */
  void turnAway(Job job, Function<PeerMessage.Forward, Result> reasons) {
    if (!job.isAnswered()) {
      answer(job, reasons.apply(job.forward));
      job.calls(1).forEach(call -> context.respond(job.from, call.call(), reasons.apply(call)));
    }
  }

  public void answer(Job job, Result result) {
    if (job.isAnswered()) {
      return;
    }
    // A repeat is told its first try's outcome, which may be durable while the write before is not.
    boolean mayBeFollowed = result.isOutcome() && job.leavesReceipt() && job.earlierHaveEnded();
    end(job, mayBeFollowed ? Stage.ENDED : Stage.TURNED_AWAY);
    if (job.ask() instanceof Ask.Write) {
      writes.remove(job);
    }
    if (result == Result.Plain.EXPIRED || result == Result.Plain.OUT_OF_ORDER) {
      onMiss.accept(job);
    }
    PeerMessage.Response response =
        context.response(
            job.from, job.forward.call(), result, job.waitedNanos, job.backlogNanos, spentOn(job));
    context.send(
        job.from,
        job.series != null && result.isOutcome() ? job.series.answersAfter(response) : response);
    onAnswer.accept(job);
  }

  /** Ends a request for a reservation that another member has answered. */
  public void dismiss(Job job) {
    if (!job.isAnswered()) {
      end(job, Stage.TURNED_AWAY);
    }
  }

  private void end(Job job, Stage last) {
    Runnable cancelWait = job.cancelWait();
    leaveWaiting(job, last);
    job.earlier = List.of();
    job.batch = null;
    if (cancelWait != null) {
      cancelWait.run();
    }
    count(job, -JOB_BYTES - job.carriedBytes - (job.series == null ? 0 : job.series.countedBytes));
  }

  private void leaveWaiting(Job job, Stage next) {
    if (job.stage().isBeforeRun()) {
      job.waitedNanos = context.recentNanos() - job.arrivedNanos;
    }
    job.enter(next);
    job.forgetRun();
    stopWaitingOutside(job);
    context.timers.cancel(job);
    giveBackKeys(job);
    if (job.isTransaction()) {
      partners.letGo(job);
      // From here on its batch counts its keys, at their real size.
      roomForKeys.add(job.shard, -job.gathering().keysBytes);
      job.gathering().keysBytes = 0;
    }
    if (!job.followers.isEmpty()) {
      followers.release(job);
    }
    if (!job.later.isEmpty()) {
      job.later.forEach(this::resume);
      job.later = List.of();
    }
  }

  /** Gives a waiting job a share of a loan. */
  public void addLoan(Job job, Borrowed borrowed) {
    if (job.isAnswered() || !job.isTransaction() || !job.gathering().lacks(borrowed.loan.key())) {
      return;
    }
    borrowed.users++;
    notePossession(job);
    job.gathering().add(borrowed);
    weigh(job, Value.ABSENT);
  }

  /** Returns a transaction's loans unused, but for its lead, once its values pass the limit. */
  public void weigh(Job job, Value own) {
    if (!job.isTransaction()) {
      return;
    }
    long valueBytes = liveBytes(own);
    for (int i = 0; i < job.loans().size(); i++) {
      Borrowed borrowed = job.loans().get(i);
      valueBytes += borrowed.closed ? 0 : liveBytes(borrowed.draft.value);
    }
    for (int i = 0; i < job.partners().size(); i++) {
      KeyState partner = job.partners().get(i);
      valueBytes += partner.isFree() ? liveBytes(partner.draft().value) : 0;
    }
    if (valueBytes > Limits.MAX_TRANSACTION_BYTES) {
      job.gathering().oversize = true;
      partners.letGo(job);
      giveBack(job, key -> !key.equals(job.key()));
    }
  }

  /** A value that is due is absent to a write's code, and its commit removes it. */
  private int liveBytes(Value value) {
    return value.isDue(context.env.clock()) ? 0 : value.size();
  }

  /** Keeps a job's own key from being lent, and from resting. Other writes go on meanwhile. */
  public void hold(Job job, KeyState state) {
    if (job.held != state) {
      unhold(job);
      notePossession(job);
      job.held = state;
      state.queue.away++;
    }
  }

  private void notePossession(Job job) {
    long nowNanos = context.recentNanos();
    if (!job.hasKeys()) {
      job.firstKeyNanos = nowNanos;
    }
    job.lastKeyNanos = nowNanos;
    if (job.isTransaction() && !job.isAnswered()) {
      context.timers.setBy(job, nowNanos + Tuning.NEXT_KEY_NANOS);
    }
  }

  public void unhold(Job job) {
    if (job.held != null) {
      job.held.queue.away--;
      agenda.wake(job.held);
      job.held = null;
    }
  }

  /** Returns a job's loans unused, and lets go of its own key. */
  public void giveBackKeys(Job job) {
    if (job.hasKeys()) {
      giveBack(job, unused -> true);
    }
  }

  /** A job waits for a key only while all that it has sorts before that key, so no cycle forms. */
  public void giveBackAfter(Job job, Key awaited) {
    if (job.hasKeys()) {
      giveBack(job, key -> key.compareTo(awaited) > 0);
    }
  }

  private void giveBack(Job job, Predicate<Key> which) {
    if (which.test(job.key())) {
      unhold(job);
    }
    for (int i = job.loans().size() - 1; i >= 0; i--) {
      if (which.test(job.loans().get(i).loan.key())) {
        loans.release(job.loans().remove(i));
      }
    }
  }

  void timeOut(Job job, long nowNanos) {
    if (nowNanos >= job.expiresNanos()) {
      answer(job, Result.Plain.EXPIRED);
      return;
    }
    context.timers.set(job, job.expiresNanos());
    if (!job.hasKeys()) {
      return;
    }
    // A request that waits for no transaction keeps the job from nothing, however slow it is.
    boolean stuck =
        job.stage() != Stage.TRIES_LOANS
            && nowNanos - job.lastKeyNanos >= Tuning.NEXT_KEY_NANOS + peers.slownessNanos(nowNanos)
            && job.isInTheWay();
    // One whose code is on the side thread keeps its keys, or the run would be void.
    boolean computing =
        job.stage() == Stage.COMPUTING || (job.held != null && job.held.hold() == Hold.COMPUTING);
    if (!computing && (stuck || nowNanos - job.firstKeyNanos >= Tuning.ALL_KEYS_NANOS)) {
      giveBackKeys(job);
    } else {
      context.timers.setBy(job, nowNanos + Tuning.PING_NANOS);
    }
  }
}
