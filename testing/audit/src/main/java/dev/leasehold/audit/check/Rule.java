package dev.leasehold.audit.check;

/** The ways in which a run can break a promise. */
public enum Rule {
  /** No order of the calls agrees with their answers and with real time (P1, P2, P4, P7). */
  NO_ORDER,
  /** Two writes replaced the same value, so one of them is lost (P1, P3, P5). */
  FORK,
  /** A value came from a write that was refused, failed, not applied or never made. */
  PHANTOM,
  /** A request took effect more than once (P6). */
  TWICE,
  /** Two tries at one request got different answers (P6). */
  ANSWER_CHANGED,
  /** A transaction changed only some of its keys (P7). */
  TORN,
  /** Gold or a sword was made or lost (P7). */
  NOT_CONSERVED,
  /** Two writes that one thread started on a key took effect in the other order (P9). */
  OVERTAKEN,
  /** A call found a value that an earlier one had found expired (P10). */
  RETURNED,
  /** A key was gone before the time that its last write gave it (P10). */
  EXPIRED_EARLY,
  /** A call that began after a value's time found it (P10). */
  EXPIRED_LATE,
  /** A call ended in a way that the documentation does not allow for it. */
  WRONG_OUTCOME,

  /** A call waited past its deadline (P4). */
  LATE,
  /** A request, a key or a process did not come back once the faults allowed it. */
  STUCK,
  /** A process ended without being told to, or failed to close. */
  CRASH
}
