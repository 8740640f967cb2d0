package dev.leasehold;

/** When an owner hands a key to a process that keeps asking for it. */
public enum MovePolicy {
  /** The owner learns from the key's traffic and its own load. This is the default. */
  ADAPTIVE,
  /** Every call from another process moves the key. It is there to compare against. */
  ALWAYS_MOVE,
  /** No call but {@link Table#prefer} moves a key. Its owner may still give it up, or fail. */
  NEVER_MOVE
}
