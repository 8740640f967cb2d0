package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.replication.DelayMessages.Echo;
import dev.leasehold.server.replication.DelayMessages.Ping;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Finds out whether this replica's machine is far slower than its peers', in CPU, link or disk.
 *
 * <p>A process cannot time its own lack of CPU by asking others, since it asks only while it runs.
 * So all replicas time each other, and each is told what its peers have seen of it. They do so on
 * their Raft threads. The role's thread may queue for mere load, which would move with the lead.
 *
 * <p>Some causes show only under a leader's work, such as a quota of CPU. So a replica that lost
 * the lead while it was slow goes on reporting that delay, for longer each time. If its successor
 * turns as slow, the cause is the load, and that delay is tolerated in whoever leads. See
 * journal/overload/slow-machines.md.
 */
final class DelayWatch {
  private static final long MILLISECOND = Timing.MILLISECOND_NANOS;
  private static final long LEAST_GAP_NANOS = 100 * MILLISECOND;

  /** Gaps vary by up to this, so that pings do not keep step with a scheduler's period. */
  private static final long GAP_SPREAD_NANOS = 100 * MILLISECOND;

  private static final long GAP_STRIDE_NANOS = 61_803_399;

  /** Longer than {@link RecentDelays} keeps a brief trouble. */
  private static final long LASTING_NANOS = 4000 * MILLISECOND;

  private static final long VISIBLE_NANOS = 10_000 * MILLISECOND;
  private static final long HEARD_NANOS = 2000 * MILLISECOND;
  private static final long FIRST_MEMORY_NANOS = 60_000 * MILLISECOND;
  private static final long TOLERANCE_NANOS = 16 * FIRST_MEMORY_NANOS;
  private static final long LONGEST_MEMORY_NANOS = 64 * FIRST_MEMORY_NANOS;

  /** After so many rounds with no sync, the disk counts as having made a quick one. */
  private static final int IDLE_ROUNDS = 8;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private static final class Peer {
    final RecentDelays roundTrips = new RecentDelays();
    long echoedNanos = NEVER;
    long heardNanos = NEVER;
    Ping said = new Ping(0, 0, 0, 0);

    boolean isHeard(long now) {
      return now - heardNanos < HEARD_NANOS;
    }
  }

  private final Env env;
  private final Supplier<List<Address>> voters;
  private final BooleanSupplier leads;
  private final Supplier<OptionalLong> newSyncNanos;
  private final Consumer<Delays> publish;
  private final Map<Address, Peer> peers = new LinkedHashMap<>();
  private final RecentDelays syncs = new RecentDelays();
  private int idleRounds;
  private long roundNanos = NEVER;
  private long extraGapNanos;
  private boolean isSuspect;
  private long soundNanos;
  private long ledNanos = NEVER;

  /** Its delay in the last round, if it led and was slow then. */
  private long leadingDelayNanos;

  private long rememberedNanos;
  private long forgetNanos = NEVER;
  private long memoryNanos;

  /** A delay that is known to move with the lead, or 0, and until when that is believed. */
  private long toleratedNanos;

  private long toleratedUntilNanos = NEVER;

  /** Takes the group's other replicas, and how long the log's latest write took if that is new. */
  DelayWatch(
      Env env,
      Supplier<List<Address>> voters,
      BooleanSupplier leads,
      Supplier<OptionalLong> newSyncNanos,
      Consumer<Delays> publish) {
    this.env = env;
    this.voters = voters;
    this.leads = leads;
    this.newSyncNanos = newSyncNanos;
    this.publish = publish;
    soundNanos = env.clock().nanos();
  }

  void pinged(Address from, Ping ping) {
    env.send(Peers.raftAddress(from), new Echo(ping.sentNanos()));
    Peer peer = peers.get(from);
    if (peer != null) {
      peer.said = ping;
      peer.heardNanos = env.clock().nanos();
    }
  }

  void echoed(Address from, Echo echo) {
    Peer peer = peers.get(from);
    long now = env.clock().nanos();
    // All the pings that one pause has held up count as one.
    if (peer != null && echo.sentNanos() >= peer.echoedNanos && echo.sentNanos() <= now) {
      peer.roundTrips.add(now - echo.sentNanos());
      peer.echoedNanos = now;
    }
  }

