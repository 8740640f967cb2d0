package dev.leasehold;

/** When an owner hands a key to a process that keeps asking for it. */
public enum MovePolicy {
  /** The owner learns from the key's traffic and its own load. This is the default. */
  ADAPTIVE,
  /**
   * Every call from another process moves the key, unless many calls wait on it for transactions or
   * for the store. Keys that transactions keep using together meet at one owner. It is there to
   * compare against.
   */
  ALWAYS_MOVE,
  /**
   * No call but {@link Table#prefer} moves a key for speed. Its owner may still give it up, fail,
   * or hand it to a newer build that can read its value.
   */
  NEVER_MOVE
}
