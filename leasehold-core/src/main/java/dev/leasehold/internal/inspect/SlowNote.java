package dev.leasehold.internal.inspect;

import dev.leasehold.SlowCall;
import dev.leasehold.internal.protocol.Spent;
import java.time.Duration;
import java.time.Instant;

/** What a member keeps and sends of a {@link SlowCall}. */
public record SlowNote(
    long endedMillis,
    String table,
    String key,
    String call,
    String procedure,
    long bytes,
    Spent spent,
    String failure) {
  public SlowCall toCall() {
    return new SlowCall(
        Instant.ofEpochMilli(endedMillis),
        table,
        key,
        call,
        procedure,
        bytes,
        Duration.ofNanos(spent.nanos()),
        spent.longestFirst(),
        failure);
  }
}
