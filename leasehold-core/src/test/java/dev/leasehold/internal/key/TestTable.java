package dev.leasehold.internal.key;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.ClusterLevel;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.Counters.Counter;
import dev.leasehold.internal.member.TestEnv;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.value.Value;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One table's entries with their stower, driven as the engine drives them. */
final class TestTable {
  final TestEnv env = new TestEnv();
  final Lease lease =
      new Lease(new Member(1, new Address("self", 1)), new ClusterLevel(), () -> {});
  final Counters counters = new Counters();
  final Stower stower = new Stower(counters);
  final Entries entries;
  private final long capBytes;

  TestTable(long capBytes, int largestChunkBytes) {
    this.capBytes = capBytes;
    entries = new Entries(stower, largestChunkBytes);
    pass(0);
  }

  /** Lets time pass, and renews the lease. */
  void pass(long nanos) {
    env.nanos += nanos;
    lease.renewed(env.nanos(), env.wallMillis());
  }

  Entry write(String name, byte @Nullable [] value) {
    Entry entry = entries.get(name);
    if (entry == null) {
      entry = new Entry(lease);
      entry.epoch = 1;
      entry.ledger = new byte[8];
      entries.put(name, entry);
    }
    entry.version++;
    entry.publish(Value.of(value));
    entries.rested(name, entry);
    return entry;
  }

  void remove(String name) {
    Objects.requireNonNull(entries.get(name)).hide();
    entries.remove(name);
  }

  @Nullable Object read(String name) {
    return read(name, Codecs.bytes());
  }

  @Nullable Object read(String name, Codec<?> codec) {
    return entries.read("t", name, env, codec);
  }

  /** Ends a turn, and returns whether the stower wants another at once. */
  boolean endTurn() {
    return stower.tidy(env.nanos, capBytes) == env.nanos;
  }

  void settle() {
    while (endTurn()) {}
  }

  boolean isStowed(String name) {
    return entries.awake(name) == null && entries.containsKey(name);
  }

  /** These entries weigh nothing while they are awake. */
  long stowedBytes() {
    return counters.get(Counter.OWNED_BYTES);
  }
}
