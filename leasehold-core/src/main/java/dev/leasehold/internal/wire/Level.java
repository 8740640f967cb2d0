package dev.leasehold.internal.wire;

/**
 * What a process can read: messages, fields and log steps. Each level includes those before it, and
 * is named after the release that brought it. The ordinal is sent and stored, so the levels below
 * {@link #OLDEST} remain for the logs and snapshots that name them.
 */
public enum Level {
  V0_3,
  V0_4,
  V0_4_1,
  V0_5,
  V0_6,
  V0_7,
  V0_7_1,
  V0_8,
  V0_9,
  V0_10,
  V0_11,
  V0_12,
  V0_13;

  /** What every process can read, and so what is assumed of one that has not said. */
  public static final Level OLDEST = V0_12;

  /** This build's level. */
  public static final Level CURRENT = V0_13;

  /** Returns the level to use with a process that reports this one, which may be newer. */
  public static Level common(int ordinal) {
    return values()[Math.min(ordinal, CURRENT.ordinal())];
  }

  public boolean has(Level needed) {
    return ordinal() >= needed.ordinal();
  }

  @Override
  public String toString() {
    return name().substring(1).replace('_', '.');
  }
}