  /** Returns when another turn is needed. */
  long endTurn() {
    long now = env.clock().nanos();
    if (now < roundNanos) {
      return roundNanos;
    }
    extraGapNanos = (extraGapNanos + GAP_STRIDE_NANOS) % GAP_SPREAD_NANOS;
    roundNanos = now + LEAST_GAP_NANOS + extraGapNanos;
    List<Address> others = voters.get();
    peers.keySet().retainAll(others);
    others.forEach(other -> peers.computeIfAbsent(other, unused -> new Peer()));
    timeDisk();
    Delays delays = judge(now);
    publish.accept(delays);
    long reportedNanos = Math.max(delays.ownNanos(), delays.rememberedNanos());
    long leadersNanos = Math.max(isSuspect ? 0 : delays.rememberedNanos(), toleratedNanos);
    peers.forEach(
        (address, peer) ->
            env.send(
                Peers.raftAddress(address),
                new Ping(now, peer.roundTrips.usualNanos(), reportedNanos, leadersNanos)));
    return roundNanos;
  }

  private void timeDisk() {
    OptionalLong tookNanos = newSyncNanos.get();
    if (tookNanos.isPresent() || ++idleRounds == IDLE_ROUNDS) {
      syncs.add(tookNanos.orElse(0));
      idleRounds = 0;
    }
  }

  private Delays judge(long now) {
    Map<Address, Long> heard = new HashMap<>();
    peers.forEach(
        (address, peer) -> {
          if (peer.isHeard(now)) {
            heard.put(address, peer.said.delayNanos());
          }
        });
    // A peer that is slow itself finds all others slow. It is not among the quickest majority.
    long answerNanos =
        peers.values().stream()
            .filter(peer -> peer.isHeard(now))
            .mapToLong(peer -> peer.said.roundTripNanos())
            .sorted()
            .limit((peers.size() + 1) / 2)
            .max()
            .orElse(0);
    long ownNanos = Math.max(answerNanos, syncs.usualNanos());
    long bestNanos = heard.values().stream().min(Long::compare).orElse(ownNanos);
    isSuspect =
        isSuspect ? Delays.isAbove(ownNanos, bestNanos) : Delays.isFarAbove(ownNanos, bestNanos);
    if (!isSuspect) {
      soundNanos = now;
    }
    boolean leading = leads.getAsBoolean();
    toleratedNanos = now < toleratedUntilNanos ? toleratedNanos : 0;
    boolean isSlow = now - soundNanos >= LASTING_NANOS && !(leading && tolerates(ownNanos, now));
    if (leadingDelayNanos > 0 && !leading) {
      remember(leadingDelayNanos, now);
    }
    if (now - soundNanos >= LASTING_NANOS + VISIBLE_NANOS && now - ledNanos >= VISIBLE_NANOS) {
      // The cause shows in a follower too, so its end will.
      forgetNanos = NEVER;
    }
    ledNanos = leading ? now : ledNanos;
    leadingDelayNanos = leading && isSlow ? ownNanos : 0;
    long remembered = now < forgetNanos && !leading ? rememberedNanos : 0;
    return new Delays(answerNanos, syncs.usualNanos(), Map.copyOf(heard), isSlow, remembered);
  }

  /** Whether other leaders have had about this delay, so that a hand-over would only move it. */
  private boolean tolerates(long ownNanos, long now) {
    for (Peer peer : peers.values()) {
      if (peer.isHeard(now) && explains(peer.said.leadersNanos(), ownNanos)) {
        toleratedNanos = Math.max(toleratedNanos, peer.said.leadersNanos());
        toleratedUntilNanos = now + TOLERANCE_NANOS;
      }
    }
    return explains(toleratedNanos, ownNanos);
  }

  private static boolean explains(long knownNanos, long ownNanos) {
    return knownNanos > 0 && !Delays.isFarAbove(ownNanos, knownNanos);
  }

  private void remember(long delayNanos, long now) {
    boolean isRelapse = now - forgetNanos < LONGEST_MEMORY_NANOS;
    memoryNanos = isRelapse ? Math.min(4 * memoryNanos, LONGEST_MEMORY_NANOS) : FIRST_MEMORY_NANOS;
    rememberedNanos = delayNanos;
    forgetNanos = now + memoryNanos;
  }
}
