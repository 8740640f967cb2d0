package dev.leasehold.internal.member;

import dev.leasehold.internal.protocol.Timing;

/**
 * The times for which a member's calls and keys wait. Safety rests on none of them: those that it
 * does rest on are in {@link Timing}. {@code TuningTest} says which must be shorter than which.
 */
public final class Tuning {
  private static final long MS = Timing.MILLISECOND_NANOS;

  // Peers. Each of these grows by Peers.slownessNanos() where it waits for an answer.

  /** A peer that owes an answer and has said nothing for this long is pinged. */
  public static final long PING_NANOS = 40 * MS;

  /** The longest gap between pings, and how long a peer that has answered one is left alone. */
  public static final long LONGEST_PING_GAP_NANOS = 500 * MS;

  /** One that stays quiet for this long is silent: its callers wait for its lease to end. */
  public static final long SILENT_NANOS = 300 * MS;

  /** The most that one late pong adds to the estimate of a round trip. */
  public static final long LONGEST_ROUND_TRIP_NANOS = 400 * MS;

  /** A call that a living owner has not answered by now was probably lost. */
  public static final long RESEND_NANOS = 1000 * MS;

  /** Unless its link is backed up. That is looked at again after this long. */
  public static final long BACKED_UP_LINK_NANOS = 250 * MS;

  /** How long a message that only tidies up waits for a call to travel with. */
  public static final long DEFERRED_NANOS = 1000 * MS;

  // Calls.

  /** The owner drops a call this long before its deadline, so the caller hears "not applied". */
  public static final long ANSWER_NANOS = 60 * MS;

  /** The first pause before a call is tried again. It doubles up to the longest. */
  public static final long FIRST_PAUSE_NANOS = 5 * MS;

  public static final long LONGEST_PAUSE_NANOS = 100 * MS;

  /** A read that its owner has not answered by now goes to the store as well. */
  public static final long DIRECT_READ_NANOS = 100 * MS;

  /** A request id of this age has had time to be tried before, and to time out. */
  public static final long RETRY_AGE_MILLIS = 1000;

  // Flow control.

  /** How long the calls of a wide window may queue. */
  public static final long QUEUE_NANOS = 25 * MS;

  /** A lone call may queue this much longer. The extra falls with the root of the calls' number. */
  public static final long LONE_QUEUE_NANOS = 800 * MS;

  /** The same two for calls that yield to others. Their extra falls with their number itself. */
  public static final long YIELDING_QUEUE_NANOS = 10 * MS;

  public static final long LONE_YIELDING_QUEUE_NANOS = 6000 * MS;

  /** How long any number of calls of high priority may queue. */
  public static final long LONGEST_QUEUE_NANOS = 1000 * MS;

  /** How long the writes to an overloaded key may wait for it, besides the commits before them. */
  public static final long KEY_QUEUE_NANOS = 200 * MS;

  /**
   * A queue stands once every answer has shown it for this long. After a pause all come at once.
   */
  public static final long STANDING_NANOS = 500 * MS;

  /** A shorter overload is waited out, and no call is refused. */
  public static final long SHEDDING_NANOS = 1000 * MS;

  /** An engine whose work waits this long is short of CPU. */
  public static final long STARVED_NANOS = 20 * MS;

  // Keys.

  /** How long other writers wait for a caller that runs a lambda. It adapts between these. */
  public static final long SHORTEST_RESERVATION_NANOS = 20 * MS;

  public static final long LONGEST_RESERVATION_NANOS = 320 * MS;

  /** How long loans and reservations may hold a key before the writes behind them pass. */
  public static final long HOLDERS_TURN_NANOS = 5 * MS;

  /** A key with many borrowers refuses more once the first has waited this long. */
  public static final long BACKED_UP_NANOS = 50 * MS;

  /** How long a loan that others wait for takes on further transactions, at most. */
  public static final long SHARED_LOAN_NANOS = 50 * MS;

