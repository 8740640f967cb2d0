package dev.leasehold.internal.owner;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.inspect.Departure.Reason;
import dev.leasehold.internal.member.Roster;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What is going on for one entry. An idle key has none, which keeps it small. */
final class Work extends Roster.Item {
  private static final long SHORTEST_RESERVATION_NANOS = 20 * Timing.MILLISECOND_NANOS;
  private static final long LONGEST_RESERVATION_NANOS = 16 * SHORTEST_RESERVATION_NANOS;

  private static final long TURN_NANOS = 5 * Timing.MILLISECOND_NANOS;

  final Key key;
  final Entry entry;

  /** Everything but reads, in the order of arrival. */
  final ArrayDeque<Job> queue = new ArrayDeque<>(2);

  /** Reads that came while the value could not be shown. */
  final List<Job> heldReads = new ArrayList<>(0);

  /** The acquire or claim that is waiting, and since when. */
  @Nullable Call taking;

  long takingSinceNanos;

  /** The owner whose lease the acquire is waiting out. */
  @Nullable Member silentOwner;

  /** Writes that have run, and will be sent when {@link #sent} is settled. */
  @Nullable Batch open;

  @Nullable Batch sent;

  /** The loan that is out; 0 if none is. */
  long loan;

  @Nullable Address borrower;

  /** When the present loan or reservation began. */
  long heldSinceNanos;

  /** How long loans and reservations have lasted since other jobs last passed them. */
  private long heldNanos;

  /** The requests for a loan that are in the queue. */
  int borrowers;

  /** The jobs that keep the key from being lent while they are away. */
  int holds;

  /** The member that is computing the next value, and until when others wait for it. */
  long reservedBy;

  long reservedUntilNanos;

  /**
   * How long other writers wait for a caller that is running a lambda. Safety does not rest on it.
   */
  long reservationNanos = SHORTEST_RESERVATION_NANOS;

  /**
   * Until when a lambda's result on the newest state may still come, or 0. The key is not idle
   * before that, since an eviction would void the result, and might do so on every try.
   */
  long swapDueNanos;

  /** The write whose code is running on the sideline, for which the other writes wait. */
  @Nullable Job aside;

  /** The member to hand the key to, once its commits have settled. */
  @Nullable Member heir;

  Reason heirReason = Reason.TRAFFIC;

  /** How many more jobs may start before the key is handed over. */
  int jobsBeforeHeir;

  private int lookups;
  boolean scheduled;
  boolean dropped;

  private @Nullable Draft draft;

  Work(Key key, Entry entry) {
    this.key = key;
    this.entry = entry;
  }

  /** Returns the newest state of a loaded key. */
  Draft draft() {
    if (draft == null) {
      draft = new Draft(key, entry.committed(), Objects.requireNonNull(entry.ledger));
    }
    return draft;
  }

  /** Takes up a ledger that a borrower committed. */
  void replaceLedger(Entries entries, byte[] ledger) {
    entries.setLedger(entry, ledger);
    draft = null;
  }

  /** Arranges to hand the key over after the jobs that are queued, and the one that is arriving. */
  void bequeath(Member next, Reason reason) {
    if (heir == null) {
      heir = next;
      heirReason = reason;
      jobsBeforeHeir = queue.size() + 1;
    }
  }

  /** Notes a new state, which voids the lambdas that are running on the one before. */
  void wrote(long name) {
    entry.lastWrite = name;
    swapDueNanos = 0;
  }

  /** Learns from a lambda's result. Reservations that all lapse make every caller try again. */
  void swapCame(boolean inTime) {
    reservationNanos =
        inTime
            ? Math.max(SHORTEST_RESERVATION_NANOS, reservationNanos - reservationNanos / 32)
            : Math.min(LONGEST_RESERVATION_NANOS, 2 * reservationNanos);
  }

  void endReservation(long nowNanos) {
    reservedBy = 0;
    takeTurns(Ask.Plain.RESERVE, nowNanos);
  }

  void endLoan(long nowNanos) {
    loan = 0;
    borrower = null;
    takeTurns(Ask.Plain.BORROW, nowNanos);
  }

  /**
   * Lets all other jobs pass the asks that hold the key, once those have held it for a while. If
   * they passed after each, the last of n such asks would wait for the whole queue n times.
   */
  private void takeTurns(Ask.Plain ask, long nowNanos) {
    heldNanos += nowNanos - heldSinceNanos;
    if (heldNanos < TURN_NANOS) {
      return;
    }
    heldNanos = 0;
    List<Job> holders = new ArrayList<>();
    for (int left = queue.size(); left > 0; left--) {
      Job job = queue.remove();
      (job.ask() == ask ? holders : queue).add(job);
    }
    queue.addAll(holders);
  }

  /** Keeps the draft, with what it has learnt from look-ups, until the returned action has run. */
  Runnable pin(Agenda agenda) {
    lookups++;
    return () -> {
      lookups--;
      agenda.wake(this);
    };
  }

  /** Returns every job that is waiting for this key. */
  Stream<Job> jobs() {
    Stream<Job> committing =
        Stream.of(sent, open)
            .filter(Objects::nonNull)
            .flatMap(batch -> batch.waiters.stream())
            .map(Batch.Waiter::job);
    return Stream.concat(committing, Stream.concat(queue.stream(), heldReads.stream()));
  }

  /** Whether the key is loaded and the store has all that is known of it. */
  boolean settled() {
    return entry.loaded() && open == null && sent == null && loan == 0;
  }

  boolean idle() {
    return settled()
        && queue.isEmpty()
        && heldReads.isEmpty()
        && reservedBy == 0
        && swapDueNanos == 0
        && aside == null
        && heir == null
        && lookups == 0
        && holds == 0;
  }

  /** Folds what is worth keeping back into the entry. */
  void retire(Entries entries) {
    if (draft != null) {
      entries.setLedger(entry, draft.ledger.encode(entry.committed()));
    }
    entry.work = null;
  }
}
