package dev.leasehold.internal.key;

import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Ask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The jobs that wait for one key. A job that has been answered stays until it is reached. */
public final class JobQueue {
  /** Everything but reads and {@link #results}, in the order of arrival. */
  private final ArrayDeque<Job> jobs = new ArrayDeque<>(1);

  /** Lambdas' results, which go before all that could void them; null if there are none. */
  private @Nullable ArrayDeque<Job> results;

  /** Reads that came while the value could not be shown. */
  private List<Job> reads = List.of();

  /** Each member's latest request for a reservation; null if none has had to wait. */
  private @Nullable Map<Long, Job> reserving;

  /** The requests that have left the queue to share the present reservation, if any have. */
  public @Nullable Relay relay;

  private long passed;
  private int borrowers;

  /** The last loan whose borrower has been told that jobs wait here. */
  public long loanWantedBack;

  /** Jobs that are away, for a loan or a look-up, and keep the key from being lent meanwhile. */
  int away;

  /** Jobs that wait elsewhere, for a loan or an earlier write, and let the key be lent. */
  int outside;

  /** How long loans and reservations have lasted since other jobs last passed them. */
  private long heldNanos;

  public void add(Job job) {
    job.enter(Stage.QUEUED);
    if (job.ask().reads()) {
      if (reads.isEmpty()) {
        reads = new ArrayList<>(2);
      }
      reads.add(job);
    } else {
      borrowers += job.ask().borrows() ? 1 : 0;
      jobs.add(job);
      if (job.ask() == Ask.Plain.RESERVE) {
        reserving = reserving != null ? reserving : new HashMap<>();
        reserving.put(job.forward.fromMember(), job);
      }
    }
  }

  /** Returns a member's latest request for a reservation that has waited here. */
  public @Nullable Job reservationAskedBy(long member) {
    return reserving == null ? null : reserving.get(member);
  }

  /** Puts back a job that was away. */
  public void addFirst(Job job) {
    job.enter(Stage.QUEUED);
    (results != null && isResult(job) ? results : jobs).addFirst(job);
  }

  /**
   * Adds a lambda's result behind those at the front, and before all that could void it. A look-up
   * of its receipt goes on meanwhile.
   */
  public void addAfterResults(Job job) {
    job.enter(
        job.stage() == Stage.AWAITS_RECEIPT ? Stage.QUEUED_FOR_RECEIPT : Stage.QUEUED,
        job.cancelWait());
    results = results != null ? results : new ArrayDeque<>();
    while (isResult(jobs.peek())) {
      results.add(jobs.remove());
    }
    results.add(job);
  }

  public boolean startsWithResult() {
    return isResult(front().peek());
  }

  private static boolean isResult(@Nullable Job job) {
    return job != null && job.ask() instanceof Ask.Swap swap && swap.after() != 0;
  }

  private ArrayDeque<Job> front() {
    return results != null ? results : jobs;
  }

  /** Returns the next job that has no answer yet. */
  public @Nullable Job first() {
    while (!front().isEmpty() && front().element().isAnswered()) {
      removeFirst();
    }
    return front().peek();
  }

  public void removeFirst() {
    borrowers -= front().remove().ask().borrows() ? 1 : 0;
    passed++;
    if (results != null && results.isEmpty()) {
      results = null;
    }
  }

  /** Names the cause of the wait of those that have come since it was last named. */
  void blame(Phase cause) {
    Iterator<Job> newestFirst = jobs.descendingIterator();
    while (newestFirst.hasNext() && blame(newestFirst.next(), cause)) {}
    for (int i = reads.size() - 1; i >= 0 && blame(reads.get(i), cause); i--) {}
    if (!jobs.isEmpty()) {
      var unused = blame(jobs.element(), cause);
    }
  }

  private static boolean blame(Job job, Phase cause) {
    boolean unnamed = job.watch.phase() == Phase.OWNER_BUSY;
    if (unnamed) {
      job.watch.rename(cause);
    }
    return unnamed;
  }

  public boolean hasReads() {
    return !reads.isEmpty();
  }

  public List<Job> takeReads() {
    List<Job> taken = reads;
    reads = List.of();
    return taken;
  }

  /** Forgets the jobs that have timed out. */
  public void prune() {
    first();
    if (hasReads()) {
      reads.removeIf(Job::isAnswered);
    }
  }

  /**
   * Lets all other jobs pass the asks that hold the key, once those have held it for a while. If
   * they passed after each, the last of n such asks would wait for the whole queue n times.
   */
  void held(Ask.Plain ask, long nanos) {
    heldNanos += nanos;
    if (heldNanos < Tuning.HOLDERS_TURN_NANOS) {
      return;
    }
    heldNanos = 0;
    List<Job> holders = new ArrayList<>();
    for (int left = jobs.size(); left > 0; left--) {
      Job job = jobs.remove();
      (job.ask() == ask || (ask.borrows() && job.ask().borrows()) ? holders : jobs).add(job);
    }
    jobs.addAll(holders);
  }

  /** Returns how many jobs wait, apart from reads. */
  public int size() {
    return jobs.size() + (results == null ? 0 : results.size());
  }

  /** Returns how many jobs have yet to run, wherever they wait. */
  public int backlog() {
    return size() + away + outside;
  }

  /** Returns how many jobs have left the queue. */
  public long passed() {
    return passed;
  }

  /** Returns how many of the jobs ask for a loan. */
  public int borrowers() {
    return borrowers;
  }

  /** Whether a job waits that is no read, no transaction and no request for a loan. */
  public boolean hasOtherThanTransactions() {
    return results != null
        || jobs.stream()
            .anyMatch(job -> !job.isAnswered() && !job.isTransaction() && !job.ask().borrows());
  }

  public boolean hasJobsAway() {
    return away > 0;
  }

  public boolean isEmpty() {
    return results == null && jobs.isEmpty() && reads.isEmpty();
  }

  public boolean isIdle() {
    return isEmpty() && away == 0 && outside == 0;
  }

  /** Returns a copy, which answering its jobs does not disturb. */
  public List<Job> all() {
    List<Job> all = new ArrayList<>(reads);
    if (results != null) {
      all.addAll(results);
    }
    all.addAll(jobs);
    if (relay != null) {
      for (Relay.Turn turn : relay.untaken()) {
        all.add(turn.request);
        all.addAll(turn.earlyResults);
      }
    }
    return all;
  }
}
