package dev.leasehold.sim.world;

import dev.leasehold.internal.actor.Address;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A machine's network link that passes one packet at a time, whatever its size. A packet is all
 * that one turn sends to one address. No process can see its queue.
 */
public final class NarrowLink {
  private final World world;
  private final long packetNanos;
  private final Set<Address> sentToInTurn = new HashSet<>();
  private @Nullable Node lastSender;
  private long lastTurn;
  private long freeNanos;
  private long packets;

  NarrowLink(World world, long packetNanos) {
    this.world = world;
    this.packetNanos = packetNanos;
  }

  public long packets() {
    return packets;
  }

  /** Returns how long a packet that is sent now would wait. */
  public long queueNanos() {
    return Math.max(0, freeNanos - world.now());
  }

  /** Takes a message, and returns how long it waits. */
  long pass(Node sender, Address to) {
    if (!sender.equals(lastSender) || sender.turns() != lastTurn) {
      lastSender = sender;
      lastTurn = sender.turns();
      sentToInTurn.clear();
    }
    if (sentToInTurn.add(to)) {
      packets++;
      freeNanos = Math.max(freeNanos, world.now()) + packetNanos;
    }
    return queueNanos();
  }
}