  /** How long one does that nobody waits for. */
  public static final long UNWANTED_LOAN_NANOS = 300 * MS;

  /** No further transaction starts on a loan of this age, though it has joined it. */
  public static final long OLD_LOAN_NANOS = 500 * MS;

  /** A lender takes its key back from a borrower that is quiet for this long, and no sooner. */
  public static final long QUIET_BORROWER_NANOS = Timing.LOAN_PROMISE_NANOS;

  /** A borrower that still talks gets longer, so that a slow store does not fence every loan. */
  public static final long LONGEST_LOAN_NANOS = 1000 * MS;

  /** The same while nobody waits for the key. It outlasts the borrower's usual timeout. */
  public static final long LONGEST_UNWANTED_LOAN_NANOS = 3000 * MS;

  /** How often a member asks to keep a loan or a reservation, while its code runs aside. */
  public static final long EXTEND_LOAN_NANOS = 200 * MS;

  /** How long a transaction keeps the keys that it has while it waits for the next. */
  public static final long NEXT_KEY_NANOS = 200 * MS;

  /** How long it keeps them in all. The rest of the longest loan is for the commit. */
  public static final long ALL_KEYS_NANOS = 666 * MS;

  /** A directory or a store that takes this long is in trouble, and so is not counted on. */
  public static final long SLOW_SERVER_NANOS = 500 * MS;

  /** How often a request is looked at again while it, or its shard, is that late. */
  public static final long LATE_LOOK_NANOS = 125 * MS;

  /** A claim or commit this late, longer than an election, costs the key if another wants it. */
  public static final long STUCK_STORE_NANOS = 2000 * MS;

  /** How long a member asks for no keys after a slow claim or commit. */
  public static final long UNHEALTHY_NANOS = 5000 * MS;

  /** How long a key that nobody is waiting for is still pursued. It outlasts a recall. */
  public static final long ABANDON_NANOS = 10_000 * MS;

  /** For how long after a member has died its keys are expected. Half of it, if it is silent. */
  public static final long ORPHANS_NANOS = 10_000 * MS;

  /** The same while writes to cold keys wait in line. A lasting overload needs its keys taken. */
  public static final long BACKED_UP_ORPHANS_NANOS = 40_000 * MS;

  /** How long an orphan's row, once read, is kept for a write. An old one may cost a fence. */
  public static final long ORPHANS_ROW_NANOS = 4000 * MS;

  /** How long a burst of orphans outlasts its last key. It covers the wait for a lease. */
  public static final long ORPHAN_BURST_NANOS = 2000 * MS;

  /** For how long after many orphans have been woken their writes come before any grant. */
  public static final long RECOVERING_NANOS = 1000 * MS;

  // Placement.

  /**
   * Keys that move with no call waiting do so together, at these multiples of the wall clock. Their
   * grants then share the directory's log entries.
   */
  public static final long ROUND_MILLIS = 50;

  /** The same for keys that are taken. A longer round's claims would hold up the store's reads. */
  public static final long TAKING_ROUND_MILLIS = 10;

  /** A shard in health answers within this time. Reads move a key only if its shard just has. */
  public static final long SHARD_HEARD_NANOS = 100 * MS;

  /** How often the owner of a busy key looks at how late its timers run. */
  public static final long SLOWNESS_SAMPLE_NANOS = 100 * MS;

  /** A lease that has gone this long without a renewal shows that the coordinator is away. */
  public static final long STALE_LEASE_NANOS = 1200 * MS;

  /** A key with no value is given up once it has not been used for this long. */
  public static final long ABSENT_IDLE_NANOS = 10_000 * MS;

  /** How long eviction takes to go round the keys unpressed. An idle key goes within four. */
  public static final long IDLE_ROUND_NANOS = 600_000 * MS;

  /** How long a key that is read often stays awake before its reads are counted again. */
  public static final long READ_OFTEN_NANOS = 4000 * MS;

  // Read copies.

  /** How often a reader renews its copies at each owner. */
  public static final long COPY_RENEWAL_NANOS = 120 * MS;

