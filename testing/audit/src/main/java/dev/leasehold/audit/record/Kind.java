package dev.leasehold.audit.record;

/** The calls that members make. Some work on purses, and the others on slots. */
public enum Kind {
  GET,
  GET_ALL,
  /** A transaction that only reads. */
  SNAPSHOT,
  PREFER,
  RELEASE,
  COMMAND,
  UPDATE,
  TRANSFER,
  /** A transaction that trades among all its keys but the last, which it only reads. */
  MARKET,
  /** A transfer that changes its keys and then throws. */
  THROW,
  /** A command under the id of an answered one that had another argument. */
  REUSED_ID,
  /** A command under an id that is older than the retention. */
  OLD_ID,
  SLOT_RELEASE,
  SLOT_GET,
  PUT,
  PUT_IF_ABSENT,
  DELETE,
  COMPARE_AND_SET;

  /** Whether it asks for a change. */
  public boolean isWrite() {
    return switch (this) {
      case GET, GET_ALL, SNAPSHOT, PREFER, RELEASE, SLOT_GET, SLOT_RELEASE -> false;
      default -> true;
    };
  }

  /** Whether it is a write that must never take effect. */
  public boolean isFaulty() {
    return this == THROW || this == REUSED_ID || this == OLD_ID;
  }

  /** Whether its key is a slot. */
  public boolean isOnSlot() {
    return compareTo(SLOT_RELEASE) >= 0;
  }
}
