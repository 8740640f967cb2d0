package dev.leasehold;

/** When an owner hands a key to a process that keeps asking for it. */
public enum MovePolicy {
  /** The owner learns from the key's traffic and its own load. This is the default. */
  ADAPTIVE,
  /** Every call from another process moves the key. It is there to compare against. */
  ALWAYS_MOVE,
  /** Only {@link Table#prefer} and failures move a key. */
  NEVER_MOVE
}
