package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.GatewayMessages.Gateways;
import dev.leasehold.internal.protocol.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The store gateways that have announced themselves of late. It is only advice, so it is in no log:
 * a gateway is added by starting it, and removed by stopping it.
 */
final class GatewayList {
  private static final long FORGET_NANOS = 2 * Timing.SECOND_NANOS;

  /**
   * Each gateway in use costs the database its own transactions, so the fleet is spread over only
   * as many as its messages need.
   */
  private static final int MEMBERS_PER_GATEWAY = 200;

  /** The longest-serving first, so that one which has just started takes over from nobody. */
  private final Map<Address, Long> heardNanos = new LinkedHashMap<>();

  private boolean expected;

  void expect() {
    expected = true;
  }

  void announced(Address gateway, long nowNanos) {
    forgetSilent(nowNanos);
    heardNanos.put(gateway, nowNanos);
    expect();
  }

  Gateways listFor(Address caller, int members, long nowNanos) {
    forgetSilent(nowNanos);
    List<Address> serving = new ArrayList<>(heardNanos.keySet());
    int inUse = Math.min(serving.size(), 1 + (members - 1) / MEMBERS_PER_GATEWAY);
    if (inUse > 1) {
      Collections.swap(serving, 0, Math.floorMod((caller.hashCode() * 0x9E3779B9) >>> 16, inUse));
    }
    return new Gateways(serving, expected);
  }

  private void forgetSilent(long nowNanos) {
    heardNanos.values().removeIf(heard -> nowNanos - heard > FORGET_NANOS);
  }
}
