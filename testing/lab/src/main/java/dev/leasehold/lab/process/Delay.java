package dev.leasehold.lab.process;

import java.io.Serializable;
import java.util.Set;

/**
 * How long a member holds back the messages that it gets from some peers.
 *
 * @param ports the loopback ports of those peers
 */
public record Delay(long nanos, Set<Integer> ports) implements Serializable {
  public static final Delay NONE = new Delay(0, Set.of());

  private static volatile Delay installed = NONE;

  /** Applies this delay, in place of any other, to the process that calls it. */
  public void install() {
    installed = this;
  }

  /** Returns how long this process holds back a message from that port. */
  public static long nanosFrom(int port) {
    Delay delay = installed;
    return delay.nanos > 0 && delay.ports.contains(port) ? delay.nanos : 0;
  }
}
