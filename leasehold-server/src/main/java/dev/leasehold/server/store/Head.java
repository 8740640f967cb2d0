package dev.leasehold.server.store;

/**
 * All that a commit needs to know of a key.
 *
 * @param claimKey the key of its claim record
 * @param owner the owner of its epoch, as in a {@link dev.leasehold.store.Store.Reading}
 * @param landedNanos a time on this replica's clock by which its last commit had landed
 * @param patched whether that commit was a patch
 */
record Head(
    byte[] claimKey, long epoch, long owner, long version, long landedNanos, boolean patched) {
  /** Stands for the time of a key that has had no commit, and so has no row record to look for. */
  static final long NEVER = -1;
}
