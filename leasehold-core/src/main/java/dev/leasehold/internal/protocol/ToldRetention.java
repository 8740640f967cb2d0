package dev.leasehold.internal.protocol;

import java.time.Duration;

/** A cluster's memory that follows the coordinator's retention. Any thread may call it. */
public interface ToldRetention {
  /** Returns the retention as of the last mark, unless the coordinator is too old to tell it. */
  Duration retentionOr(Duration untold);
}
