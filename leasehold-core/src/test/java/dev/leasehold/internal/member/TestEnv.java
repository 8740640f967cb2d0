package dev.leasehold.internal.member;

import dev.leasehold.MovePolicy;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Message;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A world with no network, whose time a test sets. */
public final class TestEnv implements Env, Clock {
  /** What has been given to {@link #execute}, for a test to run. */
  public final Queue<Runnable> tasks = new ArrayDeque<>();

  public long messagesSent;
  public long nanos = 1;
  public long wallAheadMillis;
  public long queuedNanos;
  private final RandomGenerator random = new SplittableRandom(1);

  /** Returns a member's context in this world, with the builder's defaults on a heap of 3 GiB. */
  public Context newContext() {
    return newContext(Observer.NONE);
  }

  /** As {@link #newContext()}, for a member that is watched. */
  public Context newContext(Observer observer) {
    MemberSettings settings =
        new MemberSettings(
            3 * Timing.SECOND_NANOS,
            1 << 30,
            32_768,
            MovePolicy.ADAPTIVE,
            List.of(),
            Runnable::run,
            Runnable::run,
            observer,
            MemberSettings.READS_BEFORE_COPIES,
            MemberSettings.WAITS_AT_DIRECTORY);
    return new Context(this, settings, new Counters());
  }

  @Override
  public Address self() {
    return new Address("self", 1);
  }

  @Override
  public Clock clock() {
    return this;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void send(Address to, Message message) {
    messagesSent++;
  }

  @Override
  public long queuedNanos() {
    return queuedNanos;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return nanos / Timing.MILLISECOND_NANOS + wallAheadMillis;
  }
}
