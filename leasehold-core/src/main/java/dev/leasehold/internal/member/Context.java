package dev.leasehold.internal.member;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.Directory;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.lease.Locator;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Store;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What the caller's half and the owner's half of one member share, on the engine's thread. */
public final class Context {
  /** One period under one member id. */
  public record Incarnation(Lease lease, Directory directory) {}

  public final Env env;
  public final MemberSettings settings;
  public final Counters counters = new Counters();
  public final Peers peers;
  public final Hints hints;
  public final Sideline sideline;

  private final Queue<PeerMessage> toSelf = new ArrayDeque<>();
  private final AtomicLong lastStepNanos;
  private @Nullable Incarnation incarnation;
  private @Nullable Locator locator;
  private @Nullable Store store;
  private long lastNumber;
  private long retentionMillis = Long.MAX_VALUE;
  private int failures;
  private boolean muted;

  public Context(Env env, MemberSettings settings) {
    this.env = env;
    this.settings = settings;
    lastStepNanos = new AtomicLong(env.clock().nanos());
    peers = new Peers(env);
    sideline = new Sideline(env, settings.sideline());
    hints = new Hints(settings.maxMemoryBytes() / 32);
    // A late message for an earlier process at this address must match nothing of this one's.
    lastNumber = env.random().nextLong() >>> 2;
  }

  /** Returns the time, to the engine's thread alone, and notes that it is still working. */
  public long now() {
    long nanos = env.clock().nanos();
    lastStepNanos.lazySet(nanos);
    return nanos;
  }

  /**
   * Returns when the engine last did anything, to any thread. Every call that it handles counts, so
   * a long turn of a starved engine is no hang.
   */
  public long lastStepNanos() {
    return lastStepNanos.get();
  }

  public void count(Counters.Counter counter) {
    counters.add(counter, 1);
  }

  /** Returns a positive number, higher than the last, to name a call, a loan or a commit. */
  public long nextNumber() {
    return ++lastNumber;
  }

  /** Sends a message. One to this member is delivered later in the same turn. */
  public void send(Address to, PeerMessage message) {
    if (isSelf(to)) {
      toSelf.add(message);
    } else if (!muted) {
      env.send(to, message);
    }
  }

  /** Runs a clean-up after a turn has thrown. Nothing that it concludes reaches a caller. */
  public void afterFailure(Runnable cleanUp) {
    failures++;
    muted = true;
    try {
      cleanUp.run();
    } finally {
      muted = false;
      toSelf.clear();
    }
  }

  /** Counts the turns that have thrown. A reply to a call from before the last must be ignored. */
  public int failures() {
    return failures;
  }

  /** Returns how long the cluster keeps receipts. */
  public long retentionMillis() {
    return retentionMillis;
  }

  public void retainFor(long millis) {
    retentionMillis = millis;
  }

  /** Sends a message that may wait for other traffic to the same member. */
  public void sendWithNextCall(Address to, PeerMessage message) {
    if (isSelf(to)) {
      toSelf.add(message);
    } else {
      peers.sendWithNextCall(to, message);
    }
  }

  public boolean isSelf(Address address) {
    return address.equals(env.self());
  }

  public @Nullable PeerMessage nextToSelf() {
    return toSelf.poll();
  }

  /** Whether the member has an id, which it lacks between an expiry and its next join. */
  public boolean joined() {
    return incarnation != null;
  }

  public Incarnation incarnation() {
    return Objects.requireNonNull(incarnation, "not joined");
  }

  public Member self() {
    return incarnation().lease().member();
  }

  public void become(@Nullable Incarnation next) {
    incarnation = next;
  }

  /** Returns null until the member has first joined. */
  public @Nullable Locator locator() {
    return locator;
  }

  public void locateWith(Locator opened) {
    locator = opened;
  }

  public Store store() {
    return Objects.requireNonNull(store, "no store yet");
  }

  public boolean hasStore() {
    return store != null;
  }

  public void use(Store opened) {
    store = opened;
  }
}
