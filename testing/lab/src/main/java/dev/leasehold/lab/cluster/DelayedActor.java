package dev.leasehold.lab.cluster;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.lab.process.Delay;
import java.util.ArrayDeque;
import java.util.Queue;

/** Gives an actor some of its messages late, as the process's {@link Delay} says. */
final class DelayedActor implements Actor {
  private record Held(long dueNanos, Address from, Message message) {}

  private final Actor actor;
  private final Queue<Held> held = new ArrayDeque<>();

  DelayedActor(Actor actor) {
    this.actor = actor;
  }

  @Override
  public void receive(Address from, Message message) {
    long nanos = Delay.nanosFrom(from.port());
    if (nanos == 0) {
      actor.receive(from, message);
    } else {
      held.add(new Held(Clock.SYSTEM.nanos() + nanos, from, message));
    }
  }

  @Override
  public void disconnected(Address peer) {
    actor.disconnected(peer);
  }

  @Override
  public long endTurn() {
    while (!held.isEmpty() && held.element().dueNanos <= Clock.SYSTEM.nanos()) {
      Held next = held.remove();
      actor.receive(next.from, next.message);
    }
    return Math.min(actor.endTurn(), held.isEmpty() ? Long.MAX_VALUE : held.element().dueNanos);
  }
}
