package dev.leasehold.internal.index;

/** Up to {@link #MOST} neighbouring leaves of {@link SortedEntries}. */
final class Branch extends Borders<Leaf> {
  static final int MOST = 256;

  /** How many entries its leaves have. */
  int count;
}
