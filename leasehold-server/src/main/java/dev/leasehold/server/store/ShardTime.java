package dev.leasehold.server.store;

import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.LeaseMessages.TimeIs;
import dev.leasehold.internal.protocol.IssueTimes;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.replication.GroupClock;
import dev.leasehold.server.replication.GroupClock.Reading;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.store.Steps.SetBack;
import dev.leasehold.server.store.Steps.Tick;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How a leader moves its shard's time, and with it the horizon. It goes by the {@link GroupClock},
 * so one replica's clock decides nothing unless it is the only one. The horizon also waits for the
 * shard's {@link dev.leasehold.internal.protocol.RetentionClock}.
 */
final class ShardTime {
  static final long LONGEST_TICK_MILLIS = 10_000;

  private final ShardState state;
  private final ReplicatedLog<?> log;
  private final Proposals proposals;
  private final Env env;
  private final GroupClock clock;
  private final HorizonRepair repair;
  private final long retentionMillis;

  /** How far the group's earliest time is ahead of the monotonic clock. Every read needs that. */
  private long clocksAheadMillis;

  private long tickedNanos;
  private long askNanos;
  private boolean ticked;
  private boolean settingBack;

  ShardTime(
      ShardState state,
      ReplicatedLog<?> log,
      Proposals proposals,
      Env env,
      Duration retention,
      BooleanSupplier leading) {
    this.state = state;
    this.log = log;
    this.proposals = proposals;
    this.env = env;
    this.clock = new GroupClock(env.clock());
    this.repair = new HorizonRepair(state, proposals, env, leading);
    this.retentionMillis = retention.toMillis();
    this.tickedNanos = env.clock().nanos();
    this.askNanos = tickedNanos;
    this.clocksAheadMillis = env.clock().wallMillis() - monotonicMillis();
  }

  void run(long now) {
    Reading time = time();
    if (time == null || now >= askNanos) {
      askNanos = now + Timing.SECOND_NANOS;
      GroupClock.showOwnTime(env, log.replicas());
    }
    // Only the first time has no earlier one to limit it, so it needs clocks that agree.
    if (time == null || (state.summary.timeMillis == 0 && !time.isAgreed())) {
      return;
    }
    clocksAheadMillis = time.earliestMillis() - monotonicMillis();
    if (!ticked || millisSinceTick(now) >= Math.min(retentionMillis / 10, LONGEST_TICK_MILLIS)) {
      ticked = true;
      proposals.propose(tick(time.earliestMillis(), now));
    }
    // The horizon has not followed a time that is ahead in this way, so nothing rests on it.
    long soundMillis = Math.max(time.latestMillis(), state.summary.horizonMillis + retentionMillis);
    if (!isYoung() && state.summary.timeMillis > soundMillis + LONGEST_TICK_MILLIS) {
      setBack(new SetBack(soundMillis, Long.MAX_VALUE));
    }
  }

  /**
   * Hears of a look-up. A horizon in the future looks like clocks that are behind, so it is left
   * alone until it refuses a caller whose clock agrees with them.
   */
  void asked(RequestId id) {
    long horizonMillis = state.summary.horizonMillis;
    Reading time = id.issuedAtMillis() > horizonMillis ? null : time();
    if (time != null
        && horizonMillis > time.latestMillis() + LONGEST_TICK_MILLIS
        && Math.abs(id.issuedAtMillis() - time.latestMillis()) <= IssueTimes.FRESH_MILLIS) {
      long aheadMillis = time.latestMillis() - monotonicMillis();
      repair.begin(
          time.latestMillis() - retentionMillis,
          () -> monotonicMillis() + aheadMillis + LONGEST_TICK_MILLIS);
    }
  }

  void heard(Address replica, TimeIs time) {
    clock.heard(replica, time);
    run(env.clock().nanos());
  }

  private @Nullable Reading time() {
    return clock.read(log.replicas());
  }

  /**
   * The shard's time follows the clocks at no more than twice the real rate. Otherwise clocks that
   * were set to next year for a moment would drop every receipt.
   */
  private Tick tick(long clockMillis, long now) {
    long time = clockMillis;
    if (state.summary.timeMillis != 0) {
      time = Math.min(time, state.summary.timeMillis + 2 * millisSinceTick(now));
    }
    long ageMillis = state.summary.horizonMillis + millisSinceTick(now);
    tickedNanos = now;
    long vouchedMillis = state.rows.retentionClock.millis(clockMillis, now, retentionMillis);
    long mostMillis = ageMillis < retentionMillis ? ageMillis : vouchedMillis - retentionMillis;
    return new Tick(time, Math.min(mostMillis, time - retentionMillis));
  }

  /**
   * No receipt needs dropping until the shard has run for the retention time, so until then its
   * stored horizon only counts its age.
   */
  boolean isYoung() {
    return state.summary.horizonMillis < retentionMillis;
  }

  /**
   * Returns the horizon that members are told. In a young shard it may be ahead of the stored one,
   * and then goes back with the clocks.
   */
  long horizonMillis() {
    Summary summary = state.summary;
    long mostMillis = isYoung() ? summary.timeMillis - retentionMillis : 0;
    if (mostMillis <= summary.horizonMillis) {
      return summary.horizonMillis;
    }
    long nowMillis = Math.min(env.clock().wallMillis(), monotonicMillis() + clocksAheadMillis);
    return Math.max(summary.horizonMillis, Math.min(mostMillis, nowMillis - retentionMillis));
  }

  /**
   * Returns the time up to which receipts are hidden from a look-up that is told this horizon. That
   * of a young shard must not hide one whose name still binds.
   */
  long hiddenMillis(RequestId id, long toldMillis) {
    if (id.issuedAtMillis() <= toldMillis) {
      return toldMillis;
    }
    long freeMillis = Math.min(toldMillis, id.issuedAtMillis() - retentionMillis);
    return Math.max(state.summary.horizonMillis, freeMillis);
  }

  Duration retention() {
    return Duration.ofMillis(retentionMillis);
  }

  private void setBack(SetBack step) {
    if (!settingBack) {
      settingBack = true;
      proposals.propose(step, outcome -> settingBack = false);
    }
  }

  private long millisSinceTick(long now) {
    return (now - tickedNanos) / Timing.MILLISECOND_NANOS;
  }

  private long monotonicMillis() {
    return env.clock().nanos() / Timing.MILLISECOND_NANOS;
  }
}
