package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The world of one actor that starts no tasks. Time passes only when a test says. */
public class FakeEnv implements Env, Clock {
  public final List<Message> sent = new ArrayList<>();
  private final RandomGenerator random = new SplittableRandom(1);
  private final Address self;
  private long nanos;

  public FakeEnv(Address self) {
    this.self = self;
  }

  /** Time passes with no turn. */
  public void stall(long millis) {
    nanos += millis * Timing.MILLISECOND_NANOS;
  }

  @Override
  public void send(Address to, Message message) {
    sent.add(message);
  }

  @Override
  public void execute(Runnable task) {
    throw new UnsupportedOperationException("This actor starts no tasks");
  }

  @Override
  public Address self() {
    return self;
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
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return nanos / Timing.MILLISECOND_NANOS;
  }
}
