package dev.leasehold.internal.member;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.peer.Bundle;
import dev.leasehold.internal.peer.PeerMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Collects a turn's small messages for each other member, and sends them as one {@link Bundle}.
 * Sockets are written only at the end of a turn, so no message leaves later for it, and all keep
 * their order.
 */
final class Outgoing {
  /** A message that carries more gains nothing from company, and must count for its link now. */
  private static final int SMALL_BYTES = 2 << 10;

  private static final int MOST_BYTES = 32 << 10;

  /** About what a message takes in a bundle, besides what it carries. */
  private static final int MESSAGE_BYTES = 32;

  private static final class Parcel {
    final Address to;
    List<PeerMessage> messages = new ArrayList<>();
    long bytes;

    Parcel(Address to) {
      this.to = to;
    }
  }

  private final Env env;
  private final Map<Address, Parcel> byAddress = new HashMap<>();
  private final List<Parcel> parcels = new ArrayList<>();

  Outgoing(Env env) {
    this.env = env;
  }

  void add(Address to, PeerMessage message) {
    long bytes = Bundle.carriedBytes(message);
    Parcel parcel = byAddress.get(to);
    if (bytes < 0 || bytes > SMALL_BYTES) {
      if (parcel != null) {
        send(parcel);
      }
      env.send(to, message);
      return;
    }
    if (parcel == null) {
      parcel = new Parcel(to);
      byAddress.put(to, parcel);
      parcels.add(parcel);
    }
    parcel.messages.add(message);
    parcel.bytes += MESSAGE_BYTES + bytes;
    if (parcel.bytes >= MOST_BYTES) {
      send(parcel);
    }
  }

  void sendAll() {
    for (int i = 0; i < parcels.size(); i++) {
      send(parcels.get(i));
      byAddress.remove(parcels.get(i).to);
    }
    parcels.clear();
  }

  private void send(Parcel parcel) {
    List<PeerMessage> messages = parcel.messages;
    if (!messages.isEmpty()) {
      parcel.messages = new ArrayList<>();
      parcel.bytes = 0;
      env.send(parcel.to, messages.size() == 1 ? messages.get(0) : new Bundle(messages));
    }
  }
}
