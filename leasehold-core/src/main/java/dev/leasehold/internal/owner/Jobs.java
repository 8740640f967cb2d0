package dev.leasehold.internal.owner;

import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Roster;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Key;
import java.util.function.Predicate;

/** The jobs that have no answer yet. Each is answered once, and gives back its loans by then. */
final class Jobs {
  /** How long a job keeps the keys that it has while it waits for the next. */
  private static final long NEXT_KEY_NANOS = 200 * Timing.MILLISECOND_NANOS;

  /** How long it keeps them in all. The rest of a lender's limit is for the commit. */
  private static final long ALL_KEYS_NANOS = Lender.MAX_LOAN_NANOS * 2 / 3;

  private static final int JOB_BYTES = 4096;

  private final Context context;
  private final Agenda agenda;
  private final Roster<Job> waiting = new Roster<>();
  private long bytes;

  Jobs(Context context, Agenda agenda) {
    this.agenda = agenda;
    this.context = context;
  }

  /** Whether there is no room for another. There is always room for this member's own callers. */
  boolean full() {
    return bytes >= 2L * context.settings.maxInFlight() * JOB_BYTES;
  }

  boolean isEmpty() {
    return waiting.size() == 0;
  }

  void admit(Job job) {
    waiting.add(job);
    bytes += weight(job);
  }

  void answer(Job job, Result result) {
    if (!job.answered) {
      job.answered = true;
      if (job.onAnswer != null) {
        job.onAnswer.run();
      }
      giveBackLoans(job);
      waiting.remove(job);
      bytes -= weight(job);
      context.send(job.from, new PeerMessage.Response(job.forward.call(), result));
    }
  }

  void answerAll(Result result) {
    waiting.forEach(job -> answer(job, result));
  }

  void addLoan(Job job, Borrowed borrowed) {
    notePossession(job);
    job.loans.add(borrowed);
  }

  /** Keeps a job's own key from being lent. Other writes go on meanwhile. */
  void hold(Job job, Work work) {
    if (job.held == null) {
      notePossession(job);
      job.held = work;
      work.holds++;
    }
  }

  private void notePossession(Job job) {
    long nowNanos = context.now();
    if (!job.hasKeys()) {
      job.firstKeyNanos = nowNanos;
    }
    job.lastKeyNanos = nowNanos;
  }

  void unhold(Job job) {
    if (job.held != null) {
      job.held.holds--;
      agenda.wake(job.held);
      job.held = null;
    }
  }

  /** Returns a job's loans unused. It borrows again when its turn comes. */
  void giveBackLoans(Job job) {
    giveBack(job, unused -> true);
  }

  /** A job waits for a key only while all that it has sorts before that key, so no cycle forms. */
  void giveBackAfter(Job job, Key awaited) {
    giveBack(job, key -> key.compareTo(awaited) > 0);
  }

  private void giveBack(Job job, Predicate<Key> which) {
    if (job.held != null && which.test(job.key())) {
      unhold(job);
    }
    for (int i = job.loans.size() - 1; i >= 0; i--) {
      if (which.test(job.loans.get(i).loan().key())) {
        job.loans.remove(i).end(context, false, null);
      }
    }
  }

  void tick(long nowNanos) {
    long nextKeyNanos = NEXT_KEY_NANOS + context.peers.slownessNanos();
    waiting.forEach(
        job -> {
          if (!job.ran && nowNanos >= job.expiresNanos) {
            answer(job, Result.Plain.EXPIRED);
          } else if (job.hasKeys()
              && (nowNanos - job.lastKeyNanos > nextKeyNanos
                  || nowNanos - job.firstKeyNanos > ALL_KEYS_NANOS)
              && !job.runsAside()) {
            giveBackLoans(job);
          }
        });
  }

  private static int weight(Job job) {
    if (job.ask() instanceof Ask.Swap swap) {
      return JOB_BYTES + swap.value().size();
    }
    return JOB_BYTES + (job.ask() instanceof Ask.Run run ? run.argument().size() : 0);
  }
}