  /** A reader drops an owner's copies once it has renewed this many times more than it has read. */
  public static final int UNPAID_RENEWALS = 50;

  /** A reader drops a copy that it has not read for this long. */
  public static final long COPY_IDLE_NANOS = 60_000 * MS;

  /** A key has no copies while it is written at shorter gaps than this, several times running. */
  public static final long COPY_WRITE_GAP_NANOS = 500 * MS;

  // Watches.

  /** The least time between two reads of one watch. */
  public static final long WATCH_GAP_NANOS = 4 * MS;

  /** The timeout of such a read. A large value may take long to reach all who watch it. */
  public static final long WATCH_READ_NANOS = 30_000 * MS;

  /** How often a watcher asks each owner whether its alarms still stand. */
  public static final long ALARM_CHECK_NANOS = 2000 * MS;

  /** An owner forgets an alarm that nobody has asked about for this long. */
  public static final long ALARM_NANOS = 5000 * MS;

  // Expiry.

  /** How often a table's sweeper asks to keep its turn, and its least rest between two passes. */
  public static final long SWEEP_NANOS = 2000 * MS;

  /** Each expiring table adds this to the time in which a member asks about all and sweeps all. */
  public static final long SWEEP_SPACING_NANOS = 40 * MS;

  /**
   * The rest between two passes grows by this much for each page of the table, up to the longest.
   */
  public static final long SWEEP_GAP_PER_PAGE_NANOS = 100 * MS;

  public static final long LONGEST_SWEEP_GAP_NANOS = 300_000 * MS;

  /** How long a page of a sweep may take. It outlasts a dead owner's lease. */
  public static final long SWEEP_PAGE_NANOS = 5000 * MS;

  /** How often each other member offers to sweep. A sweeper that is quiet this long is replaced. */
  public static final long SWEEP_OFFER_NANOS = 8000 * MS;

  /** How often a watch looks at the clock while its key has a time to live. */
  public static final long EXPIRY_LOOK_NANOS = 1000 * MS;

  // Timers.

  /** How often a runner looks for due timers, and for failing ones whose pause is over. */
  public static final long DUE_POLL_NANOS = 50 * MS;

  public static final long FAILING_POLL_NANOS = 500 * MS;

  /** How often a runner asks to keep its sectors, and how often any other member offers. */
  public static final long RUNNER_OFFER_NANOS = 250 * MS;

  public static final long STANDBY_OFFER_NANOS = 1000 * MS;

  /** A runner that is quiet this long is replaced. That is well before its own keys are free. */
  public static final long SILENT_RUNNER_NANOS = 1000 * MS;

  /** A run that takes longer waits for something, and keeps no other from starting. */
  public static final long YOUNG_RUN_NANOS = 100 * MS;

  /** The timeout of a run. It outlasts a dead owner's lease. */
  public static final long TIMER_RUN_NANOS = 4000 * MS;

  /** How long a runner waits for a member that it has asked to run a timer. */
  public static final long QUIET_DELEGATE_NANOS = 3000 * MS;

  // The member.

  /** The least time between two warnings about the same thing. */
  public static final long LOG_GAP_NANOS = 10_000 * MS;

  /** A function that has held up other work for this long is left behind with its thread. */
  public static final long STUCK_FUNCTION_NANOS = 100 * MS;

  /** The same for one that follows such a function, and for how long that holds. */
  public static final long NEXT_STUCK_FUNCTION_NANOS = 10 * MS;

  public static final long WARY_NANOS = 1000 * MS;

  /** Code that has run for this long, or an engine that is this late, is taken to hang. */
  public static final long HUNG_NANOS = 4000 * MS;

  /** How long a closing member serves on, and hands each key to the first that calls for it. */
  public static final long HANDING_OVER_NANOS = 250 * MS;

  /** How long a closing member goes on with other members' calls. */
  public static final long LEAVING_NANOS = 1000 * MS;

  private Tuning() {}
}
