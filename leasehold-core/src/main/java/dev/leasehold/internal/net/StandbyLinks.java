package dev.leasehold.internal.net;

import dev.leasehold.internal.actor.Address;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Keeps a link open to each server that may come to lead. A whole fleet would otherwise shake hands
 * with a new leader before its first call, just when a failure has left nobody any CPU.
 */
final class StandbyLinks {
  /** A server that the actor has not named for so many sweeps has been replaced, or is unused. */
  private static final int NAMED_SWEEPS = 60;

  private final Function<Address, Peer> peers;
  private final Consumer<Peer> dial;

  /** The sweep in which each server was last named. */
  private final Map<Address, Long> servers = new HashMap<>();

  private long sweeps;

  StandbyLinks(Function<Address, Peer> peers, Consumer<Peer> dial) {
    this.peers = peers;
    this.dial = dial;
  }

  void expect(Address server) {
    servers.put(server, sweeps);
  }

  /** Dials one server at most, so that a fleet's start is no burst of handshakes either. */
  void sweep() {
    sweeps++;
    servers.values().removeIf(named -> named < sweeps - NAMED_SWEEPS);
    List<Peer> unlinked = new ArrayList<>();
    for (Address server : servers.keySet()) {
      Peer peer = peers.apply(server);
      if (peer.link != null) {
        peer.link.keepOpen();
      } else if (!peer.dialling) {
        unlinked.add(peer);
      }
    }
    if (!unlinked.isEmpty()) {
      dial.accept(unlinked.get(ThreadLocalRandom.current().nextInt(unlinked.size())));
    }
  }
}
