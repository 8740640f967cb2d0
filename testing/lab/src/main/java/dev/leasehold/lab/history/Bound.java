package dev.leasehold.lab.history;

import org.jspecify.annotations.Nullable;

/** A limit on when something took effect, and the call that sets it. */
record Bound(long nanos, Call call) {
  static Bound later(@Nullable Bound one, Bound other) {
    return one != null && one.nanos >= other.nanos ? one : other;
  }

  static Bound earlier(@Nullable Bound one, Bound other) {
    return one != null && one.nanos <= other.nanos ? one : other;
  }
}
