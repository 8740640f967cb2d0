package dev.leasehold;

/**
 * Which calls get the room when a process, a key, an owner or a shard cannot carry all of them.
 * While all fit, it changes nothing. It never changes the order of one thread's writes to a key.
 *
 * @see Table#withPriority
 * @see Leasehold#withPriority
 */
public enum Priority {
  /**
   * For work that can wait or be dropped, such as a prefetch. It is held back and refused first,
   * and is always refused once half of {@link LeaseholdBuilder#maxInFlight} is in use.
   */
  LOW,
  /** The priority of all calls unless a view says otherwise. */
  NORMAL,
  /**
   * For the few calls that must go through, such as a purchase. They are held back and refused
   * last. Under overload they still wait in the servers' queues, for about a second at first, so do
   * not give them a short timeout.
   */
  HIGH
}
