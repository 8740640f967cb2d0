package dev.leasehold.internal.key;

import dev.leasehold.internal.actor.Address;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The readers that may be showing a copy of a key, each until a time on its owner's clock. */
public final class Sharing {
  public final Map<Address, Long> untilNanos = new LinkedHashMap<>();

  /** Names the revocation, once one has begun; no copy is granted after that. */
  public long revocation;

  /** What waits for the revocation, besides the key's queue. */
  public @Nullable Runnable then;
}
