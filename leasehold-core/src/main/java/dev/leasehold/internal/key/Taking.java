package dev.leasehold.internal.key;

import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Until;
import dev.leasehold.store.Call;
import dev.leasehold.store.Store;
import org.jspecify.annotations.Nullable;

/** The requests with which a member is taking a key. */
public final class Taking {
  /**
   * The owner whose lease is being waited out, at the directory or {@linkplain #waitsHere here}.
   */
  @Nullable Member silentOwner;

  /** An epoch that nobody serves any more, at which this member could stand in; or 0. */
  long formerEpoch;

  /** The epoch at which the directory found the key vacant; or 0. */
  long vacantEpoch;

  /** Until when no later coordinator than the one that found it so can have granted the key. */
  Until vacantUntil = Until.PAST;

  @Nullable Call acquire;
  long acquiredNanos;
  @Nullable Call claim;
  long claimedNanos;

  /** False while the key is only {@linkplain UnownedWrites written}, and no grant is asked for. */
  boolean wantsGrant = true;

  /** Whether its next commit must claim its epoch. */
  boolean unclaimed;

  /** The commits that it has sent while it stood in. */
  int commits;

  /** The read that loads a vacant key, in place of a claim. */
  @Nullable Call read;

  Store.@Nullable Reading reading;

  /** When no owner can still be showing the row before that one. */
  long trustedNanos;

  /** Whether the directory has been asked whether the key is vacant. */
  boolean looked;

  /** About how many calls it has had, if it waits here. */
  int calls;

  /** What the claim has taken of the budget for loads. */
  long claimBytes;

  public @Nullable Member silentOwner() {
    return silentOwner;
  }

  /** Whether it waits for a silent owner with no request at the directory. */
  boolean waitsHere() {
    return silentOwner != null && !wantsGrant;
  }

  /** Whether no question to the directory is out, and only the key's row has yet to come. */
  public boolean awaitsOnlyRow() {
    return acquire == null && read != null && reading == null;
  }

  void cancelQuestion() {
    if (acquire != null) {
      acquire.cancel();
      acquire = null;
    }
  }

  /** Returns for how long the store has owed an answer to the claim; 0 if it owes none. */
  public long claimAgeNanos(long nowNanos) {
    return claim == null ? 0 : nowNanos - claimedNanos;
  }
}
