package dev.leasehold.server.replication;

import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import java.util.List;

/** How replicas time each other for a {@link DelayWatch}, and how an operator asks the result. */
public final class DelayMessages {
  public static final Message.Reader READER = Messages.declaredIn(DelayMessages.class);

  private DelayMessages() {}

  /**
   * Asks a peer for an {@link Echo}.
   *
   * @param roundTripNanos how long the receiver has lately taken to answer the sender
   * @param delayNanos what the sender would add to each write if it led
   * @param leadersNanos a delay that the sender has seen come and go with the lead, or 0
   */
  @Tag(850)
  record Ping(@Fixed long sentNanos, long roundTripNanos, long delayNanos, long leadersNanos)
      implements Message {}

  @Tag(851)
  record Echo(@Fixed long sentNanos) implements Message {}

  /** Asks a replica for its {@link Slowness}. */
  @Tag(852)
  public record AskSlowness() implements Message {}

  /** Sentences for an operator. There are none unless the replica is far slower than a peer. */
  @Tag(853)
  public record Slowness(List<String> sentences) implements Message {}
}
