package dev.leasehold.internal.inspect;

import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.store.Key;

/** One key's calls and commits a second, as its owner counted them. */
@Fixed
public record KeyRate(Key key, long local, long forwarded, long commits) {
  public long calls() {
    return local + forwarded;
  }
}
