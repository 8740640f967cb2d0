package dev.leasehold.internal.key;

import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Ask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The jobs that wait for one key. A job that has been answered stays until it is reached. */
public final class JobQueue {
  /** Everything but reads, in the order of arrival. */
  private final ArrayDeque<Job> jobs = new ArrayDeque<>(1);

  /** Reads that came while the value could not be shown. */
  private List<Job> reads = List.of();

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
    if (job.ask().reads()) {
      if (reads.isEmpty()) {
        reads = new ArrayList<>(2);
      }
      reads.add(job);
    } else {
      borrowers += job.ask().borrows() ? 1 : 0;
      jobs.add(job);
    }
  }

  /** Puts back a job that was away. */
  public void addFirst(Job job) {
    jobs.addFirst(job);
  }

  /** Adds a lambda's result behind those at the front, and before all that could void it. */
  public void addAfterResults(Job job) {
    Deque<Job> results = new ArrayDeque<>();
    while (startsWithResult()) {
      results.push(jobs.remove());
    }
    jobs.addFirst(job);
    results.forEach(jobs::addFirst);
  }

  public boolean startsWithResult() {
    return jobs.peek() != null && jobs.peek().ask() instanceof Ask.Swap swap && swap.after() != 0;
  }

  /** Returns the next job that has no answer yet. */
  public @Nullable Job first() {
    while (!jobs.isEmpty() && jobs.element().isAnswered()) {
      removeFirst();
    }
    return jobs.peek();
  }

  public void removeFirst() {
    borrowers -= jobs.remove().ask().borrows() ? 1 : 0;
    passed++;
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
    return jobs.size();
  }

  /** Returns how many jobs have yet to run, wherever they wait. */
  public int backlog() {
    return jobs.size() + away + outside;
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
    return jobs.stream()
        .anyMatch(job -> !job.isAnswered() && !job.isTransaction() && !job.ask().borrows());
  }

  public boolean hasJobsAway() {
    return away > 0;
  }

  public boolean isEmpty() {
    return jobs.isEmpty() && reads.isEmpty();
  }

  public boolean isIdle() {
    return isEmpty() && away == 0 && outside == 0;
  }

  /** Returns a copy, which answering its jobs does not disturb. */
  public List<Job> all() {
    List<Job> all = new ArrayList<>(reads);
    all.addAll(jobs);
    return all;
  }
}
